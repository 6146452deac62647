// HEVC's sequence and picture parameter sets (ITU-T H.265, 7.3.2), in any profile but those for screen
// content. Whatever cannot be read throws `unsupported`. HEVC writes and escapes its bit strings as H.264
// does.
#pragma once

#include <array>
#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "media/h264/bits.h"
#include "media/transfer_characteristics.h"

namespace touchline::media::hevc {

using h264::bit_reader;
using h264::bit_writer;

enum class nal_type : std::uint8_t {
  trailing = 1,
  first_random_access = 16,
  idr_with_leading = 19,
  idr = 20,
  vps = 32,
  sps = 33,
  pps = 34,
  delimiter = 35,
  prefix_sei = 39,
};

/// `nal` is not empty.
inline nal_type type_of(std::string_view nal) {
  return static_cast<nal_type>(nal.front() >> 1 & 0x3f);
}

struct reference {
  std::int64_t distance = 0;  // in picture order, from the current picture
  bool used = false;          // by that picture, as against kept for later ones
};
/// A short-term reference picture set: the earlier pictures, and then the later, each from the nearest.
using reference_set = std::vector<reference>;

/// 7.3.7. It may be coded against one of the sets before it.
reference_set read_reference_set(bit_reader& in, std::span<const reference_set> earlier, bool in_slice);

/// What an SPS says about how a slice's data is decoded, as against its header. Sizes are logarithms.
struct block_tools {
  std::uint32_t chroma_format = 1;
  std::array<std::uint32_t, 2> bit_depths{};  // luma and chroma
  std::uint32_t min_coding_block = 0;
  std::uint32_t tree_block = 0;
  std::uint32_t min_transform = 0;
  std::uint32_t max_transform = 0;
  std::uint32_t inter_transform_depth = 0;
  std::uint32_t intra_transform_depth = 0;
  bool scaling_lists = false;
  bool asymmetric_partitions = false;
  bool raw_samples = false;
  bool strong_smoothing = false;

  bool operator==(const block_tools&) const = default;
};

struct sequence_parameters {
  std::uint32_t id = 0;
  std::uint32_t profile = 0;
  std::uint32_t level = 0;  // 30 times its number
  std::uint32_t width = 0;  // as coded
  std::uint32_t height = 0;
  std::array<std::uint32_t, 4> crop{};  // left, right, top and bottom, in pixels of 4:2:0
  bool separate_planes = false;
  unsigned order_count_bits = 0;
  std::uint32_t buffered_pictures = 0;
  block_tools tools;
  bool sample_offsets = false;
  std::vector<reference_set> reference_sets;
  bool long_term_references = false;
  std::vector<bool> long_term_used;  // of those that it lists
  bool temporal_vectors = false;
  signal_type colour;
  bool fields = false;
  double frames_a_second = 0;  // 0 if it does not say

  [[nodiscard]] std::uint32_t visible_width() const { return width - crop[0] - crop[1]; }
  /// Of coding tree blocks.
  [[nodiscard]] std::uint32_t columns() const { return ((width - 1) >> tools.tree_block) + 1; }
  [[nodiscard]] std::uint32_t rows() const { return ((height - 1) >> tools.tree_block) + 1; }
  [[nodiscard]] bool has_chroma() const { return tools.chroma_format != 0 && !separate_planes; }
};

/// The same, of a PPS.
struct residual_tools {
  bool sign_hiding = false;
  bool constrained_intra = false;
  bool transform_skip = false;
  bool qp_deltas = false;
  std::uint32_t qp_delta_depth = 0;
  std::array<std::int32_t, 2> chroma_qp_offsets{};
  bool lossless_blocks = false;
  bool tiles = false;
  bool wavefronts = false;
  bool deblocking = true;
  std::array<std::int32_t, 2> deblocking_offsets{};  // beta and tc
  std::uint32_t merge_level = 0;

  bool operator==(const residual_tools&) const = default;
};

struct picture_parameters {
  std::uint32_t id = 0;
  std::uint32_t sequence_id = 0;
  std::array<std::uint32_t, 2> default_references{};  // by list
  std::int32_t initial_qp = 0;
  residual_tools tools;
  // Which fields a slice's header has.
  bool dependent_slices = false;
  bool output_flags = false;
  unsigned extra_header_bits = 0;
  bool cabac_init_flags = false;
  bool slice_chroma_offsets = false;
  bool weighted_p = false;
  bool weighted_b = false;
  bool filters_across_slices = false;
  bool deblocking_overrides = false;
  bool list_changes = false;
  bool header_extensions = false;
  bool chroma_offset_lists = false;
};

struct parameter_sets {
  sequence_parameters sequence;
  picture_parameters picture;
};

/// Each takes a whole NAL unit.
sequence_parameters read_sps(std::string_view nal);
picture_parameters read_pps(std::string_view nal);

/// The lowest level that allows the stream at another height, but no lower than its own or than 3, which
/// allows 30 slices.
std::uint32_t level_for(const sequence_parameters& sequence, std::uint32_t height);

struct new_size {
  std::uint32_t height = 0;  // as coded
  std::uint32_t crop_bottom = 0;
  std::uint32_t level = 0;
};
/// An SPS with that size, or a VPS with that level. Any other unit stays as it is.
std::string resize_unit(std::string_view nal, const new_size& size);

}  // namespace touchline::media::hevc
