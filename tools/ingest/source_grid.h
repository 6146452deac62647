// Where a live source is cut. The cuts follow from the source's own timestamps, so two encoders that read it
// make the same segments, whenever each was started.
#pragma once

#include <cstdint>

#include "ingest/ladder.h"

namespace touchline::ingest {

/// Of one frame of AAC.
constexpr int samples_a_frame = 1024;

/// Counts the output's frames from the source's time 0. It starts again where MPEG-TS's 33 bits do, since an
/// encoder that starts later cannot know how often they have.
std::int64_t source_frame_number(frame_rate rate, std::int64_t source_us);

/// The length of a segment that starts at this frame. It is the usual one, unless the frame is off the grid.
std::int64_t frames_to_next_cut(const ladder& plan, std::int64_t frame_number);

/// How many samples after this frame the next frame of sound starts.
std::int64_t samples_to_next_sound(frame_rate rate, std::int64_t frame_number);

}  // namespace touchline::ingest
