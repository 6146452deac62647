// The members and sessions that the operator has shut out. The lists are part of the cluster map, so every
// node has them, even an edge that cannot reach a session's replicas.
//
// Of two entries for a member the later wins, so letting a member back in leaves a *lifted* entry. A merge
// looks at one member at a time and drops nothing: lists can be merged in any order, and in pieces. Only the
// map has a limit, and the lifted entries that it drops stay in every node's saved list.
#pragma once

#include <cstdint>
#include <set>

#include "cluster/map.pb.h"
#include "model/types.h"

namespace touchline::cluster {

/// Every edge is sent the whole list with each new map. So an operator can have only this many in force, and
/// the map keeps only as many that are lifted.
constexpr int max_revocations = 5000;

bool is_revoked(const cluster_map& map, member_id member);

revoked_session revocation_of(match_id match, const session_id& session);
bool is_revoked(const cluster_map& map, const revoked_session& session);
/// False if it is listed already, or the list is full. Its replicas know of it in any case.
bool add_revoked(cluster_map& map, const revoked_session& session);

enum class revocation_result : std::uint8_t { done, superseded, list_full };

/// Changes the map that will have the next epoch. `follows` is the newest epoch that the operator knew of, so
/// that a request that runs late cannot undo a later one. `now_ms` is cluster time, or 0 if that is unknown.
revocation_result set_revoked(cluster_map& map, member_id member, bool revoked, std::uint64_t follows,
                              millis now_ms = 0);

/// In order of member.
using revocation_list = google::protobuf::RepeatedPtrField<revocation>;

/// Takes the entries that are newer than the list's, as of that epoch, and returns them.
revocation_list merge_revocations(revocation_list& list, const revocation_list& others, std::uint64_t epoch);

/// The known entries that the map should take. A lifted one for a member that the map does not list is among
/// them only while there is room, or if it is `disputed`: some node still has an entry that the map lacks.
revocation_list missing_from(const cluster_map& map, const revocation_list& known,
                             const std::set<member_id>& disputed = {});

}  // namespace touchline::cluster
