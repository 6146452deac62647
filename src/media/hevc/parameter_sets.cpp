#include "media/hevc/parameter_sets.h"

#include <algorithm>
#include <cstdlib>
#include <utility>

#include "media/unsupported.h"

namespace touchline::media::hevc {
namespace {

// Every turn of every loop here reads a bit or more, so a damaged count ends with the bytes.
constexpr std::size_t sps_level_at = 14;  // bytes
constexpr std::size_t vps_level_at = 17;
constexpr std::uint32_t max_side_pixels = 16'888;
constexpr std::size_t max_references = 16;

/// An SPS, and the bit positions of what resize_unit() replaces.
struct located_sps {
  sequence_parameters values;
  std::size_t height_at = 0;
  std::size_t depths_at = 0;
  std::size_t end_at = 0;
};

std::uint32_t read_up_to(bit_reader& in, std::uint32_t most) {
  const std::uint32_t value = in.ue();
  require(value <= most, "one of its parameter sets is damaged");
  return value;
}

/// 7.3.3.
void read_profiles(bit_reader& in, std::uint32_t lower_layers, sequence_parameters& values) {
  constexpr std::size_t profile_bits = 88;
  values.profile = in.bits(8) & 0x1f;
  values.level = in.skip(profile_bits - 8).bits(8);
  std::size_t bits = lower_layers == 0 ? 0 : 2 * (8 - lower_layers);
  for (std::uint32_t layer = 0; layer < lower_layers; ++layer) {
    bits += in.flag() ? profile_bits : 0;
    bits += in.flag() ? 8 : 0;
  }
  in.skip(bits);
}

/// 7.3.4.
void skip_scaling_lists(bit_reader& in) {
  for (const auto& [lists, codes] : {std::pair(6, 16U), {6, 64}, {6, 65}, {2, 65}}) {
    for (int list = 0; list < lists; ++list) {
      in.skip_codes(in.flag() ? codes : 1);
    }
  }
}

/// From log2_min_luma_coding_block_size_minus3 to the end of the PCM fields.
void read_blocks(bit_reader& in, sequence_parameters& values) {
  block_tools& tools = values.tools;
  tools.min_coding_block = read_up_to(in, 3) + 3;
  tools.tree_block = tools.min_coding_block + read_up_to(in, 6 - tools.min_coding_block);
  tools.min_transform = read_up_to(in, 3) + 2;
  tools.max_transform = tools.min_transform + read_up_to(in, 5 - tools.min_transform);
  tools.inter_transform_depth = read_up_to(in, 4);
  tools.intra_transform_depth = read_up_to(in, 4);
  require(values.width > 0 && values.height > 0 && tools.tree_block >= 4 &&
              (values.width | values.height) % (1U << tools.min_coding_block) == 0,
          "its SPS is damaged");
  tools.scaling_lists = in.flag();
  if (tools.scaling_lists && in.flag()) {
    skip_scaling_lists(in);
  }
  tools.asymmetric_partitions = in.flag();
  values.sample_offsets = in.flag();
  tools.raw_samples = in.flag();
  if (tools.raw_samples) {
    in.skip(8).skip_codes(2).skip(1);
  }
}

/// E.2.1, as far as the timing.
void read_usability(bit_reader& in, sequence_parameters& values) {
  values.colour = read_signal_type(in);
  in.skip_codes(in.flag() ? 2 : 0);  // chroma location
  values.fields = in.skip(1).flag();
  in.skip(1);
  in.skip_codes(in.flag() ? 4 : 0);  // display window
  const std::uint32_t tick = in.flag() ? in.bits(32) : 0;
  values.frames_a_second = tick == 0 ? 0 : in.bits(32) / static_cast<double>(tick);
}

located_sps locate_in_sps(std::string_view rbsp) {
  located_sps sps;
  sequence_parameters& values = sps.values;
  bit_reader in(rbsp);
  const std::uint32_t lower_layers = in.skip(20).bits(3);
  read_profiles(in.skip(1), lower_layers, values);
  values.id = in.ue();
  values.tools.chroma_format = read_up_to(in, 3);
  values.separate_planes = values.tools.chroma_format == 3 && in.flag();
  values.width = read_up_to(in, max_side_pixels);
  sps.height_at = in.position();
  values.height = read_up_to(in, max_side_pixels);
  if (in.flag()) {
    std::ranges::generate(values.crop, [&in] { return 2 * read_up_to(in, max_side_pixels); });
  }
  require(values.crop[0] + values.crop[1] < values.width, "its SPS is damaged");
  sps.depths_at = in.position();
  sps.end_at = in.position() + in.remaining();
  values.tools.bit_depths = {read_up_to(in, 8) + 8, read_up_to(in, 8) + 8};
  values.order_count_bits = read_up_to(in, 12) + 4;
  for (std::uint32_t layers = in.flag() ? lower_layers + 1 : 1; layers > 0; --layers) {
    values.buffered_pictures = in.ue() + 1;
    in.skip_codes(2);
  }
  read_blocks(in, values);
  for (std::uint32_t sets = read_up_to(in, 64); sets > 0; --sets) {
    values.reference_sets.push_back(read_reference_set(in, values.reference_sets, false));
  }
  values.long_term_references = in.flag();
  for (std::uint32_t left = values.long_term_references ? read_up_to(in, 32) : 0; left > 0; --left) {
    values.long_term_used.push_back(in.skip(values.order_count_bits).flag());
  }
  values.temporal_vectors = in.flag();
  values.tools.strong_smoothing = in.flag();
  if (in.flag()) {
    read_usability(in, values);
  }
  require(in.position() <= sps.end_at, "its SPS is cut short");
  return sps;
}

void skip_tiles(bit_reader& in) {
  const std::uint32_t columns = in.ue();
  const std::uint32_t rows = in.ue();
  in.skip_codes(in.flag() ? 0 : columns + rows);
  in.skip(1);
}

void read_deblocking(bit_reader& in, picture_parameters& values) {
  values.deblocking_overrides = in.flag();
  values.tools.deblocking = !in.flag();
  if (values.tools.deblocking) {
    values.tools.deblocking_offsets = {in.se(), in.se()};
  }
}

void read_extensions(bit_reader& in, picture_parameters& values) {
  const bool ranges = in.flag();
  require(in.bits(3) == 0, "it has layers, views or the tools for screen content");
  in.skip(4);
  if (ranges) {
    values.chroma_offset_lists = in.skip_codes(values.tools.transform_skip ? 1 : 0).skip(1).flag();
  }
}

/// 7.4.8: the other set's pictures, and the picture that had it, seen from this one.
reference_set predict_reference_set(bit_reader& in, reference_set other) {
  const bool earlier = in.flag();
  const std::int64_t step = (std::int64_t{in.ue()} + 1) * (earlier ? -1 : 1);
  other.emplace_back();
  reference_set set;
  for (const reference& each : other) {
    const bool used = in.flag();
    if ((used || in.flag()) && each.distance + step != 0) {
      set.push_back({each.distance + step, used});
    }
  }
  std::ranges::sort(
      set, {}, [](const reference& each) { return std::pair(each.distance > 0, std::abs(each.distance)); });
  return set;
}

}  // namespace

reference_set read_reference_set(bit_reader& in, std::span<const reference_set> earlier, bool in_slice) {
  reference_set set;
  if (!earlier.empty() && in.flag()) {
    const std::size_t back = in_slice ? in.ue() + 1 : 1;
    require(back <= earlier.size(), "a set of reference pictures is damaged");
    set = predict_reference_set(in, earlier[earlier.size() - back]);
  } else {
    const std::array counts{in.ue(), in.ue()};
    for (const std::size_t side : {0, 1}) {
      std::int64_t distance = 0;
      for (std::uint32_t left = counts.at(side); left > 0; --left) {
        distance += in.ue() + 1;
        set.push_back({side == 0 ? -distance : distance, in.flag()});
      }
    }
  }
  require(set.size() <= max_references, "a set of reference pictures is damaged");
  return set;
}

sequence_parameters read_sps(std::string_view nal) {
  return locate_in_sps(h264::unescape(nal)).values;
}

picture_parameters read_pps(std::string_view nal) {
  const std::string rbsp = h264::unescape(nal);
  bit_reader in(rbsp);
  picture_parameters values;
  residual_tools& tools = values.tools;
  values.id = in.skip(16).ue();
  values.sequence_id = in.ue();
  values.dependent_slices = in.flag();
  values.output_flags = in.flag();
  values.extra_header_bits = in.bits(3);
  tools.sign_hiding = in.flag();
  values.cabac_init_flags = in.flag();
  values.default_references = {read_up_to(in, max_references) + 1, read_up_to(in, max_references) + 1};
  values.initial_qp = 26 + in.se();
  require(std::abs(values.initial_qp) <= 51, "its PPS is damaged");
  tools.constrained_intra = in.flag();
  tools.transform_skip = in.flag();
  tools.qp_deltas = in.flag();
  tools.qp_delta_depth = tools.qp_deltas ? read_up_to(in, 3) : 0;
  tools.chroma_qp_offsets = {in.se(), in.se()};
  for (bool* each : {&values.slice_chroma_offsets, &values.weighted_p, &values.weighted_b,
                     &tools.lossless_blocks, &tools.tiles, &tools.wavefronts}) {
    *each = in.flag();
  }
  if (tools.tiles) {
    skip_tiles(in);
  }
  values.filters_across_slices = in.flag();
  if (in.flag()) {
    read_deblocking(in, values);
  }
  if (in.flag()) {
    skip_scaling_lists(in);
  }
  values.list_changes = in.flag();
  tools.merge_level = in.ue();
  values.header_extensions = in.flag();
  if (in.flag()) {
    read_extensions(in, values);
  }
  return values;
}

std::uint32_t level_for(const sequence_parameters& sequence, std::uint32_t height) {
  /// Table A.8.
  struct limits {
    std::uint32_t level;
    std::uint32_t picture_samples;
    std::uint32_t samples_a_second;
  };
  static constexpr std::array<limits, 7> all{{{90, 552'960, 16'588'800},
                                              {93, 983'040, 33'177'600},
                                              {120, 2'228'224, 66'846'720},
                                              {123, 2'228'224, 133'693'440},
                                              {150, 8'912'896, 267'386'880},
                                              {153, 8'912'896, 534'773'760},
                                              {156, 8'912'896, 1'069'547'520}}};
  // Every level can buffer this many of its largest pictures, and twice as many of half the size (A.4.2).
  constexpr std::uint32_t buffered_at_full_size = 6;
  constexpr double assumed_frames_a_second = 60;
  const double samples = static_cast<double>(sequence.width) * height;
  const double rate = sequence.frames_a_second > 0 ? sequence.frames_a_second : assumed_frames_a_second;
  const auto* enough = std::ranges::find_if(all, [&](const limits& each) {
    return samples * (sequence.buffered_pictures > buffered_at_full_size ? 2 : 1) <= each.picture_samples &&
           samples * rate <= each.samples_a_second;
  });
  require(enough != all.end(), "its size, frame rate and references are past HEVC's level 5.2");
  return std::max(sequence.level, enough->level);
}

std::string resize_unit(std::string_view nal, const new_size& size) {
  const bool is_sps = type_of(nal) == nal_type::sps;
  if (!is_sps && type_of(nal) != nal_type::vps) {
    return std::string(nal);
  }
  std::string rbsp = h264::unescape(nal);
  require(rbsp.size() > vps_level_at + 1, "one of its parameter sets is cut short");
  rbsp[is_sps ? sps_level_at : vps_level_at] = static_cast<char>(size.level);
  if (is_sps) {
    const located_sps sps = locate_in_sps(rbsp);
    const auto& crop = sps.values.crop;
    bit_writer out;
    out.copy(rbsp, 0, sps.height_at).ue(size.height).flag(true);
    out.ue(crop[0] / 2).ue(crop[1] / 2).ue(crop[2] / 2).ue(size.crop_bottom / 2);
    rbsp = out.copy(rbsp, sps.depths_at, sps.end_at).flag(true).finish(false);
  }
  std::string resized;
  h264::append_nal(resized, rbsp);
  return resized.substr(4);
}

}  // namespace touchline::media::hevc
