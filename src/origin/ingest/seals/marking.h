// Which segments are marked (pixels/mark.h). The head remembers that after their seals have gone, since a
// restream may be traced much later.
#pragma once

#include "origin/records.pb.h"
#include "util/types.h"

namespace touchline::origin {

/// Marks this much video from the next segment on, in place of whatever was left to mark.
void mark_next(video_head& head, millis duration_ms);
/// For a segment that is opening. Empty if it is not marked.
std::string take_mark_key(video_head& head, millis segment_ms);

}  // namespace touchline::origin
