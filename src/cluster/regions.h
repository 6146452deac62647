// Origins that can fail together form a region. Those that name none are taken to share one.
//
// Every write is confirmed by a majority of the origins. So where no region holds a majority, a confirmed
// write is in two regions, and outlives either.
//
// The loss of a region that holds exactly half would leave no majority. So among three regions or more, that
// region's newest origin is the *standby*: it keeps copies and serves like the others, but has no vote.
#pragma once

#include <string>
#include <vector>

#include "cluster/map.pb.h"
#include "util/types.h"

namespace touchline::cluster {

/// In order of id. It leaves out those that are removed, and others than `self` that are `unstarted`.
std::vector<node_id> started_origins(const cluster_map& map, node_id self);
/// Those of the started origins that are not the standby.
std::vector<node_id> voters_among(const cluster_map& map, std::vector<node_id> started);

/// Of the origins that have not been removed.
std::size_t region_count(const cluster_map& map);

/// With three regions or more: why a write might not outlive one of them, and the mend. Otherwise empty.
std::string region_problem(const cluster_map& map);

}  // namespace touchline::cluster
