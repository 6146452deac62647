// A bill can be had by stretch: a fixed number of segments, however long those are.
#pragma once

#include "model/types.h"

namespace touchline {

constexpr segment_number stretch_segments = 150;
/// A match records when this many of its stretches start, which is two weeks of 2 s segments.
constexpr int max_timed_stretches = 4096;

}  // namespace touchline
