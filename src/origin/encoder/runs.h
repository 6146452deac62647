// Which run a segment belongs to. Its boxes decide: it must fit the run's init and fill a free place on the
// run's media timeline. Runs in different folders never mix, so nor do those of encoders with different ids.
// Where two runs in one folder could both take it, its name chooses, or else the time at which it was due.
#pragma once

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// The run that has received these very bytes, or null.
const encoder_run* run_with(const encoder_state& state, const staged_segment& segment);

/// Gives a staged segment its run, which may be a new one. It gets none if no init fits it, or if it is a
/// duplicate.
void assign_run(encoder_state& state, staged_segment& segment, millis now_ms);

/// Its segments will be assigned afresh.
void dissolve(encoder_state& state, const encoder_run& run);

/// Before a run's first seal, takes a better init if one has arrived or a playlist has named one. In a
/// folder with several tracks, that can leave the run's segments to be assigned again.
void revise_init(encoder_state& state, const staged_segment& segment);

}  // namespace touchline::origin::encoder
