#include "media/transfer_characteristics.h"

#include <algorithm>
#include <array>

#include "media/boxes.h"
#include "media/hevc/configuration.h"
#include "media/unsupported.h"

namespace touchline::media {
namespace {

// Every turn of every loop here reads a bit or more, so a damaged count ends with the bytes.
using h264::bit_reader;

constexpr std::uint32_t chroma_444 = 3;

std::string_view take_nal(field_reader& fields) {
  const std::uint64_t size = fields.number(2);
  const std::string_view nal = fields.rest().substr(0, size);
  require(!fields.skip(size).overran(), "a parameter set is cut short");
  return nal;
}

/// H.264, 7.3.2.1.1.1.
void skip_avc_scaling_lists(bit_reader& in, int lists) {
  for (int list = 0; list < lists; ++list) {
    std::uint8_t scale = in.flag() ? 8 : 0;  // 0 ends the list
    for (int left = list < 6 ? 16 : 64; left > 0 && scale != 0; --left) {
      scale = static_cast<std::uint8_t>(scale + in.se());
    }
  }
}

/// H.264, 7.3.2.1.1. Unlike h264::read_sps(), it takes any profile.
void skip_to_avc_vui(bit_reader& in) {
  constexpr std::array<std::uint32_t, 3> always_8_bit_420{66, 77, 88};
  in.bits(8);
  const std::uint32_t profile = in.bits(8);
  in.bits(16);  // constraints and level
  in.ue();      // id
  if (std::ranges::count(always_8_bit_420, profile) == 0) {
    const bool full_chroma = in.ue() == chroma_444;
    in.bits(full_chroma ? 1 : 0);
    in.skip_codes(2);  // bit depths
    in.flag();         // lossless
    if (in.flag()) {
      skip_avc_scaling_lists(in, full_chroma ? 12 : 8);
    }
  }
  in.ue();  // width of frame numbers
  if (const std::uint32_t order_count_type = in.ue(); order_count_type == 0) {
    in.ue();
  } else if (order_count_type == 1) {
    in.flag();
    in.skip_codes(2);
    in.skip_codes(in.ue());
  }
  in.ue();                           // reference frames
  in.flag();                         // gaps in frame numbers
  in.skip_codes(2);                  // size
  in.bits(in.flag() ? 1 : 2);        // interlacing, and direct prediction
  in.skip_codes(in.flag() ? 4 : 0);  // cropping
}

std::uint32_t avc_transfer(std::string_view sps) {
  const std::string rbsp = h264::unescape(sps);
  bit_reader in(rbsp);
  skip_to_avc_vui(in);
  return in.flag() ? read_signal_type(in).transfer : unspecified_transfer;
}

}  // namespace

signal_type read_signal_type(bit_reader& in) {
  constexpr std::uint32_t extended_aspect_ratio = 255;
  if (in.flag() && in.bits(8) == extended_aspect_ratio) {
    in.bits(32);
  }
  in.bits(in.flag() ? 1 : 0);  // overscan
  signal_type signal;
  if (in.flag()) {
    signal.full_range = in.skip(3).flag();
    if (in.flag()) {
      signal.transfer = in.skip(8).bits(8);
      signal.matrix = in.bits(8);
    }
  }
  return signal;
}

std::uint32_t sps_transfer(std::string_view boxes) {
  try {
    if (field_reader avc(find_box(boxes, {"avcC"})); (avc.skip(5).number(1) & 0x1f) != 0) {
      return avc_transfer(take_nal(avc));
    }
    const auto sequences = hevc::units_in(find_box(boxes, {"hvcC"}), hevc::nal_type::sps);
    return sequences.empty() ? unspecified_transfer : hevc::read_sps(sequences.front()).colour.transfer;
  } catch (const unsupported&) {
    return unspecified_transfer;
  }
}

}  // namespace touchline::media
