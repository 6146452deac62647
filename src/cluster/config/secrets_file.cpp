#include "cluster/config/secrets_file.h"

#include <fmt/format.h>

#include "util/bytes.h"
#include "util/files.h"

namespace touchline::cluster {
namespace {

using util::json;

constexpr int format_version = 1;
constexpr std::size_t key_bytes = 32;
constexpr std::size_t cluster_id_bytes = 16;
constexpr std::size_t min_token_bytes = 16;
/// RFC 7518, section 3.2. Any member can test guesses at a shorter one against their own token, offline.
constexpr std::size_t min_hs256_secret_bytes = 32;
constexpr std::array token_names{"publisher_token", "operator_token", "monitor_token", "cdn_token"};

constexpr const char* former_wrapping_keys = "former_wrapping_keys";

std::string key_from(const std::string& hex) {
  return util::from_hex(hex).value_or("");
}

std::vector<std::string> converted(std::vector<std::string> values, auto convert) {
  std::ranges::transform(values, values.begin(), convert);
  return values;
}

/// Empty if the value will do.
std::string requirement(std::string_view name, const std::string& value) {
  if (name.ends_with("_key")) {
    return key_from(value).size() == key_bytes ? "" : fmt::format("{} hex digits", 2 * key_bytes);
  }
  const std::size_t min_bytes = name == "member_secret" ? min_hs256_secret_bytes : min_token_bytes;
  return value.size() >= min_bytes ? "" : fmt::format("text of at least {} bytes", min_bytes);
}

json at_or_null(const json& stored, const char* outer, const std::string& inner) {
  return stored.value(outer, json::object()).value(inner, json());
}

}  // namespace

std::string secrets_file::random_secret() {
  return util::to_hex(util::random_bytes(key_bytes));
}

secrets_file secrets_file::generate(const std::filesystem::path& folder) {
  json stored{{"version", format_version},
              {"cluster_id", util::to_hex(util::random_bytes(cluster_id_bytes))}};
  for (const std::string_view name : secret_names) {
    stored[std::string(name)] = random_secret();
  }
  return {folder, std::move(stored)};
}

secrets_file secrets_file::read(const std::filesystem::path& folder) {
  const std::string path = path_in(folder);
  if (!std::filesystem::exists(path)) {
    throw std::runtime_error(
        fmt::format("{} is missing; copy the keys folder that came with the settings", path));
  }
  json stored = util::parse_json(util::read_file(path)).value_or(nullptr);
  if (!stored.contains("version") || stored.at("version") != format_version) {
    throw std::runtime_error(
        fmt::format("{} is not JSON with \"version\": {}; copy it again", path, format_version));
  }
  secrets_file file(folder, std::move(stored));
  // Keys that were made without one of these secrets still give every host the same one.
  if (file.is_operators_copy() && !file.stored_.contains("monitor_token")) {
    file.stored_["monitor_token"] = util::to_hex(util::hmac_sha256(file.text("operator_token"), "monitor"));
  }
  if (file.is_operators_copy() && !file.stored_.contains("wrapping_key")) {
    file.stored_["wrapping_key"] = util::to_hex(util::hmac_sha256(file.text("mesh_key"), "wrapping"));
  }
  for (const char* name : {"cdn_token", "cdn_secret"}) {
    if (file.is_operators_copy() && !file.stored_.contains(name)) {
      file.stored_[name] = util::to_hex(util::hmac_sha256(file.text("mesh_key"), name));
    }
  }
  file.check();
  return file;
}

void secrets_file::write() const {
  check();
  util::write_file(path_, stored_.dump(2) + "\n");
}

void secrets_file::check() const {
  std::vector<std::string> names{"cluster_id"};
  for (const std::string_view name : secret_names) {
    if (!stored_.contains("link_keys") || stored_.contains(name)) {
      names.emplace_back(name);
    }
  }
  for (const std::string& name : names) {
    for (const std::string& value : values(name)) {
      if (const std::string wanted = requirement(name, value); !wanted.empty()) {
        throw std::runtime_error(fmt::format("{}: '{}' must be {}, such as 'openssl rand -hex 32' prints",
                                             path_.string(), name, wanted));
      }
    }
  }
}

std::string secrets_file::text(const std::string& name) const {
  const auto found = stored_.find(name);
  return found != stored_.end() && found->is_string() ? found->get<std::string>() : "";
}

std::vector<std::string> secrets_file::values(const std::string& name) const {
  std::vector<std::string> all{text(name)};
  const json rotation = rotation_of(name);
  for (const char* stage : {"next", "previous"}) {
    if (rotation.contains(stage)) {
      all.push_back(rotation.at(stage));
    }
  }
  return all;
}

accepted_tokens secrets_file::tokens(const std::string& name) const {
  if (is_operators_copy()) {
    return {converted(values(name), util::sha256), rotation_of(name).contains("previous")};
  }
  const json digests = at_or_null(stored_, "token_digests", name);
  return {converted(digests.is_null() ? json::array() : digests, key_from),
          at_or_null(stored_, "switched", name) == true};
}

std::vector<rpc::link_keys> secrets_file::link_keys_of(node_id node) const {
  std::vector<rpc::link_keys> all;
  if (is_operators_copy()) {
    for (const std::string& mesh_key : values("mesh_key")) {
      all.push_back(rpc::derive_link_keys(key_from(mesh_key), node));
    }
  }
  for (const json& each : at_or_null(stored_, "link_keys", std::to_string(node))) {
    all.push_back({each.at("mesh_key_id"), key_from(each.at("node_key")),
                   converted(each.at("with_lower_ids"), key_from)});
  }
  if (all.empty()) {
    throw std::runtime_error(fmt::format(
        "{} was made for another host; run 'touchline keys', and copy this host's folder from hosts/",
        path_.string()));
  }
  return all;
}

client_secrets secrets_file::for_clients() const {
  return {text("publisher_token"), text("operator_token"), text("monitor_token"), text("member_secret")};
}

keys secrets_file::for_node(std::optional<node_id> node) const {
  const auto held = [this](const char* name) {
    return stored_.contains(name) ? values(name) : std::vector<std::string>();
  };
  std::vector<std::string> wrapping_keys = held("wrapping_key");
  std::ranges::copy(stored_.value(former_wrapping_keys, std::vector<std::string>()),
                    std::back_inserter(wrapping_keys));
  return {.generation = generation(),
          .required_generation = required_generation(),
          .finished_secret = text("finished_secret"),
          .publisher_token = tokens("publisher_token"),
          .operator_token = tokens("operator_token"),
          .monitor_token = tokens("monitor_token"),
          .cdn_token = tokens("cdn_token"),
          .cdn_secret = text("cdn_secret"),
          .member_secrets = held("member_secret"),
          .session_keys = converted(held("session_key"), key_from),
          .wrapping_keys = converted(wrapping_keys, key_from),
          .link_keys = node ? link_keys_of(*node) : std::vector<rpc::link_keys>()};
}

secrets_file secrets_file::for_host(const std::filesystem::path& folder, std::span<const node_id> nodes,
                                    bool has_edge) const {
  json copy{{"version", format_version},
            {"cluster_id", cluster_id()},
            {"generation", generation()},
            {"required_generation", required_generation()},
            {"finished_secret", text("finished_secret")},
            {"link_keys", json::object()}};
  for (const char* name : token_names) {
    copy["token_digests"][name] = converted(tokens(name).digests, util::to_hex);
    copy["switched"][name] = tokens(name).switched;
  }
  for (const auto& [name, needed] : {std::pair("member_secret", !nodes.empty()),
                                     {"session_key", has_edge},
                                     {"cdn_secret", has_edge},
                                     {"wrapping_key", !nodes.empty()}}) {
    if (needed) {
      copy[name] = text(name);
      copy["rotating"][name] = rotation_of(name);
    }
  }
  if (!nodes.empty() && stored_.contains(former_wrapping_keys)) {
    copy[former_wrapping_keys] = stored_.at(former_wrapping_keys);
  }
  for (const node_id node : nodes) {
    for (const rpc::link_keys& each : link_keys_of(node)) {
      copy["link_keys"][std::to_string(node)].push_back(
          {{"mesh_key_id", each.mesh_key_id},
           {"node_key", util::to_hex(each.node_key)},
           {"with_lower_ids", converted(each.with_lower_ids, util::to_hex)}});
    }
  }
  return {folder, std::move(copy)};
}

json secrets_file::rotation_of(const std::string& name) const {
  return at_or_null(stored_, "rotating", name);
}

void secrets_file::set_rotation(const std::string& name, const json& state) {
  if (!state.contains("next")) {  // only the first step works beside nodes that lack the one before
    stored_["required_generation"] = generation();
    stored_["finished_secret"] = state.is_null() ? name : "";
  }
  stored_["generation"] = generation() + 1;
  amend_rotation(name, state);
}

void secrets_file::amend_rotation(const std::string& name, const json& state) {
  stored_["rotating"][name] = state;
  if (state.is_null()) {
    stored_["rotating"].erase(name);
  }
}

void secrets_file::keep_for_unwrapping(const std::string& wrapping_key) {
  stored_[former_wrapping_keys].push_back(wrapping_key);
}

void secrets_file::set_secret(const std::string& name, const std::string& value) {
  stored_[name] = value;
}

}  // namespace touchline::cluster
