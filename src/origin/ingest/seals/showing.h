// What a segment shows besides its figures. All of it is fixed when the segment opens.
#pragma once

#include "origin/ingest/seals/seal_draft.h"

namespace touchline::origin {

/// The longest of the last few, since one that an encoder's takeover cut short says nothing of the next.
millis coming_segment_ms(const match_metadata& match, const seal_facts& facts);

/// `head` has yet to move on to the segment, whose figures are set.
void fix_showing(const match_metadata& match, const seal_facts& facts, video_head& head, model::seal& sealed);

}  // namespace touchline::origin
