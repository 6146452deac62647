#include "media/hevc/slices.h"

#include <algorithm>
#include <array>
#include <bit>

#include "media/box_writer.h"
#include "media/hevc/block_writer.h"
#include "media/unsupported.h"

namespace touchline::media::hevc {
namespace {

/// More than any header needs, with an entry point for each row of an 8K picture.
constexpr std::size_t longest_header_bytes = 2048;
constexpr const char* damaged_header = "a slice header is damaged";
/// By slice_type, as HEVC numbers it.
constexpr std::array coded_types{slice_type::b, slice_type::p, slice_type::i};
constexpr std::uint32_t max_merge_candidates = 5;

/// The width of a field that picks one of so many.
unsigned bits_to_pick(std::size_t choices) {
  return choices < 2 ? 0 : static_cast<unsigned>(std::bit_width(choices - 1));
}

unsigned address_bits(const sequence_parameters& sps) {
  return bits_to_pick(std::size_t{sps.columns()} * sps.rows());
}

bool has_weights(slice_type type, const picture_parameters& pps) {
  return type == slice_type::p ? pps.weighted_p : pps.weighted_b;
}

std::string escaped(std::string_view rbsp) {
  std::string nal;
  h264::append_nal(nal, rbsp);
  return nal.substr(4);
}

class header_reader {
 public:
  header_reader(std::string_view rbsp, bit_reader in, const parameter_sets& stream, slice_header& header)
      : rbsp_(rbsp), in_(in), sps_(stream.sequence), pps_(stream.picture), header_(header) {}

  /// From after slice_pic_parameter_set_id. Returns the header's length in bytes.
  std::size_t read(bool is_first) {
    if (!is_first) {
      header_.dependent = pps_.dependent_slices && in_.flag();
      header_.address = in_.bits(address_bits(sps_));
    }
    if (!header_.dependent) {
      read_independent_fields();
    }
    header_.entry_points = copy_of([this] { skip_entry_points(); });
    in_.skip(pps_.header_extensions ? std::size_t{8} * in_.ue() : 0);
    require(in_.flag() && in_.bits((8 - (in_.position() % 8)) % 8) == 0, damaged_header);
    return in_.position() / 8;
  }

 private:
  template <class Read>
  bit_writer copy_of(const Read& read_fields) {
    const std::size_t start = in_.position();
    read_fields();
    return bit_writer().copy(rbsp_, start, in_.position());
  }

  void read_independent_fields() {
    const std::uint32_t type = in_.skip(pps_.extra_header_bits).ue();
    require(type < coded_types.size(), damaged_header);
    header_.type = coded_types.at(type);
    header_.identity = copy_of([this] { read_identity(); });
    header_.sample_offsets = sps_.sample_offsets && in_.bits(sps_.has_chroma() ? 2 : 1) != 0;
    if (header_.type != slice_type::i) {
      read_prediction();
    }
    header_.qp = pps_.initial_qp + in_.se();
    in_.skip_codes(pps_.slice_chroma_offsets ? 2 : 0).skip(pps_.chroma_offset_lists ? 1 : 0);
    bool deblocked = pps_.tools.deblocking;
    if (pps_.deblocking_overrides && in_.flag()) {
      deblocked = !in_.flag();
      in_.skip_codes(deblocked ? 2 : 0);
    }
    in_.skip(pps_.filters_across_slices && (header_.sample_offsets || deblocked) ? 1 : 0);
  }

  void read_identity() {
    in_.skip(pps_.output_flags ? 1 : 0).skip(sps_.separate_planes ? 2 : 0);
    if (is_idr(header_.unit_type())) {
      return;
    }
    const auto& listed = sps_.reference_sets;
    reference_set set;
    if (in_.skip(sps_.order_count_bits).flag()) {
      const std::uint32_t index = in_.bits(bits_to_pick(listed.size()));
      require(index < listed.size(), damaged_header);
      set = listed[index];
    } else {
      set = read_reference_set(in_, listed, true);
    }
    usable_pictures_ = static_cast<std::size_t>(std::ranges::count_if(set, &reference::used));
    if (sps_.long_term_references) {
      read_long_term_references();
    }
    temporal_vectors_ = sps_.temporal_vectors && in_.flag();
  }

