// The part of a seal's figures that depends on time, and not on the events alone: whether tracking is live,
// and which event has the banner. Origins work it out once, so a descriptor depends on its own seal alone.
//
// Events take the banner in turn, from the segment that first shows them, however late they were reported.
// Those that change a score go first, and a new one ends the turn of another. The queue passes from each seal
// to the next.
#pragma once

#include <cstdint>
#include <string>

#include "util/types.h"

namespace touchline::overlay {

/// `figures` are a tracker's. `previous_figures` are those of the seal before, or their banner_queue().
std::string timed_figures(const std::string& figures, millis time_ms, const std::string& previous_figures,
                          std::uint64_t previous_feed_seq);

/// All that the next seal needs of these timed figures.
std::string banner_queue(const std::string& figures);

}  // namespace touchline::overlay
