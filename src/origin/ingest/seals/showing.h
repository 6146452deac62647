// What a segment shows besides its figures. All of it is fixed when the segment opens.
#pragma once

#include "origin/ingest/seals/seal_draft.h"

namespace touchline::origin {

/// `head` has yet to move on to the segment, whose figures are set.
void fix_showing(const match_metadata& match, const seal_facts& facts, video_head& head, model::seal& sealed);

}  // namespace touchline::origin
