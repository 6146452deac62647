// The match clock, as a broadcaster shows it: the second half starts at 45:00, however long the first ran.
#pragma once

#include <optional>
#include <utility>

#include "overlay/state.pb.h"
#include "util/types.h"

namespace touchline::overlay {

/// An event's place in the match: its stamp, and then its `seq`.
using moment = std::pair<millis, std::uint64_t>;

moment moment_of(const auto& event) {
  return {event.time_ms(), event.seq()};
}

/// Takes the place of whatever that event said before. The present period is the one with the latest stamp,
/// and a break stops the clock where it stood. No new stamp brings back a period that is over.
void report_period(match_state& state, moment when, std::optional<period_state::kind> period,
                   const std::string& source);
/// An earlier release's snapshot has a present period that is not among its `periods`.
void list_present_period(match_state& state);

/// False in a break, the shoot-out and after the match. A feed that names no periods is always in play.
bool in_play(const match_state& state);
/// Of the shoot-out that is running, or that ended the match.
std::optional<moment> shootout_start(const match_state& state);
/// The `full_time` that ended extra time, unless play has begun again since.
std::optional<moment> end_of_extra_time(const match_state& state);

/// Whole seconds, at a segment's own time.
std::int64_t clock_s(const period_state& period, millis time_ms);

}  // namespace touchline::overlay
