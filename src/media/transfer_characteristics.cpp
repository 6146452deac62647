#include "media/transfer_characteristics.h"

#include <algorithm>
#include <array>
#include <utility>

#include "media/boxes.h"
#include "media/unsupported.h"

namespace touchline::media {
namespace {

// Every turn of every loop here reads a bit or more, so a damaged count ends with the bytes.
using h264::bit_reader;

constexpr std::uint32_t chroma_444 = 3;

/// Exp-Golomb codes, signed or not.
void skip_codes(bit_reader& in, std::uint32_t count) {
  for (; count > 0; --count) {
    in.ue();
  }
}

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
    skip_codes(in, 2);  // bit depths
    in.flag();          // lossless
    if (in.flag()) {
      skip_avc_scaling_lists(in, full_chroma ? 12 : 8);
    }
  }
  in.ue();  // width of frame numbers
  if (const std::uint32_t order_count_type = in.ue(); order_count_type == 0) {
    in.ue();
  } else if (order_count_type == 1) {
    in.flag();
    skip_codes(in, 2);
    skip_codes(in, in.ue());
  }
  in.ue();                            // reference frames
  in.flag();                          // gaps in frame numbers
  skip_codes(in, 2);                  // size
  in.bits(in.flag() ? 1 : 2);         // interlacing, and direct prediction
  skip_codes(in, in.flag() ? 4 : 0);  // cropping
}

/// H.265, 7.3.3.
void skip_hevc_profiles(bit_reader& in, std::uint32_t lower_layers) {
  constexpr std::uint32_t profile_bytes = 11;
  std::uint32_t bytes = profile_bytes + 1;
  for (std::uint32_t layer = 0; layer < lower_layers; ++layer) {
    bytes += in.flag() ? profile_bytes : 0;
    bytes += in.flag() ? 1 : 0;  // level
  }
  in.bits(lower_layers == 0 ? 0 : 2 * (8 - lower_layers));
  for (; bytes > 0; --bytes) {
    in.bits(8);
  }
}

/// H.265, 7.3.4.
void skip_hevc_scaling_lists(bit_reader& in) {
  for (const auto& [lists, codes] : {std::pair(6, 16U), {6, 64}, {6, 65}, {2, 65}}) {
    for (int list = 0; list < lists; ++list) {
      skip_codes(in, in.flag() ? codes : 1);
    }
  }
}

/// H.265, 7.3.7. A set may be coded against the one before it.
void skip_hevc_reference_sets(bit_reader& in) {
  std::uint32_t pictures = 0;
  for (std::uint32_t set = 0, sets = in.ue(); set < sets; ++set) {
    if (set > 0 && in.flag()) {
      in.flag();
      in.ue();
      for (std::uint32_t left = std::exchange(pictures, 0) + 1; left > 0; --left) {
        const bool used = in.flag();
        pictures += used || in.flag() ? 1 : 0;
      }
    } else {
      pictures = in.ue();
      pictures += in.ue();
      for (std::uint32_t left = pictures; left > 0; --left) {
        in.ue();
        in.flag();
      }
    }
  }
}

/// H.265, 7.3.2.2.1.
void skip_to_hevc_vui(bit_reader& in) {
  in.bits(20);  // the NAL unit's header, and the id of the video parameter set
  const std::uint32_t lower_layers = in.bits(3);
  in.flag();
  skip_hevc_profiles(in, lower_layers);
  in.ue();  // id
  in.bits(in.ue() == chroma_444 ? 1 : 0);
  skip_codes(in, 2);                  // size
  skip_codes(in, in.flag() ? 4 : 0);  // cropping
  skip_codes(in, 2);                  // bit depths
  const std::uint32_t order_count_bits = in.ue() + 4;
  skip_codes(in, 3 * (in.flag() ? lower_layers + 1 : 1));  // buffering
  skip_codes(in, 6);                                       // sizes of blocks
  if (const bool scales = in.flag(); scales && in.flag()) {
    skip_hevc_scaling_lists(in);
  }
  in.bits(2);       // asymmetric partitions, and sample adaptive offset
  if (in.flag()) {  // PCM
    in.bits(8);
    skip_codes(in, 2);
    in.flag();
  }
  skip_hevc_reference_sets(in);
  for (std::uint32_t long_term = in.flag() ? in.ue() : 0; long_term > 0; --long_term) {
    in.bits(order_count_bits + 1);
  }
  in.bits(2);  // temporal motion vectors, and intra smoothing
}

/// ISO 14496-15, 8.3.3.1.2. Empty if there is none.
std::string_view first_hevc_sps(std::string_view configuration) {
  constexpr std::uint64_t sps_type = 33;
  field_reader fields(configuration);
  for (std::uint64_t arrays = fields.skip(22).number(1); arrays > 0; --arrays) {
    const std::uint64_t type = fields.number(1) & 0x3f;
    for (std::uint64_t units = fields.number(2); units > 0; --units) {
      if (const std::string_view nal = take_nal(fields); type == sps_type) {
        return nal;
      }
    }
  }
  return {};
}

std::uint32_t transfer_in(std::string_view sps, void (*skip_to_vui)(bit_reader&)) {
  const std::string rbsp = h264::unescape(sps);
  bit_reader in(rbsp);
  skip_to_vui(in);
  return in.flag() ? read_vui_transfer(in) : unspecified_transfer;
}

}  // namespace

std::uint32_t read_vui_transfer(bit_reader& in) {
  constexpr std::uint32_t extended_aspect_ratio = 255;
  if (in.flag() && in.bits(8) == extended_aspect_ratio) {
    in.bits(32);
  }
  in.bits(in.flag() ? 1 : 0);  // overscan
  if (!in.flag()) {
    return unspecified_transfer;
  }
  in.bits(4);                                                         // format and range
  return in.flag() ? in.bits(24) >> 8 & 0xff : unspecified_transfer;  // between primaries and matrix
}

std::uint32_t sps_transfer(std::string_view boxes) {
  try {
    if (field_reader avc(find_box(boxes, {"avcC"})); (avc.skip(5).number(1) & 0x1f) != 0) {
      return transfer_in(take_nal(avc), skip_to_avc_vui);
    }
    const std::string_view sps = first_hevc_sps(find_box(boxes, {"hvcC"}));
    return sps.empty() ? unspecified_transfer : transfer_in(sps, skip_to_hevc_vui);
  } catch (const unsupported&) {
    return unspecified_transfer;
  }
}

}  // namespace touchline::media
