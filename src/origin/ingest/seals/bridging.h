// Keeps a match on one media timeline, whichever encoder made each segment. Where the source does not carry
// on, the picture is moved to the end of the last segment, and every other stream by the same time. Sound is
// then cut or padded by whole frames, so that it too starts where it ended. It is left at most half a frame
// from its picture, and that is measured afresh at each bridge, so it never adds up.
//
// Viewers meet a discontinuity only if a track's own format changes, or if the last segment's end is unknown.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "media/init_format.h"
#include "origin/ingest/seals/timeline.h"

namespace touchline::origin {

using match_timeline = google::protobuf::RepeatedPtrField<timeline_track>;
/// By the hash of the initialisation segment.
using init_formats = std::map<std::string, media::init_format>;

/// Those whose formats are needed to seal a segment with these tracks. Usually there are none.
std::vector<std::string> new_inits(const video_head& head, const std::vector<model::track>& tracks);

/// Turns a seal of the segment as it was published into one of the segment that viewers get, and gives the
/// timeline after it. One that closes keeps the place that it was given when it opened.
match_timeline put_on_timeline(model::seal& sealed, const video_head& head, const segment_position& place,
                               const init_formats& formats);

}  // namespace touchline::origin
