// Reads slice headers (ITU-T H.264, 7.3.3), and writes further slices for the same picture. Those are not
// deblocked, so they change no sample of the slices that the picture had.
#pragma once

#include <cstdint>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "media/h264/bits.h"
#include "media/h264/parameter_sets.h"

namespace touchline::media::h264 {

enum class nal_type : std::uint8_t { slice = 1, idr_slice = 5, sei = 6, sps = 7, pps = 8, delimiter = 9 };

/// `nal` is not empty.
inline nal_type type_of(std::string_view nal) {
  return static_cast<nal_type>(nal.front() & 0x1f);
}

inline bool is_slice(std::string_view nal) {
  return type_of(nal) == nal_type::slice || type_of(nal) == nal_type::idr_slice;
}

/// The NAL units of an MP4 sample with 4-byte lengths. None is empty.
std::vector<std::string_view> split_sample(std::string_view sample);

/// Whether the sample is an IDR picture.
bool is_idr(std::string_view sample);

enum class slice_type : std::uint8_t { p, b, i };

struct slice_header {
  std::uint32_t first_macroblock = 0;
  slice_type type = slice_type::i;
  // What every slice of a picture must repeat.
  std::uint8_t nal_header = 0;
  bit_writer identity;  // from pic_parameter_set_id to the picture order count
  bit_writer marking;   // dec_ref_pic_marking()

  /// Later pictures may be predicted from this one.
  [[nodiscard]] bool is_reference() const { return nal_header >> 5 != 0; }
};

slice_header read_slice_header(std::string_view nal, const parameter_sets& stream);

/// How much of the NAL unit comes before the first byte that is all slice data. `known` has each PPS.
std::size_t slice_header_bytes(std::string_view nal, std::span<const parameter_sets> known);

/// The same slice, without its claim that all of its picture's slices have its type (7.4.3). Its data is
/// copied as it is, and so may be encrypted.
std::string allow_other_types(std::string_view nal, const parameter_sets& stream);

/// A slice without its header, and without emulation prevention. It fits wherever its macroblocks have the
/// same neighbours within the slice as where it was encoded.
struct slice_data {
  std::int32_t qp = 0;
  std::string bytes;
};

/// Of an I slice that is not deblocked.
slice_data read_intra_data(std::string_view nal, const parameter_sets& stream);
/// For a P or B slice whose macroblocks all stay as they are in the reference pictures.
slice_data skip_data(slice_type type, std::uint32_t macroblocks);

/// Of a slice of the same picture and type as `sibling`.
bit_writer write_slice_header(const slice_header& sibling, const picture_parameters& pps,
                              std::uint32_t first_macroblock, std::int32_t qp, bool deblocked = false);
/// Appends such a slice with CABAC's data, as an MP4 sample holds it.
void append_slice(std::string& out, const slice_header& sibling, const picture_parameters& pps,
                  std::uint32_t first_macroblock, const slice_data& data);

/// Appends a slice with one reference, under another PPS and with another `identity`. Its data stays as it
/// is.
void append_moved_slice(std::string& out, std::string_view nal, const parameter_sets& from,
                        const picture_parameters& to, bit_writer identity);

}  // namespace touchline::media::h264
