// A packager of low-latency HLS uploads each part as a file, and then the whole segment. Only that is
// published.
//
// No box marks a part. A file is one if a longer file begins with its very samples, or if it starts with no
// key frame and is shorter than any segment may be. That shows how long the parts in its folder are, which
// tells the rest of them as they come.
#pragma once

#include <vector>

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// Whether the parts that have been seen show this file to be one.
bool is_known_part(const encoder_state& state, const staged_segment& file);

/// Takes the parts out of staging, and dissolves the runs that they began.
std::vector<staged_segment> take_part_files(encoder_state& state, millis now_ms);

/// Whether a new run's files look like parts, whose whole segment may still come.
bool may_be_of_parts(const encoder_state& state, const encoder_run& run, millis now_ms);

}  // namespace touchline::origin::encoder
