#include "media/h264/parameter_sets.h"

#include <algorithm>
#include <array>

#include "media/h264/bits.h"
#include "media/transfer_characteristics.h"
#include "media/unsupported.h"

namespace touchline::media::h264 {
namespace {

constexpr std::uint32_t baseline_profile = 66;
constexpr std::uint32_t main_profile = 77;
constexpr std::uint32_t extended_profile = 88;
constexpr std::uint32_t high_profile = 100;
constexpr std::size_t level_bit = 24;
/// Assumed for the level, if the stream does not give its rate.
constexpr double max_frames_a_second = 60;

/// Table A-1.
struct level_limits {
  std::uint32_t level;
  std::uint32_t macroblocks_a_second;
  std::uint32_t frame_macroblocks;
  std::uint32_t buffered_macroblocks;
};
constexpr std::array<level_limits, 8> levels{{{30, 40'500, 1620, 8100},
                                              {31, 108'000, 3600, 18'000},
                                              {32, 216'000, 5120, 20'480},
                                              {40, 245'760, 8192, 32'768},
                                              {42, 522'240, 8704, 34'816},
                                              {50, 589'824, 22'080, 110'400},
                                              {51, 983'040, 36'864, 184'320},
                                              {52, 2'073'600, 36'864, 184'320}}};

/// An SPS, and the bit positions of what resize_sps() replaces.
struct located_sps {
  sequence_parameters values;
  std::size_t height_at = 0;
  std::size_t flags_at = 0;  // two, between the height and the cropping
  std::size_t vui_at = 0;
  std::size_t end_at = 0;
};

unsigned read_field_width(bit_reader& in) {
  const std::uint32_t bits = in.ue() + 4;
  require(bits <= 16, "its SPS is damaged");
  return bits;
}

/// Annex E.1.1, as far as the timing.
double read_frame_rate(bit_reader& in) {
  if (!in.flag()) {
    return 0;
  }
  read_signal_type(in);
  if (in.flag()) {  // chroma location
    in.ue();
    in.ue();
  }
  const std::uint32_t tick = in.flag() ? in.bits(32) : 0;
  return tick == 0 ? 0 : in.bits(32) / (2.0 * tick);
}

void require_for_bands(accepted video, bool condition, const char* otherwise) {
  require(condition || video != accepted::for_bands, otherwise);
}

void skip_scaling_list(bit_reader& in, int size) {
  for (std::int64_t scale = 8; size > 0 && scale != 0; --size) {
    scale = (scale + in.se()) % 256;
  }
}

/// The fields that the profiles from High up have.
void read_sample_format(bit_reader& in, accepted video, sequence_parameters& values) {
  const std::uint32_t chroma_format = in.ue();
  values.separate_planes = chroma_format == 3 && in.flag();
  values.has_chroma = chroma_format != 0 && !values.separate_planes;
  const std::array extras{in.ue(), in.ue(), in.bits(1)};  // two bit depths, and lossless coding
  values.is_8_bit_420 = chroma_format == 1 && std::ranges::max(extras) == 0;
  require_for_bands(video, values.is_8_bit_420, "it is not 8-bit 4:2:0");
  values.scaling_matrices = in.flag();
  require_for_bands(video, !values.scaling_matrices, "it has scaling matrices");
  for (int list = 0; values.scaling_matrices && list < (chroma_format == 3 ? 12 : 8); ++list) {
    if (in.flag()) {
      skip_scaling_list(in, list < 6 ? 16 : 64);
    }
  }
}

void read_order_count(bit_reader& in, accepted video, sequence_parameters& values) {
  const std::uint32_t type = in.ue();
  require_for_bands(video, type != 1, "its picture order count is of type 1");
  values.order_count_bits = type == 0 ? read_field_width(in) : 0;
  if (type == 1) {
    values.order_count_deltas = !in.flag();
    in.se();
    in.se();
    for (std::uint32_t offsets = in.ue(); offsets > 0; --offsets) {
      in.se();
    }
  }
}

located_sps locate(std::string_view rbsp, accepted video = accepted::for_bands) {
  located_sps sps;
  sequence_parameters& values = sps.values;
  bit_reader in(rbsp);
  in.bits(8);
  const std::uint32_t profile = in.bits(8);
  require_for_bands(video, profile == main_profile || profile == high_profile,
                    "its H.264 profile is neither Main nor High");
  in.bits(8);
  values.level = in.bits(8);
  values.id = in.ue();
  if (profile != baseline_profile && profile != main_profile && profile != extended_profile) {
    read_sample_format(in, video, values);
  }
  values.frame_num_bits = read_field_width(in);
  read_order_count(in, video, values);
  values.reference_frames = in.ue();
  in.flag();
  values.columns = in.ue() + 1;
  sps.height_at = in.position();
  values.rows = in.ue() + 1;
  require_for_bands(video, std::max(values.columns, values.rows) <= max_side_macroblocks,
                    "it is larger than 4096 pixels");
  sps.flags_at = in.position();
  values.interlaced = !in.flag();
  if (video == accepted::for_headers) {
    return sps;
  }
  require(!values.interlaced, "it is interlaced");
  in.flag();
  if (in.flag()) {
    const std::array crop{in.ue(), in.ue(), in.ue(), in.ue()};  // left, right, top and bottom, in pairs
    require(crop[0] == 0 && crop[2] == 0 && std::ranges::max(crop) < macroblock_pixels / 2, "it is cropped");
    values.crop_right = 2 * crop[1];
    values.crop_bottom = 2 * crop[3];
  }
  sps.vui_at = in.position();
  sps.end_at = in.position() + in.remaining();
  values.frames_a_second = read_frame_rate(in);
  require(in.position() <= sps.end_at, "its SPS is cut short");
  return sps;
}

std::uint32_t level_for(const sequence_parameters& values, std::uint32_t rows) {
  const std::uint64_t macroblocks = std::uint64_t{values.columns} * rows;
  const double rate = values.frames_a_second > 0 ? values.frames_a_second : max_frames_a_second;
  const auto* enough = std::ranges::find_if(levels, [&](const level_limits& limits) {
    return macroblocks <= limits.frame_macroblocks &&
           static_cast<double>(macroblocks) * rate <= limits.macroblocks_a_second &&
           macroblocks * values.reference_frames <= limits.buffered_macroblocks;
  });
  require(enough != levels.end(), "its size and frame rate are past H.264's level 5.2");
  return std::max(values.level, enough->level);
}

}  // namespace

sequence_parameters read_sps(std::string_view nal, accepted video) {
  return locate(unescape(nal), video).values;
}

picture_parameters read_pps(std::string_view nal, accepted video) {
  const std::string rbsp = unescape(nal);
  bit_reader in(rbsp);
  picture_parameters values;
  in.bits(8);
  values.id = in.ue();
  values.sequence_id = in.ue();
  values.cabac = in.flag();
  require_for_bands(video, values.cabac, "it does not use CABAC");
  values.bottom_order_count = in.flag();
  require_for_bands(video, !values.bottom_order_count, "it is interlaced");
  require(in.ue() == 0, "it has slice groups");
  values.default_references = {in.ue() + 1, in.ue() + 1};
  values.weighted_prediction = in.flag();
  values.weighted_b_pictures = in.bits(2) == 1;
  require_for_bands(video, !values.weighted_b_pictures, "its B pictures have explicit weights");
  values.initial_qp = 26 + in.se();
  require_for_bands(video, values.initial_qp >= 0 && values.initial_qp <= 51, "its PPS is damaged");
  in.se();
  coding_tools& tools = values.tools;
  tools.chroma_qp_offsets.fill(in.se());
  values.controls_deblocking = in.flag();
  tools.constrained_intra = in.flag();
  values.redundant_pictures = in.flag();
  if (in.remaining() > 0) {
    tools.transform_8x8 = in.flag();
    tools.scaling_matrices = in.flag();
    tools.chroma_qp_offsets[1] = tools.scaling_matrices ? 0 : in.se();
  }
  require_for_bands(video, values.controls_deblocking, "its slices cannot turn deblocking off");
  require_for_bands(video, !tools.constrained_intra, "it uses constrained intra prediction");
  require_for_bands(video, !values.redundant_pictures, "it has redundant pictures");
  require_for_bands(video, !tools.transform_8x8, "it uses the 8x8 transform");
  require_for_bands(video, !tools.scaling_matrices, "it has scaling matrices");
  require_for_bands(video, tools.chroma_qp_offsets == std::array{0, 0}, "it has a chroma QP offset");
  return values;
}

std::string resize_sps(std::string_view nal, std::uint32_t rows, std::uint32_t crop_bottom) {
  const std::string rbsp = unescape(nal);
  const located_sps sps = locate(rbsp);
  bit_writer out;
  out.copy(rbsp, 0, level_bit).bits(level_for(sps.values, rows), 8).copy(rbsp, level_bit + 8, sps.height_at);
  out.ue(rows - 1).copy(rbsp, sps.flags_at, sps.flags_at + 2);
  const bool cropped = sps.values.crop_right != 0 || crop_bottom != 0;
  out.flag(cropped);
  if (cropped) {
    out.ue(0).ue(sps.values.crop_right / 2).ue(0).ue(crop_bottom / 2);
  }
  std::string resized;
  append_nal(resized, out.copy(rbsp, sps.vui_at, sps.end_at).flag(true).finish(false));
  return resized.substr(4);
}

}  // namespace touchline::media::h264
