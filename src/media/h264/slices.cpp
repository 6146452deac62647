#include "media/h264/slices.h"

#include <algorithm>
#include <array>

#include "media/boxes.h"
#include "media/h264/cabac.h"
#include "media/unsupported.h"

namespace touchline::media::h264 {
namespace {

/// More than any header needs, with a weight for each of 16 references.
constexpr std::size_t max_header_bytes = 512;
constexpr std::uint32_t end_of_list_changes = 3;
constexpr std::uint32_t deblocking_off = 1;
constexpr const char* unknown_pps = "a slice uses a PPS that the initialisation segment lacks";

int list_count(slice_type type) {
  return type == slice_type::i ? 0 : 1 + static_cast<int>(type == slice_type::b);
}

/// From colour_plane_id to redundant_pic_cnt.
void skip_picture_order(bit_reader& in, bool idr, const parameter_sets& stream) {
  const auto& [sps, pps] = stream;
  in.bits(sps.separate_planes ? 2 : 0);
  in.bits(sps.frame_num_bits);
  const bool is_field = sps.interlaced && in.flag();
  in.bits(is_field ? 1 : 0);
  in.skip_codes(idr ? 1 : 0);
  in.bits(sps.order_count_bits);
  in.skip_codes(sps.order_count_deltas ? 1 : 0);
  const bool counts_order = sps.order_count_bits != 0 || sps.order_count_deltas;
  in.skip_codes(counts_order && pps.bottom_order_count && !is_field ? 1 : 0);
  in.skip_codes(pps.redundant_pictures ? 1 : 0);
}

void skip_weights(bit_reader& in, std::span<const std::uint32_t> references, bool has_chroma) {
  in.skip_codes(has_chroma ? 2 : 1);
  for (std::uint32_t left : references) {
    for (; left > 0; --left) {
      in.skip_codes(in.flag() ? 2 : 0);
      in.skip_codes(has_chroma && in.flag() ? 4 : 0);
    }
  }
}

/// From direct_spatial_mv_pred_flag to the end of pred_weight_table().
void skip_prediction(bit_reader& in, slice_type type, const parameter_sets& stream) {
  if (type == slice_type::i) {
    return;
  }
  in.bits(type == slice_type::b ? 1 : 0);
  std::array by_list = stream.picture.default_references;
  const std::span references = std::span(by_list).first(list_count(type));
  if (in.flag()) {
    std::ranges::generate(references, [&in] { return in.ue() + 1; });
  }
  for (int list = 0; list < list_count(type); ++list) {
    for (const bool changed = in.flag(); changed && in.ue() != end_of_list_changes;) {
      in.ue();
    }
  }
  if (type == slice_type::p ? stream.picture.weighted_prediction : stream.picture.weighted_b_pictures) {
    skip_weights(in, references, stream.sequence.has_chroma);
  }
}

void skip_marking(bit_reader& in, bool idr) {
  constexpr std::array arguments{0, 1, 1, 2, 1, 0, 1};  // of each memory management operation
  if (idr) {
    in.bits(2);
  } else if (in.flag()) {
    while (const std::uint32_t operation = in.ue()) {
      require(operation < arguments.size(), "a slice header is damaged");
      in.skip_codes(arguments.at(operation));
    }
  }
}

/// Leaves `in` after dec_ref_pic_marking().
slice_header read_header(std::string_view rbsp, bit_reader& in, const parameter_sets& stream) {
  slice_header header;
  header.nal_header = static_cast<std::uint8_t>(in.bits(8));
  const bool idr = type_of(rbsp) == nal_type::idr_slice;
  header.first_macroblock = in.ue();
  header.type = static_cast<slice_type>(in.ue() % 5);
  require(header.type <= slice_type::i, "it has switching slices");

  const std::size_t identity_at = in.position();
  require(in.ue() == stream.picture.id, unknown_pps);
  skip_picture_order(in, idr, stream);
  header.identity.copy(rbsp, identity_at, in.position());

  skip_prediction(in, header.type, stream);
  const std::size_t marking_at = in.position();
  if (header.is_reference()) {
    skip_marking(in, idr);
  }
  header.marking.copy(rbsp, marking_at, in.position());
  return header;
}

/// All that follows dec_ref_pic_marking().
void skip_header_end(bit_reader& in, slice_type type, const picture_parameters& pps) {
  in.skip_codes(pps.cabac && type != slice_type::i ? 2 : 1);  // cabac_init_idc and slice_qp_delta
  in.skip_codes(pps.controls_deblocking && in.ue() != deblocking_off ? 2 : 0);
}

}  // namespace

std::vector<std::string_view> split_sample(std::string_view sample) {
  std::vector<std::string_view> units;
  for (field_reader fields(sample); !fields.rest().empty();) {
    const std::uint32_t size = fields.u32();
    require(size > 0 && size <= fields.rest().size(), "a sample is not a series of NAL units");
    units.push_back(fields.rest().substr(0, size));
    fields.skip(size);
  }
  return units;
}

bool is_idr(std::string_view sample) {
  return std::ranges::count(split_sample(sample), nal_type::idr_slice, type_of) > 0;
}

slice_header read_slice_header(std::string_view nal, const parameter_sets& stream) {
  const std::string rbsp = unescape(nal.substr(0, max_header_bytes));
  bit_reader in(rbsp);
  return read_header(rbsp, in, stream);
}

std::size_t slice_header_bytes(std::string_view nal, std::span<const parameter_sets> known) {
  const std::string rbsp = unescape(nal.substr(0, max_header_bytes));
  bit_reader start(rbsp);
  start.bits(8);
  start.skip_codes(2);  // first_mb_in_slice and slice_type
  const auto stream = std::ranges::find(known, start.ue(), [](const auto& each) { return each.picture.id; });
  require(stream != known.end(), unknown_pps);
  bit_reader in(rbsp);
  skip_header_end(in, read_header(rbsp, in, *stream).type, stream->picture);
  return escaped_size(nal, (in.position() + 7) / 8);
}

std::string allow_other_types(std::string_view nal, const parameter_sets& stream) {
  const std::string rbsp = unescape(nal.substr(0, max_header_bytes));
  bit_reader start(rbsp);
  start.bits(8);
  start.skip_codes(2);
  bit_reader end(rbsp);
  const slice_header slice = read_header(rbsp, end, stream);
  skip_header_end(end, slice.type, stream.picture);

  bit_writer header;
  header.bits(slice.nal_header, 8).ue(slice.first_macroblock).ue(static_cast<std::uint32_t>(slice.type));
  header.copy(rbsp, start.position(), end.position());
  std::string rewritten;
  append_nal(rewritten, header.finish(true));
  // A header's last byte is never 0, so the data needs the same emulation prevention as before.
  return rewritten.substr(4).append(nal.substr(escaped_size(nal, (end.position() + 7) / 8)));
}

slice_data read_intra_data(std::string_view nal, const parameter_sets& stream) {
  const std::string rbsp = unescape(nal);
  bit_reader in(rbsp);
  require(read_header(rbsp, in, stream).type == slice_type::i, "a band is not intra coded");
  const std::int32_t qp = stream.picture.initial_qp + in.se();
  require(in.ue() == deblocking_off, "a band is deblocked");
  return {qp, rbsp.substr((in.position() + 7) / 8)};
}

slice_data skip_data(slice_type type, std::uint32_t macroblocks) {
  // The first context of mb_skip_flag, with cabac_init_idc 0.
  cabac_context skipped = type == slice_type::p ? cabac_context(23, 33) : cabac_context(18, 64);
  cabac_writer out;
  for (std::uint32_t left = macroblocks; left > 0; --left) {
    out.decision(skipped, true);
    out.terminate(left == 1);
  }
  return {cabac_qp, out.finish()};
}

bit_writer write_slice_header(const slice_header& sibling, const picture_parameters& pps,
                              std::uint32_t first_macroblock, std::int32_t qp, bool deblocked) {
  bit_writer header;
  header.bits(sibling.nal_header, 8).ue(first_macroblock).ue(static_cast<std::uint32_t>(sibling.type));
  header.append(sibling.identity);
  if (sibling.type == slice_type::b) {
    header.flag(true);  // spatial direct prediction
  }
  if (const int lists = list_count(sibling.type); lists > 0) {
    header.flag(true);  // one reference in each list, in the default order
    for (int list = 0; list < lists; ++list) {
      header.ue(0);
    }
    header.bits(0, lists);
  }
  if (sibling.type == slice_type::p && pps.weighted_prediction) {
    header.ue(0).ue(0).bits(0, 2);  // no weights
  }
  header.append(sibling.marking);
  if (sibling.type != slice_type::i && pps.cabac) {
    header.ue(0);  // cabac_init_idc
  }
  header.se(qp - pps.initial_qp);
  if (pps.controls_deblocking && deblocked) {
    header.ue(0).se(0).se(0);
  } else if (pps.controls_deblocking) {
    header.ue(deblocking_off);
  }
  return header;
}

void append_slice(std::string& out, const slice_header& sibling, const picture_parameters& pps,
                  std::uint32_t first_macroblock, const slice_data& data) {
  append_nal(out, write_slice_header(sibling, pps, first_macroblock, data.qp).finish(true) + data.bytes);
}

void append_moved_slice(std::string& out, std::string_view nal, const parameter_sets& from,
                        const picture_parameters& to, bit_writer identity) {
  const std::string rbsp = unescape(nal);
  bit_reader in(rbsp);
  slice_header slice = read_header(rbsp, in, from);
  slice.identity = std::move(identity);
  require(!to.cabac || slice.type == slice_type::i || in.ue() == 0, "a slice has another cabac_init_idc");
  const std::int32_t qp = from.picture.initial_qp + in.se();
  const bool deblocked = in.ue() != deblocking_off;
  in.skip_codes(deblocked ? 2 : 0);
  bit_writer header = write_slice_header(slice, to, slice.first_macroblock, qp, deblocked);
  if (to.cabac) {
    append_nal(out, header.finish(true) + rbsp.substr((in.position() + 7) / 8));
  } else {
    append_nal(out,
               header.copy(rbsp, in.position(), in.position() + in.remaining()).flag(true).finish(false));
  }
}

}  // namespace touchline::media::h264
