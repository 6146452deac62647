// Tells how many screens a session's draws come from. Each copy of a segment moves one *cursor* on, or starts
// one. A screen is a cursor that keeps moving as play does, wherever in the match it is.
//
// One player that catches up is one cursor at any speed. One that seeks starts a cursor each time, but its
// old ones stop.
#pragma once

#include <vector>

#include "model/types.h"

namespace touchline::sessions {

/// A hedge for every segment looks like two screens.
constexpr std::uint32_t several_screens = 3;
/// Those play at least this many times the video of one. A starved player that repeats itself plays less.
constexpr double min_screens_worth = 2.5;
/// In segments. A round can be lost, and a player can skip.
constexpr segment_number max_step = 3;

struct timed_draw {
  segment_number number = 0;
  std::uint32_t copies = 0;
  millis age_ms = 0;
};

/// How long a cursor must have moved.
millis time_to_tell_ms(millis segment_ms);

/// 0 unless there are several.
std::uint32_t screens_playing(std::vector<timed_draw> draws, millis segment_ms);

}  // namespace touchline::sessions
