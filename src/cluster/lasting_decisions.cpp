#include "cluster/lasting_decisions.h"

#include <fmt/format.h>

#include "io/socket.h"
#include "util/bytes.h"

namespace touchline::cluster {

member_id erasure_key(member_id member) {
  return util::stable_hash(fmt::format("erased {}", member));
}

member_id erasure_key(member_id member, match_id match) {
  return util::stable_hash(fmt::format("erased {} from {}", member, match));
}

bool is_erased(const map_view& view, member_id member, match_id match, const session_id& session) {
  const auto covers = [&](member_id key) {
    const std::optional<member_standing> erasure = standing_of(view.map(), view.pages(), key);
    return erasure && erasure->revoked && session.join_epoch < erasure->epoch;
  };
  return covers(erasure_key(member)) || covers(erasure_key(member, match)) ||
         session.join_epoch < listless_before_epoch(view.map());
}

member_id removal_key(const node_entry& edge) {
  return util::stable_hash(
      fmt::format("removed {} at {}", edge.name(), io::split_endpoint(edge.peer_address()).host));
}

}  // namespace touchline::cluster
