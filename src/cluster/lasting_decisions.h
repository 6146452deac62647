// The operator's decisions, other than revocations, that a restore or a new store must not undo: the erasure
// of a member, and the removal of an edge.
//
// Each is an entry in the list of revocations, under a hash that is no member's. So it is stored, shipped and
// brought back as revocations are (saved_revocations.h), even by a release that does not know what it means.
#pragma once

#include "cluster/revocations.h"

namespace touchline::cluster {

/// For an erasure from every match.
member_id erasure_key(member_id member);
member_id erasure_key(member_id member, match_id match);
/// An erasure covers the sessions that joined before the map had it. The member may join again.
/// Without a list, a restore cannot tell who was erased, so all of its sessions count as erased.
bool is_erased(const map_view& view, member_id member, match_id match, const session_id& session);

/// It covers the edge's host, so the name is free on a host that the operator gives it anew.
member_id removal_key(const node_entry& edge);
/// The same for every host that the map knows it to have had, since old settings and backups name those.
std::vector<member_id> removal_keys(const node_entry& edge);

}  // namespace touchline::cluster
