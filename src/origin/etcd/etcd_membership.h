// What an etcd member can learn from the others, and ask of them, before it starts. Every call blocks.
#pragma once

#include <cstddef>
#include <optional>
#include <string>
#include <vector>

#include "cluster/config/settings.h"
#include "http/http_client.h"
#include "util/json.h"

namespace touchline::origin {

/// The other members, by how they answered.
struct membership_survey {
  std::optional<std::string> working_url;  // of one that has a quorum, which this member is no part of
  std::size_t waiting = 0;                 // running, without a quorum
  std::size_t stopped = 0;                 // refusing connections
  std::size_t silent = 0;                  // frozen, or out of reach: these may well be at work
};

class etcd_membership {
 public:
  /// Throws if the settings do not list this member.
  explicit etcd_membership(const cluster::node_settings& settings);

  [[nodiscard]] const cluster::etcd_member_address& self() const { return self_; }
  [[nodiscard]] membership_survey call() const;

  /// Removes this member's old identity and adds a new one. Returns the members as `--initial-cluster` lists
  /// them, or nothing if a step failed; it is then safe to try again.
  [[nodiscard]] std::optional<std::string> enrol_afresh(const std::string& url) const;

 private:
  [[nodiscard]] http::fetched post(const std::string& url, std::string_view target, const util::json& body,
                                   millis timeout_ms) const;
  /// The "members" of the answer to a membership call.
  [[nodiscard]] std::optional<util::json> change(const std::string& url, const std::string& verb,
                                                 const util::json& body) const;
  [[nodiscard]] bool known_to_all(const util::json& members) const;

  cluster::etcd_member_address self_;
  std::vector<cluster::etcd_member_address> others_;
  http::http_client_options client_;
};

}  // namespace touchline::origin
