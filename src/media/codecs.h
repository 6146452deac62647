// The names that a playlist's CODECS attribute gives to sample entries (RFC 6381).
#pragma once

#include <cstdint>
#include <string>

#include "media/boxes.h"

namespace touchline::media {

/// Of one entry of an `stsd` box. Letters, digits, '.' and '-' only; empty if the codec is unknown or its
/// configuration is damaged.
std::string codec_string(const box& sample_entry);

/// Of an initialisation segment whose first track is AAC-LC, with its sample rate for a timescale. Otherwise
/// 0.
std::uint32_t aac_channels(std::string_view init, std::uint32_t timescale);

}  // namespace touchline::media
