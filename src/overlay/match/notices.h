// Added time, VAR checks, supplied figures and lower thirds. Of each kind, the event with the latest stamp
// holds, until it is deleted.
#pragma once

#include "overlay/input/event_content.h"
#include "util/types.h"

namespace touchline::overlay {

/// `seq` is that of the event's first revision, so that amending an old one does not undo a newer one.
void apply_notices(match_state& state, const event_content& content, millis time_ms, std::uint64_t seq);

/// The present period, which began then, has been amended. Its notices stay in it.
void move_notices_with_period(match_state& state, millis began_ms);

/// An earlier release kept no stamps. This gives its notices some that keep their order and their force.
void stamp_notices(match_state& state);

/// Leaves what a segment shows. Added time ends with its period, and a VAR check with that or a retraction.
void keep_notices_in_force(match_state& state);

}  // namespace touchline::overlay
