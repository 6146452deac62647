// Sequence and picture parameter sets (ITU-T H.264, 7.3.2). Whatever cannot be read throws `unsupported`.
#pragma once

#include <array>
#include <cstdint>
#include <string>
#include <string_view>

namespace touchline::media::h264 {

constexpr std::uint32_t macroblock_pixels = 16;
constexpr std::uint32_t max_side_macroblocks = 256;

struct sequence_parameters {
  std::uint32_t id = 0;
  std::uint32_t level = 0;
  unsigned frame_num_bits = 0;
  unsigned order_count_bits = 0;  // 0 if slices carry no picture order count
  std::uint32_t reference_frames = 0;
  std::uint32_t columns = 0;  // of macroblocks
  std::uint32_t rows = 0;
  std::uint32_t crop_right = 0;  // pixels
  std::uint32_t crop_bottom = 0;
  double frames_a_second = 0;  // 0 if it does not say
  // These differ only in video that cannot take bands.
  bool is_8_bit_420 = true;
  bool has_chroma = true;
  bool separate_planes = false;
  bool interlaced = false;
  bool order_count_deltas = false;
  bool scaling_matrices = false;

  [[nodiscard]] std::uint32_t width() const { return (columns * macroblock_pixels) - crop_right; }
};

/// What a PPS says about how a slice's data is decoded, as against its header.
struct coding_tools {
  bool transform_8x8 = false;
  bool scaling_matrices = false;
  bool constrained_intra = false;
  std::array<std::int32_t, 2> chroma_qp_offsets{};

  bool operator==(const coding_tools&) const = default;
};

struct picture_parameters {
  std::uint32_t id = 0;
  std::uint32_t sequence_id = 0;
  std::array<std::uint32_t, 2> default_references{};  // by list
  bool weighted_prediction = false;
  std::int32_t initial_qp = 0;
  // These differ only in video that cannot take bands.
  bool cabac = true;
  bool bottom_order_count = false;
  bool weighted_b_pictures = false;
  bool controls_deblocking = true;
  bool redundant_pictures = false;
  coding_tools tools;
};

struct parameter_sets {
  sequence_parameters sequence;
  picture_parameters picture;
};

enum class accepted : std::uint8_t {
  /// Progressive 8-bit 4:2:0 with CABAC, and with none of the tools that change how an intra slice's data is
  /// decoded. Such data can move between any two of these streams.
  for_bands,
  /// Anything without slice groups. Only what slice headers depend on is read.
  for_headers,
};

/// Each takes a whole NAL unit.
sequence_parameters read_sps(std::string_view nal, accepted video = accepted::for_bands);
picture_parameters read_pps(std::string_view nal, accepted video = accepted::for_bands);

/// The same SPS with another height, and the lowest level that allows it but no lower than it had.
std::string resize_sps(std::string_view nal, std::uint32_t rows, std::uint32_t crop_bottom);

}  // namespace touchline::media::h264
