// How a picture's colours are read and converted, for `ingest` and for ads alike.
#pragma once

#include <string>
#include <string_view>

#include "model/match.pb.h"

namespace touchline::media {

/// From ffmpeg's name for a picture's tag to one that both `scale` and `colormatrix` know. Without a tag the
/// size decides, as it does in players.
std::string_view matrix_of(std::string_view tag, int height);

/// ffmpeg's filters that give 4:2:0 of limited range in the second matrix. Converting it in `scale` would go
/// through RGB.
std::string matrix_filters(std::string_view from, std::string_view to);

/// ffmpeg's filters from 4:2:0 of limited range in one dynamic range to the same in another. SDR is BT.709 in
/// 8 bits, and HDR is BT.2020 in 10. SDR's white is 203 cd/m² (ITU-R BT.2408), and HDR's highlights are
/// compressed to fit under it.
std::string range_filters(model::video_range from, model::video_range to);

/// ffmpeg's name for the transfer function.
std::string_view transfer_name(model::video_range range);

}  // namespace touchline::media
