// Puts the live encoder's cues into each seal, on the match's timeline.
//
// Video never waits for subtitles. An encoder sends both at about the same time, so a segment's subtitles are
// *provisional* until the next seal, which has any that came just too late. Cues that are later still are
// shown late, for their full length. A track keeps its index through a change of encoder.
#pragma once

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// The seal is closed, and has its place on the timeline. `previous_ms` is the length of the segment that it
/// carries on from, or 0 after a break in the source.
void add_subtitles(encoder_state& state, model::seal& sealed, millis previous_ms);

}  // namespace touchline::origin::encoder
