// Keeps in a match's head how far into its media each stretch starts.
#pragma once

#include "origin/records.pb.h"

namespace touchline::origin {

/// For a head whose `previous` and `next` have just moved on by one segment from `before`.
void time_stretches(video_head& head, const previous_segment& before);

/// Formats 1 and 2 kept no such times. Their segments are taken to be as long as the match's usual one.
void estimate_stretch_times(video_head& head);

}  // namespace touchline::origin
