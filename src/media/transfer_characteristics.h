// The transfer function that H.264 or HEVC video states in its sequence parameter set (SPS).
#pragma once

#include <cstdint>
#include <string_view>

#include "media/h264/bits.h"

namespace touchline::media {

/// The values are those of ITU-T H.273.
constexpr std::uint32_t unspecified_transfer = 2;
constexpr std::uint32_t pq_transfer = 16;
constexpr std::uint32_t hlg_transfer = 18;
constexpr std::uint32_t bt2020_matrix = 9;

struct signal_type {
  bool full_range = false;
  std::uint32_t transfer = unspecified_transfer;
  std::uint32_t matrix = 2;  // unspecified too

  [[nodiscard]] bool is_pq() const { return transfer == pq_transfer; }
  [[nodiscard]] bool is_hlg() const { return transfer == hlg_transfer; }
  [[nodiscard]] bool is_hdr() const { return is_pq() || is_hlg(); }
  /// Limited range, in BT.2020 for HDR and otherwise in BT.709.
  [[nodiscard]] bool is_usual() const {
    return !full_range && (is_hdr() ? matrix == bt2020_matrix : matrix == 1 || matrix == 2);
  }
};

/// Reads the start of the video usability information, which is the same in both codecs, up to and including
/// the signal type.
signal_type read_signal_type(h264::bit_reader& in);

/// Of the first SPS in the `avcC` or `hvcC` box among these. Unspecified if there is none, or it is damaged.
std::uint32_t sps_transfer(std::string_view boxes);

}  // namespace touchline::media
