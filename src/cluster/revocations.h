// The members whom the operator has shut out. The list is part of the cluster map, so every node has it.
#pragma once

#include <cstdint>

#include "cluster/map.pb.h"
#include "model/types.h"

namespace touchline::cluster {

/// Every edge is sent the whole list with each new map.
constexpr int max_revocations = 5000;

bool is_revoked(const cluster_map& map, member_id member);

enum class revocation_result : std::uint8_t { done, superseded, list_full };

/// Changes the map that will have the next epoch. `follows` is the newest epoch that the operator knew of, so
/// that a request that runs late cannot undo a later one.
revocation_result set_revoked(cluster_map& map, member_id member, bool revoked, std::uint64_t follows);

}  // namespace touchline::cluster
