// Which staged segment is sealed next, and when. A segment that carries on from the last is sealed at once.
// Others wait a bounded time: for one that they overtook, for their init, or for their run's anchor to
// settle, or for the other tracks.
#pragma once

#include <string_view>

#include "origin/encoder/tracks.h"

namespace touchline::origin::encoder {

struct due_segment {
  staged_segment segment;  // track 0's, as are the next two
  encoder_init init;
  media::segment_timing timing;
  millis own_time_ms = 0;
  std::string_view break_cause;  // empty if it carries on from its run's last
  track_set tracks;
  /// It is a twin's, and viewers have had its first parts. It stays staged, and only `segment` is set.
  bool overlaps = false;
};

/// Takes the next segment out of a settled state, if it is due.
std::optional<due_segment> take_due_segment(encoder_state& state, millis now_ms);

/// Whether any staged segment may yet be sealed with no further upload.
bool has_segments_to_seal(const encoder_state& state);

}  // namespace touchline::origin::encoder
