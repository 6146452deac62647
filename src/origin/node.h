// The origin process: takes matches in from publishers, seals them, and ships them to the sites.
#pragma once

#include "cluster/node_context.h"

namespace touchline::origin {

/// Builds the parts, serves HTTP and runs the loop until it is stopped. Returns the exit status.
int run(const cluster::node_context& context);

}  // namespace touchline::origin
