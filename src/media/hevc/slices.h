// Reads HEVC's slice headers (ITU-T H.265, 7.3.6), and writes further slices for the same picture. No filter
// crosses their edges, so they change no sample of the slices that the picture had.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>

#include "media/h264/slices.h"
#include "media/hevc/parameter_sets.h"

namespace touchline::media::hevc {

using h264::slice_data;
using h264::slice_type;

inline bool is_slice(std::string_view nal) {
  return type_of(nal) < nal_type::vps;
}

inline bool is_idr(nal_type type) {
  return type == nal_type::idr || type == nal_type::idr_with_leading;
}

struct slice_header {
  std::uint16_t nal_header = 0;
  std::uint32_t address = 0;  // of its first coding tree block
  /// It goes on from the slice before it, and has only the fields above and the last two.
  bool dependent = false;
  slice_type type = slice_type::i;
  // What every slice of a picture must repeat.
  bool drops_prior_pictures = false;
  bit_writer identity;  // from pic_output_flag to slice_temporal_mvp_enabled_flag
  // These three leave the collocated picture the same, as it must be.
  bit_writer lists;              // from num_ref_idx_active_override_flag to the lists' modification
  std::uint32_t references = 0;  // in the lists together
  bit_writer collocated;
  // What its own data depends on.
  bool sample_offsets = false;
  bool cabac_init = false;
  std::uint32_t merge_candidates = 1;
  std::int32_t qp = 0;
  bit_writer entry_points;
  std::size_t bytes = 0;  // of the NAL unit, before its data

  [[nodiscard]] nal_type unit_type() const { return static_cast<nal_type>(nal_header >> 9 & 0x3f); }
  /// Later pictures may be predicted from this one.
  [[nodiscard]] bool is_reference() const {
    return unit_type() >= nal_type::first_random_access || (nal_header >> 9 & 1) != 0;
  }
};

/// `known` has each PPS. It reads nothing of the slice's data, which may be encrypted.
slice_header read_slice_header(std::string_view nal, std::span<const parameter_sets> known);

/// Appends a slice as an MP4 sample holds it. It has no sample offsets and no weights, and is deblocked as
/// the PPS says. `data` has its emulation prevention already, since entry points count that.
void append_slice(std::string& out, const slice_header& header, const parameter_sets& stream,
                  std::string_view data);

/// Appends a slice of the same picture as `sibling`. `data` is of an I slice within one row.
void append_intra_slice(std::string& out, slice_header sibling, const parameter_sets& stream,
                        std::uint32_t address, const slice_data& data);

/// The data of a slice that block_writer.h has made.
struct written_rows {
  written_rows(const parameter_sets& stream, std::uint32_t first_row, std::vector<std::string> rows);

  /// Appends it as a slice of the same picture and type as `sibling`.
  void append(std::string& out, slice_header sibling, const parameter_sets& stream) const;

  std::uint32_t address;
  bit_writer entry_points;
  std::string data;
};

/// For a P or B slice in which every block, from one row to the picture's end, stays as it is in the
/// reference pictures. They must hold the same there, and must not have moved it.
written_rows skipped_rows(const parameter_sets& stream, std::uint32_t first_row);

}  // namespace touchline::media::hevc
