// Sets of segment numbers.
#pragma once

#include "model/types.h"

namespace touchline::sessions {

/// Adds the segments of `more`, whose ranges may overlap and be in any order.
void add_ranges(segment_ranges& ranges, const segment_ranges& more);

/// Fills the shortest gaps, until there are at most `most` ranges.
segment_ranges coarsened(segment_ranges ranges, std::size_t most);

}  // namespace touchline::sessions
