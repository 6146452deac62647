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

/// After entries have been appended.
void restore_order(revocation_list& list) {
  const auto by_member = [](const revocation* a, const revocation* b) { return a->member() < b->member(); };
  const auto first = list.pointer_begin();
  const auto last = list.pointer_end();
  const auto appended = std::is_sorted_until(first, last, by_member);
  std::sort(appended, last, by_member);
  std::inplace_merge(first, appended, last, by_member);
}

/// Null if the list has no entry for the member.
auto* entry_of(auto& list, member_id member) {
  const auto found = std::ranges::lower_bound(list, member, {}, &revocation::member);
  return found != list.end() && found->member() == member ? &*found : nullptr;
}

std::ptrdiff_t count_lifted(const revocation_list& list) {
  return std::ranges::count_if(list, &revocation::lifted);
}

/// Those that the map has carried for longest go first.
void drop_surplus_lifted(revocation_list& list) {
  for (std::ptrdiff_t lifted = count_lifted(list); lifted > max_revocations; --lifted) {
    list.erase(std::ranges::min_element(
        list, {}, [](const revocation& each) { return std::pair(!each.lifted(), each.epoch()); }));
  }
}

}  // namespace

bool is_revoked(const cluster_map& map, member_id member) {
  const revocation* entry = entry_of(map.revocations(), member);
  return entry != nullptr && !entry->lifted();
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
  revocation* listed = entry_of(list, member);
  if (listed != nullptr && listed->epoch() > follows) {
    return listed->lifted() != revoked ? revocation_result::done : revocation_result::superseded;
  }
  if (revoked && !is_revoked(map, member) && list.size() - count_lifted(list) >= max_revocations) {
    return revocation_result::list_full;
  }
  // Later than every entry, and so than any of this member's that the map has dropped.
  millis changed_ms = std::max<millis>(now_ms, 1);
  for (const revocation& each : list) {
    changed_ms = std::max(changed_ms, date_of(each) + 1);
  }
  revocation& entry = listed != nullptr ? *listed : *list.Add();
  entry.set_member(member);
  entry.set_lifted(!revoked);
  entry.set_epoch(map.epoch() + 1);
  entry.set_changed_ms(changed_ms);
  restore_order(list);
  drop_surplus_lifted(list);
  return revocation_result::done;
}

revocation_list merge_revocations(revocation_list& list, const revocation_list& others, std::uint64_t epoch) {
  revocation_list taken;
  revocation_list added;
  for (const revocation& other : others) {
    if (revocation* held = entry_of(list, other.member());
        held == nullptr || date_of(*held) < date_of(other)) {
      revocation& entry = (held != nullptr ? *held : *added.Add()) = other;
      entry.set_changed_ms(date_of(other));
      entry.set_epoch(epoch);
      *taken.Add() = entry;
    }
  }
  list.MergeFrom(added);
  restore_order(list);
  return taken;
}

revocation_list missing_from(const cluster_map& map, const revocation_list& known,
                             const std::set<member_id>& disputed) {
  revocation_list missing;
  std::ptrdiff_t room_for_lifted = max_revocations - count_lifted(map.revocations());
  for (const revocation& entry : known) {
    const revocation* listed = entry_of(map.revocations(), entry.member());
    if (listed != nullptr ? date_of(*listed) < date_of(entry)
                          : !entry.lifted() || room_for_lifted > 0 || disputed.contains(entry.member())) {
      *missing.Add() = entry;
      room_for_lifted -= entry.lifted() ? 1 : 0;
    }
  }
  return missing;
}

}  // namespace touchline::cluster
