// The start of a frame of AC-3 or E-AC-3 (ATSC A/52, 5.3.2 and E.1.2).
#pragma once

#include <cstdint>
#include <string_view>

namespace touchline::media {

/// In each sample of an MP4 track.
constexpr std::uint32_t ac3_frame_samples = 1536;

struct ac3_header {
  std::uint32_t channel_mode = 0;  // acmod: 1 is mono, 2 stereo and 7 five channels
  bool low_frequencies = false;
  /// A decoder turns the sound down by as much as this is over -31.
  int dialogue_db = -31;
};

/// Throws `unsupported`.
ac3_header read_ac3_header(std::string_view frame);

}  // namespace touchline::media
