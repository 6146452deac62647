#include "cluster/revocations.h"

#include <algorithm>
#include <vector>

#include "util/bytes.h"

namespace touchline::cluster {
namespace {

/// Release 0.4.0 dated no entry. Its epochs put those in order, and before any time of day.
millis date_of(const revocation& entry) {
  return entry.changed_ms() != 0 ? entry.changed_ms() : static_cast<millis>(entry.epoch());
}

/// The member's entry, or in a full list the one that would make way, if it is lifted. Null if there is room.
revocation* place_for(revocation_list& list, member_id member) {
  const auto found = std::ranges::lower_bound(list, member, {}, &revocation::member);
  if (found != list.end() && found->member() == member) {
    return &*found;
  }
  if (list.size() < max_revocations) {
    return nullptr;
  }
  return &*std::ranges::min_element(
      list, {}, [](const revocation& each) { return std::pair(!each.lifted(), date_of(each)); });
}

/// After one entry has been added or replaced.
void restore_order(revocation_list& list) {
  const auto by_member = [](const revocation* a, const revocation* b) { return a->member() < b->member(); };
  const auto first = list.pointer_begin();
  const auto last = list.pointer_end();
  std::inplace_merge(first, std::is_sorted_until(first, last, by_member), last, by_member);
}

}  // namespace

bool is_revoked(const cluster_map& map, member_id member) {
  const auto found = std::ranges::lower_bound(map.revocations(), member, {}, &revocation::member);
  return found != map.revocations().end() && found->member() == member && !found->lifted();
}

revoked_session revocation_of(match_id match, const session_id& session) {
  revoked_session named;
  named.set_key(util::stable_hash(session.random, match));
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

revocation_result set_revoked(cluster_map& map, member_id member, bool revoked, std::uint64_t follows,
                              millis now_ms) {
  revocation_list& list = *map.mutable_revocations();
  revocation* replaced = place_for(list, member);
  const bool listed = replaced != nullptr && replaced->member() == member;
  if (listed && replaced->epoch() > follows) {
    return replaced->lifted() != revoked ? revocation_result::done : revocation_result::superseded;
  }
  if (replaced != nullptr && !listed && !replaced->lifted()) {
    return revoked ? revocation_result::list_full : revocation_result::done;
  }
  revocation entry;
  entry.set_member(member);
  entry.set_lifted(!revoked);
  entry.set_epoch(map.epoch() + 1);
  entry.set_changed_ms(std::max(now_ms, replaced != nullptr ? date_of(*replaced) + 1 : 1));
  (replaced != nullptr ? *replaced : *list.Add()) = entry;
  restore_order(list);
  return revocation_result::done;
}

revocation_list merge_revocations(revocation_list& list, const revocation_list& others, std::uint64_t epoch) {
  revocation_list taken;
  std::vector<revocation> lifted_first(others.begin(), others.end());  // they make room for the rest
  std::ranges::stable_partition(lifted_first, &revocation::lifted);
  for (const revocation& other : lifted_first) {
    // A full list has forgotten only entries that are older than all the lifted ones that it holds.
    revocation* replaced = place_for(list, other.member());
    if (replaced == nullptr || (date_of(*replaced) < date_of(other) &&
                                (replaced->member() == other.member() || replaced->lifted()))) {
      revocation& entry = (replaced != nullptr ? *replaced : *list.Add()) = other;
      entry.set_changed_ms(date_of(other));
      entry.set_epoch(epoch);
      *taken.Add() = entry;
      restore_order(list);
    }
  }
  return taken;
}

}  // namespace touchline::cluster
