// The two bands of a stats layer. The descriptor's layer is not `none`.
#pragma once

#include "pixels/band_content.h"

namespace touchline::pixels {

util::json layer_label(const util::json& descriptor, const number_style& style);
util::json layer_figures(const util::json& descriptor, const number_style& style);

}  // namespace touchline::pixels
