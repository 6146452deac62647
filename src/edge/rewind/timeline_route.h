// GET timeline: how far a viewer may seek, and where the goals are.
#pragma once

#include "edge/edge_context.h"
#include "edge/rewind/long_timelines.h"

namespace touchline::edge {

void serve_timeline(long_timelines& timelines, const session_request& request);

}  // namespace touchline::edge
