#include "cluster/revocations.h"

#include <algorithm>

#include "util/bytes.h"

namespace touchline::cluster {

bool is_revoked(const cluster_map& map, member_id member) {
  const auto found = std::ranges::lower_bound(map.revocations(), member, {}, &revocation::member);
  return found != map.revocations().end() && found->member() == member && !found->lifted();
}

revoked_session revocation_of(match_id match, const session_id& session) {
  revoked_session named;
  named.set_key(util::stable_hash(session.random_low, match));
  named.set_match(match);
  return named;
}

bool is_revoked(const cluster_map& map, const revoked_session& session) {
  return std::ranges::binary_search(map.revoked_sessions(), session.key(), {}, &revoked_session::key);
}

bool add_revoked(cluster_map& map, const revoked_session& session) {
  if (is_revoked(map, session) || map.revoked_sessions_size() >= max_revocations) {
    return false;
  }
  auto& list = *map.mutable_revoked_sessions();
  *list.Add() = session;
  std::sort(list.pointer_begin(), list.pointer_end(),
            [](const revoked_session* a, const revoked_session* b) { return a->key() < b->key(); });
  return true;
}

revocation_result set_revoked(cluster_map& map, member_id member, bool revoked, std::uint64_t follows) {
  auto& list = *map.mutable_revocations();
  auto found = std::ranges::find(list, member, &revocation::member);
  if (found != list.end() && found->epoch() > follows) {
    return found->lifted() != revoked ? revocation_result::done : revocation_result::superseded;
  }
  if (found == list.end() && list.size() >= max_revocations) {
    found = std::ranges::min_element(
        list, {}, [](const revocation& each) { return std::pair(!each.lifted(), each.epoch()); });
    if (!found->lifted()) {
      return revoked ? revocation_result::list_full : revocation_result::done;
    }
  }
  revocation& entry = found == list.end() ? *list.Add() : *found;
  entry.set_member(member);
  entry.set_lifted(!revoked);
  entry.set_epoch(map.epoch() + 1);
  std::sort(list.pointer_begin(), list.pointer_end(),
            [](const revocation* a, const revocation* b) { return a->member() < b->member(); });
  return revocation_result::done;
}

}  // namespace touchline::cluster
