// A file of subtitles: WebVTT or TTML, by itself or in fMP4 (ISO/IEC 14496-30).
#pragma once

#include <span>

#include "media/fmp4.h"
#include "media/subtitles/cues.h"

namespace touchline::media {

/// By its bytes alone. An initialisation segment is not one.
bool is_subtitle_file(std::string_view bytes);

/// `init` matters only for fMP4. These two throw `unsupported`.
cue_list read_subtitle_file(std::string_view bytes, const init_info& init);
void read_subtitle_sample(std::string_view sample, time_span when, cue_list& into);

/// These two are WebVTT in fMP4, with a timescale of 1000.
std::string webvtt_init();
std::string webvtt_fragment(std::span<const model::cue> cues, time_span when, std::uint32_t sequence);

}  // namespace touchline::media
