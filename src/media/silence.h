// A media segment of silent AAC-LC. Players stall or skip at a gap in a track, but play through this.
#pragma once

#include "media/fmp4.h"

namespace touchline::media {

constexpr std::uint64_t aac_frame_samples = 1024;

/// Empty unless it is in mono or stereo.
std::string_view silent_frame(std::uint32_t channels);

struct silence_options {
  std::uint32_t track_id = 0;
  std::uint32_t sample_rate = 0;  // which is the track's timescale too
  std::uint32_t channels = 0;
  millis start_ms = 0;
  millis duration_ms = 0;
};

struct silence {
  std::string bytes;
  segment_timing timing;
};

/// Nothing unless it is in mono or stereo, and longer than a hole that players bridge.
std::optional<silence> make_silence(const silence_options& wanted);

}  // namespace touchline::media
