// How a picture's colours are read and converted, for `ingest` and for ads alike.
#pragma once

#include <string>
#include <string_view>

namespace touchline::media {

/// From ffmpeg's name for a picture's tag to one that both `scale` and `colormatrix` know. Without a tag the
/// size decides, as it does in players.
std::string_view matrix_of(std::string_view tag, int height);

/// ffmpeg's filters that give 4:2:0 of limited range in the second matrix. Converting it in `scale` would go
/// through RGB.
std::string matrix_filters(std::string_view from, std::string_view to);

}  // namespace touchline::media
