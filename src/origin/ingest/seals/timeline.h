// Where a segment stands in time as it was published, and whether it carries on from the one before. Wherever
// it does not, it is bridged (bridging.h).
#pragma once

#include <optional>
#include <string_view>
#include <vector>

#include "media/fmp4.h"
#include "model/types.h"
#include "origin/encoder/playout.h"
#include "origin/records.pb.h"

namespace touchline::origin {

/// Each stream of one track, under the id that viewers get it with.
using stream_samples = std::vector<media::track_samples>;

struct segment_position {
  millis time_ms = 0;
  std::optional<media::segment_timing> timing;  // if the segment and its init are fMP4
  std::string_view break_cause;                 // empty if it carries on
  std::uint32_t caption_channels = 0;
  std::vector<stream_samples> samples;  // by track
  std::uint32_t stated_target_s = 0;    // if its encoder asks for a target duration
  std::string cue_boxes;                // as media::cue_boxes_of
};

/// Puts an initialisation segment in force, for the segments that follow.
void set_init(video_head& head, const std::string& hash, const media::init_info& info);

/// For a publisher that gives the own time.
segment_position place_published(const video_head& head, std::string_view bytes, millis time_ms);
/// For an encoder that does not. Its init must be in force, and its segments must have their own hashes.
segment_position place_uploaded(const video_head& head, const encoder::due_segment& due);
/// For a segment that was placed as if it were one track, and whose bytes are all of these.
void divide_among(segment_position& place, const std::vector<model::track>& tracks);

}  // namespace touchline::origin
