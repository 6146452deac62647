// What each track plays beside the leader's segment.
//
// A follower gives the segments that end by the time the leader's does, and at least one. That is usually
// exactly one, but an encoder cuts sound by the clock and pictures by key frames, and the two drift apart.
// A track whose segment has not come in time borrows that of its like, or is silent, so that no viewer misses
// the number. Silence that the encoder made up gives way to a twin's sound.
#pragma once

#include <vector>

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// A staged segment, taken for a seal.
struct taken_segment {
  staged_segment segment;
  encoder_init init;
  media_span span;
};

struct track_set {
  taken_segment first;                     // what track 0 plays
  std::vector<taken_segment> taken;        // of every track
  std::vector<model::track> tracks;        // for the seal
  std::vector<std::uint64_t> late_starts;  // by track: ticks that its segments' timestamps still lack
  std::vector<std::string> silences;       // segments that tracks name, and that are not stored yet
  millis start_ms = 0;                     // of the earliest picture, on the media timeline
  bool changes_source = false;             // track 0 begins or ends borrowing
};

/// Whether every follower that keeps up is known, and has sent its share of the leader's span.
bool followers_are_ready(encoder_state& state, const media_span& led);

/// Takes the leader's segment and the followers' shares out of staging.
track_set take_tracks(encoder_state& state, const queued_segment& led, millis now_ms);

/// The tracks that were last taken, all from one segment's first part, now that it has grown to this.
std::vector<model::track> extend_tracks(encoder_state& state, const staged_segment& grown,
                                        const std::vector<model::part>& parts);

/// For how long one track plays in them.
millis length_ms(const std::vector<model::part>& parts, std::uint32_t id_in_multiplex);

}  // namespace touchline::origin::encoder
