// Origins that can fail together form a region. Those that name none are taken to share one.
//
// Every write is confirmed by a majority of the origins. So where no region holds a majority, a confirmed
// write is in two regions, and outlives either.
#pragma once

#include <string>
#include <vector>

#include "cluster/map.pb.h"
#include "util/types.h"

namespace touchline::cluster {

/// Of the origins that have not been removed.
std::size_t region_count(const cluster_map& map);

/// With three regions or more: why a write might not outlive one of them, and the mend. Otherwise empty.
std::string region_problem(const cluster_map& map);

}  // namespace touchline::cluster
