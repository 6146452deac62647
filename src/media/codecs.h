// The names that a playlist's CODECS attribute gives to sample entries (RFC 6381).
#pragma once

#include <string>

#include "media/boxes.h"

namespace touchline::media {

/// Of one entry of an `stsd` box. Letters, digits, '.' and '-' only; empty if the codec is unknown or its
/// configuration is damaged.
std::string codec_string(const box& sample_entry);

}  // namespace touchline::media
