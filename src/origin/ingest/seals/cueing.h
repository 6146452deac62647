// The step of sealing in which a source's cues start and end ad breaks (ads/cues.h).
#pragma once

#include "origin/ingest/seals/seal_draft.h"

namespace touchline::origin {

/// Takes in the segment's own cues. Unless the segment is open already, it then carries out those that are
/// due.
void follow_cues(const match_metadata& match, const seal_facts& facts, video_head& head);

}  // namespace touchline::origin
