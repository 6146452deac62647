// The match clock, as a broadcaster shows it: the second half starts at 45:00, however long the first ran.
#pragma once

#include "overlay/state.pb.h"
#include "util/types.h"

namespace touchline::overlay {

/// A break stops the clock where it stood.
void begin_period(match_state& state, period_state::kind period, millis time_ms);

/// False in a break, the shoot-out and after the match. A feed that names no periods is always in play.
bool in_play(const match_state& state);
/// Whether a shoot-out had begun by then, though full time may have been reported since.
bool is_of_shootout(const match_state& state, millis time_ms);

/// Whole seconds, at a segment's own time.
std::int64_t clock_s(const period_state& period, millis time_ms);

}  // namespace touchline::overlay
