// Sequence and picture parameter sets (ITU-T H.264, 7.3.2), of progressive 8-bit 4:2:0 video with CABAC.
// Anything else throws `unsupported`.
#pragma once

#include <cstdint>
#include <string>
#include <string_view>

namespace touchline::media::h264 {

constexpr std::uint32_t macroblock_pixels = 16;

struct sequence_parameters {
  std::uint32_t level = 0;
  unsigned frame_num_bits = 0;
  unsigned order_count_bits = 0;  // 0 if slices carry no picture order count
  std::uint32_t reference_frames = 0;
  std::uint32_t columns = 0;  // of macroblocks
  std::uint32_t rows = 0;
  std::uint32_t crop_right = 0;  // pixels
  std::uint32_t crop_bottom = 0;
  double frames_a_second = 0;  // 0 if it does not say

  [[nodiscard]] std::uint32_t width() const { return (columns * macroblock_pixels) - crop_right; }
};

struct picture_parameters {
  std::uint32_t id = 0;
  std::uint32_t default_references = 0;  // in list 0
  bool weighted_prediction = false;
  std::int32_t initial_qp = 0;
};

struct parameter_sets {
  sequence_parameters sequence;
  picture_parameters picture;
};

/// Each takes a whole NAL unit. Both also refuse the tools that change how an intra slice's data is decoded,
/// so that such data can move between any two streams that they accept.
sequence_parameters read_sps(std::string_view nal);
picture_parameters read_pps(std::string_view nal);

/// The same SPS with another height, and the lowest level that allows it but no lower than it had.
std::string resize_sps(std::string_view nal, std::uint32_t rows, std::uint32_t crop_bottom);

}  // namespace touchline::media::h264
