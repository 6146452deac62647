// The origin process: takes matches in from publishers, seals them, and ships them to the sites.
#pragma once

#include "cluster/node_context.h"
#include "cluster/store_follower.h"

namespace touchline::origin {

/// Builds the parts, serves HTTP and runs the loop until it is stopped. Returns the exit status.
int run(const cluster::node_context& context, const cluster::peer_stores& named,
        const cluster::store_change& change_store);

}  // namespace touchline::origin
