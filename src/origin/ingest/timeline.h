// Where a segment stands in time, and whether it carries on from the one before. Players need a discontinuity
// wherever it does not.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>

#include "media/fmp4.h"
#include "origin/records.pb.h"
#include "util/types.h"

namespace touchline::origin {

struct placing {
  millis time_ms = 0;
  std::optional<media::segment_timing> timing;  // if the segment and its init are fMP4
  std::optional<std::uint64_t> encoder_number;
  std::string_view break_cause;  // empty if it carries on
};

/// For a publisher that gives the own time.
placing place_published(const video_head& head, std::string_view bytes, millis time_ms);

/// For an encoder that does not. A run of segments is anchored once, by the time at which its first one's
/// last frame was filmed, and the media timeline gives the rest. Nothing if the segment is not fMP4.
std::optional<placing> place_ingested(const video_head& head, std::string_view bytes,
                                      std::uint64_t encoder_number, millis filmed_until_ms);

}  // namespace touchline::origin
