// The play seen from above, as raw yuv420p frames for an encoder.
#pragma once

#include <string>

#include "publishing/play_simulation.h"

namespace touchline::publishing {

constexpr int picture_width = 640;
constexpr int picture_height = 360;
/// The centre spot is in the middle of the picture.
constexpr double pixels_a_metre = 4.8;

/// Replaces `frame` with the pitch, the players and the ball as they stand.
void draw_play(const play_simulation& pitch, std::string& frame);

}  // namespace touchline::publishing
