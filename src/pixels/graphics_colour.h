// Turns graphics, which are drawn for BT.709, into a rendition's own colours. In HDR that is BT.2020 with
// white at 203 cd/m², by the display-light mapping of ITU-R BT.2408.
#pragma once

#include <cstdint>

#include "media/transfer_characteristics.h"

namespace touchline::pixels {

/// In limited range, on the scale of 8 bits, and not rounded.
struct ycbcr {
  double luma = 0;
  double blue = 0;
  double red = 0;
};

/// `pixel` is 0x00RRGGBB.
ycbcr convert_colour(std::uint32_t pixel, const media::signal_type& to);

}  // namespace touchline::pixels
