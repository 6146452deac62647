// The few facts that sealing and playlists need from fragmented MP4. A base segment may be any bytes at
// all, so these never fail loudly: they say nothing when the bytes are not what they look for.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "util/types.h"

namespace touchline::media {

/// An initialisation segment, described by its first video track, or else its first track.
struct init_info {
  std::uint32_t track_id = 0;
  std::uint32_t timescale = 0;  // ticks a second; never 0
  std::uint32_t default_sample_duration = 0;
  std::uint16_t width = 0;
  std::uint16_t height = 0;
  std::string codecs;  // RFC 6381, of every track; empty if any is not H.264 or AAC
};

std::optional<init_info> read_init(std::string_view bytes);

/// A media segment of one or more fragments, in ticks of that track's timescale.
struct segment_timing {
  std::uint64_t decode_time = 0;
  std::uint64_t presentation_time = 0;  // of the first frame: the seal's media_time
  std::uint64_t duration = 0;
  millis duration_ms = 0;
};

std::optional<segment_timing> read_segment(std::string_view bytes, const init_info& init);

}  // namespace touchline::media
