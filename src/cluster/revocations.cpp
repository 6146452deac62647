#include "cluster/revocations.h"

#include <algorithm>
#include <limits>
#include <vector>

#include "util/bytes.h"

namespace touchline::cluster {
namespace {

millis date_of(const revocation& entry) {
  return member_standing::of(entry).changed_ms;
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

bool is_listed(const cluster_map& map, const revoked_session& session) {
  return std::ranges::binary_search(map.revoked_sessions(), session.key(), {}, &revoked_session::key);
}

}  // namespace

std::optional<member_standing> standing_of(const cluster_map& map, const revocation_pages& pages,
                                           member_id member) {
  const std::optional<member_standing> paged = pages.standing_of(member);
  const revocation* listed = entry_of(map.revocations(), member);
  return listed != nullptr && (!paged || paged->changed_ms <= date_of(*listed)) ? member_standing::of(*listed)
                                                                                : paged;
}

std::uint64_t listing_epoch(const cluster_map& map, const revocation_pages& pages, member_id member) {
  const std::optional<member_standing> paged = pages.standing_of(member);
  std::uint64_t first = std::numeric_limits<std::uint64_t>::max();
  if (const revocation* listed = entry_of(map.revocations(), member); listed != nullptr) {
    if (!paged || paged->changed_ms < date_of(*listed)) {
      return listed->epoch();
    }
    if (paged->changed_ms == date_of(*listed)) {
      first = listed->epoch();
    }
  }
  for (const auto& [page, epoch] : pages.copies_of(member)) {
    if (const auto taken = std::ranges::find(map.taken_pages(), page, &taken_page::id);
        taken != map.taken_pages().end()) {
      first = std::min(first, taken->epoch());
    } else if (std::ranges::count(map.revocation_pages(), page) > 0) {
      first = std::min(first, epoch);
    }
  }
  return first;
}

bool is_revoked(const cluster_map& map, const revocation_pages& pages, member_id member) {
  const std::optional<member_standing> standing = standing_of(map, pages, member);
  return standing && standing->revoked;
}

revocation_list next_entry(const cluster_map& map, const revocation_pages& pages, member_id member,
                           bool revoked, millis now_ms) {
  revocation_list one;
  revocation& entry = *one.Add();
  entry.set_member(member);
  entry.set_lifted(!revoked);
  entry.set_changed_ms(
      std::max(now_ms, standing_of(map, pages, member).value_or(member_standing()).changed_ms + 1));
  return one;
}

revoked_session revocation_of(match_id match, const session_id& session) {
  revoked_session named;
  named.set_key(util::stable_hash(session.random, match));
  named.set_match(match);
  return named;
}

bool is_revoked(const map_view& view, const revoked_session& session) {
  return is_listed(view.map(), session) || is_revoked(view, session.key());
}

bool add_revoked(cluster_map& map, const revoked_session& session) {
  if (is_listed(map, session)) {
    return false;
  }
  if (map.revoked_sessions_size() >= max_revoked_sessions) {
    return !merge_revocations(*map.mutable_revocations(), next_entry({}, {}, session.key(), true, 0),
                              map.epoch())
                .empty();
  }
  auto& list = *map.mutable_revoked_sessions();
  *list.Add() = session;
  std::sort(list.pointer_begin(), list.pointer_end(),
            [](const revoked_session* a, const revoked_session* b) { return a->key() < b->key(); });
  return true;
}

revocation_result set_revoked(cluster_map& map, const revocation_pages& pages,
                              std::span<const member_id> members, bool revoked, std::uint64_t follows,
                              millis now_ms) {
  const std::uint64_t epoch = map.epoch() + 1;
  millis changed_ms = std::max(now_ms, pages.newest_ms() + 1);
  for (const revocation& each : map.revocations()) {
    changed_ms = std::max(changed_ms, date_of(each) + 1);
  }
  revocation_list changes;
  for (const member_id member : members) {
    // An epoch that has yet to come is another store's.
    const std::optional<member_standing> standing = standing_of(map, pages, member);
    if (!standing || standing->epoch <= follows || standing->epoch > epoch) {
      revocation& entry = *changes.Add();
      entry.set_member(member);
      entry.set_lifted(!revoked);
      entry.set_changed_ms(changed_ms);
    } else if (standing->revoked != revoked) {
      return revocation_result::superseded;
    }
  }
  const auto is_new = [&](const revocation& each) {
    return entry_of(map.revocations(), each.member()) == nullptr;
  };
  if (const auto added = std::ranges::count_if(changes, is_new);
      added > 0 && map.revocations_size() + added > max_map_entries) {
    return revocation_result::map_full;
  }
  merge_revocations(*map.mutable_revocations(), changes, epoch);
  return revocation_result::done;
}

std::string move_to_page(cluster_map& next, const cluster_map& previous) {
  std::string page = next_page_of(previous);
  revocation_pages moved;
  moved.add(share(page));
  *next.mutable_revocations() = missing_from({}, moved, next.revocations());
  const page_id id = id_of_page(page);
  next.add_revocation_pages(id);
  // The store that was backed up may have made the very same page, whose epochs are then this store's too.
  auto& taken = *next.mutable_taken_pages();
  if (const auto same = std::ranges::find(taken, id, &taken_page::id); same != taken.end()) {
    taken.erase(same);
  }
  return page;
}

void take_pages(cluster_map& map, const revocation_pages& pages) {
  for (const page_id id : pages.unnamed_by(map)) {
    map.add_revocation_pages(id);
    taken_page& taken = *map.add_taken_pages();
    taken.set_id(id);
    taken.set_epoch(map.epoch() + 1);
  }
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

revocation_list missing_from(const cluster_map& map, const revocation_pages& pages,
                             const revocation_list& known) {
  revocation_list missing;
  for (const revocation& entry : known) {
    if (const std::optional<member_standing> standing = standing_of(map, pages, entry.member());
        !standing || standing->changed_ms < date_of(entry)) {
      *missing.Add() = entry;
    }
  }
  return missing;
}

}  // namespace touchline::cluster
