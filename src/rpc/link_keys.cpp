#include "rpc/link_keys.h"

#include <algorithm>
#include <charconv>

#include "util/bytes.h"

namespace touchline::rpc {
namespace {

constexpr std::size_t key_id_bytes = 8;

std::string derive(std::string_view key, node_id node) {
  return util::hmac_sha256(key, "node " + std::to_string(node));
}

}  // namespace

std::string link_keys::shared_with(node_id peer) const {
  return peer < with_lower_ids.size() ? with_lower_ids[peer] : derive(node_key, peer);
}

std::string link_identity::text() const {
  return std::to_string(node) + " " + mesh_key_id;
}

std::optional<link_identity> link_identity::parse(std::string_view text) {
  node_id node = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), node);
  if (error != std::errc() || end == text.end()) {
    return std::nullopt;
  }
  return link_identity{node, {end + 1, text.end()}};
}

const link_keys* find_link_keys(std::span<const link_keys> held, std::string_view mesh_key_id) {
  const auto found = std::ranges::find(held, mesh_key_id, &link_keys::mesh_key_id);
  return found == held.end() ? nullptr : &*found;
}

link_keys derive_link_keys(std::string_view mesh_key, node_id node) {
  link_keys keys{util::to_hex(util::hmac_sha256(mesh_key, "id").substr(0, key_id_bytes)),
                 derive(mesh_key, node)};
  for (node_id lower = 0; lower < node; ++lower) {
    keys.with_lower_ids.push_back(derive(derive(mesh_key, lower), node));
  }
  return keys;
}

}  // namespace touchline::rpc
