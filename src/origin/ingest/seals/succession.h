// The seal's invariants: what holds between a match's video head and the one that replaces it.
//
// A broken one throws std::logic_error, which fails that request alone. Nothing has been written by then, and
// stopping the process would stop every origin in turn, as the publisher repeats its request at each.
#pragma once

#include "origin/metadata/match_metadata.h"

namespace touchline::origin {

/// `along_with` is the rest of the write.
void check_succession(const match_metadata& match, const video_head& next, const transaction& along_with);

}  // namespace touchline::origin
