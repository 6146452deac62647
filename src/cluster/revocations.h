// The members and sessions that the operator has shut out. The lists are part of the cluster map, so every
// node has them, even an edge that cannot reach a session's replicas.
#pragma once

#include <cstdint>

#include "cluster/map.pb.h"
#include "model/types.h"

namespace touchline::cluster {

/// Every edge is sent the whole list with each new map.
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

}  // namespace touchline::cluster
