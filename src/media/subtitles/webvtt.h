// WebVTT files, as HLS has them (RFC 8216, 3.5).
#pragma once

#include <span>

#include "media/subtitles/cues.h"

namespace touchline::media {

/// Times are the video's, by any X-TIMESTAMP-MAP. Throws `unsupported`.
cue_list read_webvtt(std::string_view text);

std::string write_webvtt(std::span<const model::cue> cues);

}  // namespace touchline::media
