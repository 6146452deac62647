// Which cues go with a segment. origin/encoder/subtitles.h says how they get into the seals.
#pragma once

#include <vector>

#include "feed/follower.h"

namespace touchline::manifest {

/// The number of the seal after which that segment's cues do not change.
std::uint64_t seal_completing_subtitles(const feed::match& match, std::uint64_t number);

/// Those that show at any time in the segment, each with its whole length.
std::vector<model::cue> cues_of(const feed::match& match, const model::seal& sealed, std::size_t track);

}  // namespace touchline::manifest
