// The transfer function that H.264 or HEVC video states in its sequence parameter set (SPS).
#pragma once

#include <cstdint>
#include <string_view>

#include "media/h264/bits.h"

namespace touchline::media {

/// The values are those of ITU-T H.273.
constexpr std::uint32_t unspecified_transfer = 2;

/// Reads the start of the video usability information, which is the same in both codecs, up to and including
/// the signal type.
std::uint32_t read_vui_transfer(h264::bit_reader& in);

/// Of the first SPS in the `avcC` or `hvcC` box among these. Unspecified if there is none, or it is damaged.
std::uint32_t sps_transfer(std::string_view boxes);

}  // namespace touchline::media
