// The edge process: serves viewers, makes its share of the site's composites, and keeps other sites'
// sessions.
#pragma once

#include "cluster/node_context.h"

namespace touchline::edge {

/// Builds the parts, serves HTTP and runs the loop until it is stopped. Returns the exit status.
int run(const cluster::node_context& context);

}  // namespace touchline::edge
