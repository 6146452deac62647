#include "cluster/lasting_decisions.h"

#include <fmt/format.h>

#include "cluster/map_check.h"
#include "io/socket.h"
#include "util/bytes.h"

namespace touchline::cluster {
namespace {

member_id removal_key_at(const std::string& name, const std::string& peer_address) {
  return util::stable_hash(fmt::format("removed {} at {}", name, io::split_endpoint(peer_address).host));
}

}  // namespace

member_id erasure_key(member_id member) {
  return util::stable_hash(fmt::format("erased {}", member));
}

member_id erasure_key(member_id member, match_id match) {
  return util::stable_hash(fmt::format("erased {} from {}", member, match));
}

bool is_erased(const map_view& view, member_id member, match_id match, const session_id& session) {
  const auto covers = [&](member_id key) {
    return is_revoked(view.map(), view.pages(), key) &&
           session.join_epoch < listing_epoch(view.map(), view.pages(), key);
  };
  return covers(erasure_key(member)) || covers(erasure_key(member, match)) ||
         session.join_epoch < listless_before_epoch(view.map());
}

member_id removal_key(const node_entry& edge) {
  return removal_key_at(edge.name(), edge.peer_address());
}

std::vector<member_id> removal_keys(const node_entry& edge) {
  std::vector<member_id> keys{removal_key(edge)};
  for (const std::string& address : former_peer_addresses(edge)) {
    keys.push_back(removal_key_at(edge.name(), address));
  }
  return keys;
}

}  // namespace touchline::cluster
