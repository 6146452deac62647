// TTML, of which IMSC's text profile and EBU-TT-D are subsets. Cues keep its words and line breaks, italics,
// bold and underlining, the colours of teletext, and whether the text is at the top or to one side.
#pragma once

#include "media/subtitles/cues.h"

namespace touchline::media {

bool is_ttml(std::string_view text);

/// Adds what the document shows within that time. Throws `unsupported`.
void read_ttml(std::string_view text, time_span within, cue_list& into);

}  // namespace touchline::media
