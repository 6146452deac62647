// What a track's segment holds, whichever way its boxes were written. Video with bands is told apart into the
// encoder's slices and the edge's, without decoding it.
#pragma once

#include <cstdint>
#include <optional>
#include <string_view>
#include <vector>

#include "media/h264/parameter_sets.h"

namespace touchline::rehearsal {

constexpr int frames_a_second = 25;

struct added_slice {
  /// In H.264 its first macroblock. In HEVC the 24 bits that begin with its address, whose width is not known
  /// here.
  std::uint32_t place = 0;
  std::uint64_t digest = 0;
};

struct spliced_video {
  /// Of the timing and of the encoder's slices, so it is the same for a base and for all its composites.
  std::uint64_t base_digest = 0;
  std::vector<added_slice> key_frame;  // what was added to the first picture
  std::uint64_t later_digest = 0;      // of what was added to the others
};

/// Of a sample from the rehearsal's own encoders, whose NAL units tell their codec.
std::vector<std::string_view> slices_in(std::string_view sample);

/// Of its start, its length and its number of samples. 0 unless it is an fMP4 segment with that track.
std::uint64_t digest_of_timing(std::string_view segment, std::uint32_t track_id = 1);
/// Nothing unless it is an fMP4 segment with that track. Viewers get every track as track 1.
std::optional<spliced_video> read_spliced(std::string_view segment, std::uint32_t track_id = 1);
/// As `base_digest`, but without the slices' headers, which a part that redraws its bands rewrites. 0 if it
/// cannot be read.
std::uint64_t digest_of_slice_data(std::string_view segment, const media::h264::parameter_sets& stream,
                                   std::uint32_t track_id = 1);
/// Of the timing and the samples. 0 unless it is an fMP4 segment with that track.
std::uint64_t digest_of_sound(std::string_view segment, std::uint32_t track_id = 1);

}  // namespace touchline::rehearsal
