// Reads the marks in a recording of a restream, which ffmpeg decodes.
#pragma once

#include <filesystem>
#include <map>
#include <string>

#include "model/types.h"

namespace touchline::tracing {

/// The variant that each segment showed, by its number modulo pixels::mark_numbers.
using readings = std::map<segment_number, std::uint8_t>;

/// `crop` is empty, or the part of the clip that is the match's picture, as W:H:X:Y. Throws if ffmpeg fails.
readings read_clip(const std::filesystem::path& clip, const std::string& crop = {});

}  // namespace touchline::tracing
