// The members and sessions that the operator has shut out. Every node has the lists, even an edge that cannot
// reach a session's replicas.
//
// A change for a member is an entry in the next cluster map, so it is ordered, stored and shipped as any
// other change is. Entries then leave the map for *pages* (revocation_pages.h), which the map only names.
//
// Of two entries for a member the later wins, so letting a member back in leaves a *lifted* entry. A merge
// looks at one member at a time and drops nothing: lists can be merged in any order, and in pieces.
#pragma once

#include <algorithm>
#include <cstdint>
#include <span>

#include "cluster/map_view.h"
#include "model/types.h"

namespace touchline::cluster {

/// With a page and the rest of the map, this many fit one write to etcd.
constexpr int max_map_entries = 25'000;
constexpr int max_revoked_sessions = 5000;

std::optional<member_standing> standing_of(const cluster_map& map, const revocation_pages& pages,
                                           member_id member);
/// The epoch at which this store first listed the member's latest entry, whichever store made it. It is above
/// every epoch if the map has yet to list it.
std::uint64_t listing_epoch(const cluster_map& map, const revocation_pages& pages, member_id member);
/// A list of one entry, which is later than the member's last.
revocation_list next_entry(const cluster_map& map, const revocation_pages& pages, member_id member,
                           bool revoked, millis now_ms);

bool is_revoked(const cluster_map& map, const revocation_pages& pages, member_id member);
/// Only the map can show that a member of a page has been let back in. A node that has none serves nobody.
inline bool is_revoked(const map_view& view, member_id member) {
  return view.map().epoch() != 0 && is_revoked(view.map(), view.pages(), member);
}

/// No list is known to have the erasures of the sessions that joined before this epoch.
inline std::uint64_t listless_before_epoch(const cluster_map& map) {
  return std::max(map.doubted_before_epoch(), map.unnamed_before_epoch());
}

revoked_session revocation_of(match_id match, const session_id& session);
bool is_revoked(const map_view& view, const revoked_session& session);
/// False if the map lists it already. Once the list of sessions is full, its key goes among the members',
/// where it stays for good.
bool add_revoked(cluster_map& map, const revoked_session& session);

enum class revocation_result : std::uint8_t { done, superseded, map_full };

/// Changes the map that will have the next epoch, for all the members or for none. They are in order, and
/// each is there once. `follows` is the newest epoch that the operator knew of, so that a request that runs
/// late cannot undo a later one. `now_ms` is cluster time, or 0 if that is unknown.
revocation_result set_revoked(cluster_map& map, const revocation_pages& pages,
                              std::span<const member_id> members, bool revoked, std::uint64_t follows,
                              millis now_ms = 0);

/// Takes out of `next` the entries of next_page_of(`previous`) that it still has, and names that page, which
/// is returned.
std::string move_to_page(cluster_map& next, const cluster_map& previous);

/// Names the pages that it lacks in the map that will have the next epoch.
void take_pages(cluster_map& map, const revocation_pages& pages);

/// Takes the entries that are newer than the list's, as of that epoch, and returns them.
revocation_list merge_revocations(revocation_list& list, const revocation_list& others, std::uint64_t epoch);

/// The known entries that are newer than those of the map and the pages.
revocation_list missing_from(const cluster_map& map, const revocation_pages& pages,
                             const revocation_list& known);

}  // namespace touchline::cluster
