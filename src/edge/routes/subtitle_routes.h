// A match's subtitles, which are written from the cues in its seals: as WebVTT for HLS, and in fMP4 for DASH.
#pragma once

#include "edge/delivery/segment_handler.h"

namespace touchline::edge {

enum class subtitle_format : std::uint8_t { text, fmp4 };

/// A viewer who is blacked out gets no cues, and nor does a segment from before the track began. No
/// cue lies over one of the viewer's ads.
void serve_subtitles(const edge_context& edge, segment_handler& video, const session_request& request,
                     std::size_t track, std::uint64_t number, subtitle_format format);
void serve_subtitle_init(const session_request& request);

}  // namespace touchline::edge
