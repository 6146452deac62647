// keys/secrets.json, in its two forms.
//
// - The operator's copy has every secret. One that is being rotated has a second value, under `rotating`.
// - A host's copy has `token_digests` in place of the tokens, and `link_keys` in place of the mesh key. Only
//   a host with an edge has the session key.
//
// A node can run from either. Failures throw std::runtime_error, naming the file, the cause and the mend.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <span>
#include <string>

#include "cluster/config/secrets.h"
#include "util/json.h"

namespace touchline::cluster {

constexpr std::array<std::string_view, 9> secret_names{"publisher_token", "operator_token", "monitor_token",
                                                       "member_secret",   "session_key",    "mesh_key",
                                                       "wrapping_key",    "cdn_token",      "cdn_secret"};

/// What clients present. In a host's copy the three tokens are empty.
struct client_secrets {
  std::string publisher_token;
  std::string operator_token;
  std::string monitor_token;
  std::string member_secret;
};

class secrets_file {
 public:
  static std::filesystem::path path_in(const std::filesystem::path& folder) {
    return folder / "secrets.json";
  }
  static std::string random_secret();
  static secrets_file generate(const std::filesystem::path& folder);
  static secrets_file read(const std::filesystem::path& folder);

  /// Refuses to write a secret that a node could not use.
  void write() const;

  [[nodiscard]] std::string cluster_id() const { return text("cluster_id"); }
  [[nodiscard]] std::uint32_t generation() const { return stored_.value("generation", 0U); }
  [[nodiscard]] std::uint32_t required_generation() const { return stored_.value("required_generation", 0U); }
  [[nodiscard]] bool is_operators_copy() const { return stored_.contains("mesh_key"); }
  [[nodiscard]] client_secrets for_clients() const;
  /// With no node, it has no link keys.
  [[nodiscard]] keys for_node(std::optional<node_id> node = std::nullopt) const;
  /// From the operator's copy. `nodes` are the host's edges and origins.
  [[nodiscard]] secrets_file for_host(const std::filesystem::path& folder, std::span<const node_id> nodes,
                                      bool has_edge) const;

  /// Null unless it is being rotated. Then it has "next" until the switch, and "previous" after it.
  [[nodiscard]] util::json rotation_of(const std::string& name) const;
  /// Starts a new generation. A null `state` ends the rotation.
  void set_rotation(const std::string& name, const util::json& state);
  /// For a note that no node needs, so the generation stays.
  void amend_rotation(const std::string& name, const util::json& state);
  void set_secret(const std::string& name, const std::string& value);
  /// Archived seals never change, so a wrapping key that wraps nothing new must still unwrap theirs.
  void keep_for_unwrapping(const std::string& wrapping_key);
  /// Empty if this copy does not have it.
  [[nodiscard]] std::string text(const std::string& name) const;
  /// The value in use, and then the other one of a rotation.
  [[nodiscard]] std::vector<std::string> values(const std::string& name) const;

 private:
  secrets_file(const std::filesystem::path& folder, util::json stored)
      : path_(path_in(folder)), stored_(std::move(stored)) {}

  void check() const;
  [[nodiscard]] accepted_tokens tokens(const std::string& name) const;
  [[nodiscard]] std::vector<rpc::link_keys> link_keys_of(node_id node) const;

  std::filesystem::path path_;
  util::json stored_;
};

}  // namespace touchline::cluster
