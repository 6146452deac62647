// What an initialisation segment means to a player. Two starts of one encoder seldom write the same bytes:
// dates, names, bit rates and edit lists differ, and none of that changes how a segment is decoded.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>
#include <vector>

namespace touchline::media {

/// One `trak`.
struct stream_format {
  std::uint32_t track_id = 0;
  std::uint32_t timescale = 0;  // never 0
  std::uint32_t default_sample_duration = 0;
  bool sound = false;
  std::uint32_t aac_channels = 0;  // as media::aac_channels
  std::int64_t edit = 0;           // the ticks that its edit list adds to its timestamps
};

struct init_format {
  /// If two have the same, each one's segments can be played with the other.
  std::string digest;
  /// The first is the one that read_init() describes. None if the bytes are not fMP4.
  std::vector<stream_format> streams;
};

init_format read_format(std::string_view init);

}  // namespace touchline::media
