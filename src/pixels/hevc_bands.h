// Encodes a band for an HEVC rendition with x265, in that rendition's colours and with its coding tools. As
// for H.264, each row of blocks is a picture of its own.
#pragma once

#include "pixels/band_encoder.h"

namespace touchline::pixels {

/// It may be called from many threads. A row that is all black decodes to exactly that.
encoded_band encode_hevc_band(const image& band, const hevc_format& format, std::uint32_t coded_width);

}  // namespace touchline::pixels
