// Where a segment stands in time, and whether it carries on from the one before. Players need a discontinuity
// wherever it does not.
#pragma once

#include <optional>
#include <string_view>

#include "media/fmp4.h"
#include "model/types.h"
#include "origin/encoder/playout.h"
#include "origin/records.pb.h"

namespace touchline::origin {

struct segment_position {
  millis time_ms = 0;
  std::optional<media::segment_timing> timing;  // if the segment and its init are fMP4
  std::string_view break_cause;                 // empty if it carries on
  std::uint32_t caption_channels = 0;
};

/// Puts an initialisation segment in force, for the segments that follow.
void set_init(video_head& head, const std::string& hash, const media::init_info& info);

/// For a publisher that gives the own time.
segment_position place_published(const video_head& head, std::string_view bytes, millis time_ms);
/// For an encoder that does not. Its init must be in force.
segment_position place_uploaded(const video_head& head, const encoder::due_segment& due);

}  // namespace touchline::origin
