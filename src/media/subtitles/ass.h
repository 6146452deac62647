// The events of ASS, which is what FFmpeg decodes all subtitles into.
#pragma once

#include "media/subtitles/cues.h"

namespace touchline::media {

/// What follows {\p1} is the outline of a shape, and no text. Hard spaces become plain ones. It never grows.
std::string without_drawings(std::string_view event, cue_list& list);

}  // namespace touchline::media
