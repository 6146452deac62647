// Which runs are tracks of one encoder. The active run leads its ladder: it sets the pace, and each of its
// segments makes one seal. The others follow. When the leader's segment does not come, another like it
// leads, and viewers see no break.
#pragma once

#include <vector>

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

bool in_one_ladder(const encoder_run& a, const encoder_run& b);
/// True for the leader too.
bool in_active_ladder(const encoder_state& state, const encoder_run& run);

/// Its runs that are carried, in the encoder's order: by its master playlist, or else as their inits arrived.
/// Video is first.
std::vector<encoder_run*> active_ladder(encoder_state& state);

/// Viewers get it, or it is a backup's that is still coming. Nothing that it needs may be forgotten.
bool is_in_use(const encoder_state& state, const encoder_run& run, millis now_ms);
bool is_in_use(const encoder_state& state, const std::string& init_path, millis now_ms);

/// Makes it the leader. The ladder that was active stands by.
void activate(encoder_state& state, encoder_run& run);

/// Adds the runs that the encoder says are the leader's. Where it leaves doubt, they must keep step with it.
void gather_ladder(encoder_state& state);

void choose_leader(encoder_state& state, millis now_ms);

/// Whether the tracks that have not come beside the leader's segment are given up.
bool has_waited_for_tracks(const encoder_state& state, const queued_segment& led, millis now_ms);

/// Whether a follower's segment lies before the leader's, which starts at `start_ms`.
bool is_behind(const media_span& span, millis start_ms);
/// By how much a follower's segment may end after a cut, and still be meant to end there. Sound is cut at the
/// end of one of its frames.
millis cut_tolerance_ms(const encoder_run& run);
/// Whether the leader's segment that starts at `start_ms` is too late to take it. Sound that carries on from
/// its run's last is, only if the leader's previous segment would have taken it.
bool is_passed(const encoder_run& run, const media_span& span, millis start_ms);

}  // namespace touchline::origin::encoder
