// Writes one fMP4 fragment from samples.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "media/video_track.h"

namespace touchline::media {

/// One track's samples, which are shown in the order in which they are decoded. Times are in its ticks.
struct sample_run {
  std::uint32_t track_id = 0;
  std::uint64_t decode_time = 0;
  std::uint64_t duration = 0;  // of them all, who share it evenly
  std::int64_t composition_offset = 0;
  std::optional<video_codec> codec;  // without one, every sample can be decoded alone
  std::vector<std::string_view> samples;
  std::vector<std::uint64_t> durations;  // of each, in place of `duration`
};

std::string build_fragment(std::uint32_t sequence, std::span<const sample_run> runs);

}  // namespace touchline::media