  void read_long_term_references() {
    const std::vector<bool>& listed = sps_.long_term_used;
    const std::uint32_t from_list = listed.empty() ? 0 : in_.ue();
    for (std::uint32_t index = 0, count = from_list + in_.ue(); index < count; ++index) {
      if (index < from_list) {
        const std::uint32_t entry = in_.bits(bits_to_pick(listed.size()));
        require(entry < listed.size(), damaged_header);
        usable_pictures_ += listed[entry] ? 1 : 0;
      } else {
        usable_pictures_ += in_.skip(sps_.order_count_bits).bits(1);
      }
      in_.skip_codes(in_.flag() ? 1 : 0);
    }
  }

  /// From num_ref_idx_active_override_flag to five_minus_max_num_merge_cand.
  void read_prediction() {
    const bool two_lists = header_.type == slice_type::b;
    std::array by_list = pps_.default_references;
    const std::span lists = std::span(by_list).first(two_lists ? 2 : 1);
    header_.lists = copy_of([&] {
      if (in_.flag()) {
        std::ranges::generate(lists, [this] { return in_.ue() + 1; });
      }
      for (const std::uint32_t length : lists) {
        require(length <= 16, damaged_header);
        header_.references += length;
        if (pps_.list_changes && usable_pictures_ > 1 && in_.flag()) {
          in_.skip(std::size_t{length} * bits_to_pick(usable_pictures_));
        }
      }
    });
    in_.skip(two_lists ? 1 : 0);  // mvd_l1_zero_flag
    header_.cabac_init = pps_.cabac_init_flags && in_.flag();
    header_.collocated = copy_of([&] {
      if (temporal_vectors_) {
        in_.skip_codes(lists[two_lists && !in_.flag() ? 1 : 0] > 1 ? 1 : 0);
      }
    });
    if (has_weights(header_.type, pps_)) {
      skip_weights(lists);
    }
    const std::uint32_t fewer = in_.ue();
    require(fewer < max_merge_candidates, damaged_header);
    header_.merge_candidates = max_merge_candidates - fewer;
  }

  /// 7.3.6.3.
  void skip_weights(std::span<const std::uint32_t> lists) {
    in_.skip_codes(sps_.has_chroma() ? 2 : 1);
    for (const std::uint32_t length : lists) {
      const int luma = std::popcount(in_.bits(length));
      const int chroma = std::popcount(in_.bits(sps_.has_chroma() ? length : 0));
      in_.skip_codes((2 * luma) + (4 * chroma));
    }
  }

  void skip_entry_points() {
    if (const std::size_t count = pps_.tools.tiles || pps_.tools.wavefronts ? in_.ue() : 0; count > 0) {
      in_.skip(count * (in_.ue() + 1));
    }
  }

  std::string_view rbsp_;
  bit_reader in_;
  const sequence_parameters& sps_;
  const picture_parameters& pps_;
  slice_header& header_;
  std::size_t usable_pictures_ = 0;  // NumPicTotalCurr
  bool temporal_vectors_ = false;
};

void write_prediction(bit_writer& out, const slice_header& header, const parameter_sets& stream) {
  out.append(header.lists).bits(0, header.type == slice_type::b ? 1 : 0);
  out.bits(header.cabac_init ? 1 : 0, stream.picture.cabac_init_flags ? 1 : 0).append(header.collocated);
  if (has_weights(header.type, stream.picture)) {
    for (int components = stream.sequence.has_chroma() ? 2 : 1; components > 0; --components) {
      out.ue(0);
    }
    out.bits(0, header.references * (stream.sequence.has_chroma() ? 2 : 1));
  }
  out.ue(max_merge_candidates - header.merge_candidates);
}

bit_writer entry_points_of(std::span<const std::string> rows, const picture_parameters& pps) {
  constexpr unsigned offset_bits = 16;
  bit_writer out;
  if (pps.tools.wavefronts) {
    out.ue(static_cast<std::uint32_t>(rows.size() - 1));
  }
  if (rows.size() > 1) {
    out.ue(offset_bits - 1);
    for (const std::string& row : rows.first(rows.size() - 1)) {
      out.bits(row.size() - 1, offset_bits);
    }
  }
  return out;
}

/// Tables 9-6 and 9-8. P and B slices start these contexts alike.
struct skipped_units {
  std::uint32_t top;  // the slice's first line
  h264::cabac_context split = context_from(107);
  std::array<h264::cabac_context, 3> skipped{context_from(197), context_from(185), context_from(201)};

