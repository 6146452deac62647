// A player that fetches a segment in parts gets its receipt with the last. But an encoder may send fewer
// parts than it declared, and then the last has gone out before the segment is known to be over.
#pragma once

#include "feed/follower.h"

namespace touchline::edge {

/// Whether an open segment has all the parts that were declared, or as many as its encoder usually sends.
bool reaches_usual_length(const feed::match& match, const model::seal& sealed, int parts);

}  // namespace touchline::edge