  void write(h264::cabac_writer& coder, coding_block at) {
    coder.decision(skipped.at((at.x > 0 ? 1 : 0) + (at.y > top ? 1 : 0)), true);
  }
};

}  // namespace

slice_header read_slice_header(std::string_view nal, std::span<const parameter_sets> known) {
  const std::string rbsp = h264::unescape(nal.substr(0, longest_header_bytes));
  bit_reader in(rbsp);
  slice_header header{.nal_header = static_cast<std::uint16_t>(in.bits(16))};
  require((header.nal_header >> 3 & 0x3f) == 0, "it has layers or views");
  const bool is_first = in.flag();
  header.drops_prior_pictures = header.unit_type() >= nal_type::first_random_access && in.flag();
  const auto stream = std::ranges::find(known, in.ue(), [](const auto& each) { return each.picture.id; });
  require(stream != known.end(), "a slice uses a PPS that the initialisation segment lacks");
  header.bytes = h264::escaped_size(nal, header_reader(rbsp, in, *stream, header).read(is_first));
  return header;
}

void append_slice(std::string& out, const slice_header& header, const parameter_sets& stream,
                  std::string_view data) {
  const auto& [sps, pps] = stream;
  bit_writer bits;
  const auto zeros_if = [&bits](bool present, unsigned count) { bits.bits(0, present ? count : 0); };
  bits.bits(header.nal_header, 16).flag(header.address == 0);
  if (header.unit_type() >= nal_type::first_random_access) {
    bits.flag(header.drops_prior_pictures);
  }
  bits.ue(pps.id);
  if (header.address != 0) {
    zeros_if(pps.dependent_slices, 1);
    bits.bits(header.address, address_bits(sps));
  }
  bits.bits(0, pps.extra_header_bits);
  bits.ue(static_cast<std::uint32_t>(std::ranges::find(coded_types, header.type) - coded_types.begin()));
  bits.append(header.identity);
  zeros_if(sps.sample_offsets, sps.has_chroma() ? 2 : 1);
  if (header.type != slice_type::i) {
    write_prediction(bits, header, stream);
  }
  bits.se(header.qp - pps.initial_qp);
  if (pps.slice_chroma_offsets) {
    bits.se(0).se(0);
  }
  zeros_if(pps.chroma_offset_lists, 1);
  zeros_if(pps.deblocking_overrides, 1);
  zeros_if(pps.filters_across_slices && pps.tools.deblocking, 1);
  bits.append(header.entry_points);
  if (pps.header_extensions) {
    bits.ue(0);
  }
  // A header's last byte is never 0, so the data needs the same emulation prevention after any.
  const std::size_t start = out.size();
  h264::append_nal(out, bits.flag(true).finish(false));
  out += data;
  add_to_u32(out, start, data.size());
}

void append_intra_slice(std::string& out, slice_header sibling, const parameter_sets& stream,
                        std::uint32_t address, const slice_data& data) {
  sibling.address = address;
  sibling.type = slice_type::i;
  sibling.qp = data.qp;
  sibling.entry_points = entry_points_of({&data.bytes, 1}, stream.picture);
  append_slice(out, sibling, stream, escaped(data.bytes));
}

written_rows skipped_rows(const parameter_sets& stream, std::uint32_t first_row) {
  return {stream, first_row,
          write_rows(stream, first_row, skipped_units{first_row << stream.sequence.tools.tree_block})};
}

written_rows::written_rows(const parameter_sets& stream, std::uint32_t first_row,
                           std::vector<std::string> rows)
    : address(first_row * stream.sequence.columns()) {
  for (std::string& row : rows) {
    row = escaped(row);
    data += row;
  }
  entry_points = entry_points_of(rows, stream.picture);
}

void written_rows::append(std::string& out, slice_header sibling, const parameter_sets& stream) const {
  sibling.address = address;
  sibling.cabac_init = false;
  sibling.merge_candidates = 1;
  sibling.qp = h264::cabac_qp;
  sibling.entry_points = entry_points;
  append_slice(out, sibling, stream, data);
}

}  // namespace touchline::media::hevc
