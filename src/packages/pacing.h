// Steers one sponsor toward its goal.
//
// Totals trail the picture by several seconds, and nobody knows how much of the audience sends receipts, or
// is under its cap. So this learns the *yield*, which is impressions for each viewer who was offered one, and
// counts the offers that are still on their way at that yield. It errs toward too few, which the next turn
// can mend.
#pragma once

#include "packages/delivery_so_far.h"
#include "packages/steering.pb.h"

namespace touchline::packages {

/// Once a segment. `offer` is the sponsor's share of that segment's turns, times its audience.
void note_segment(pacing& state, std::uint32_t sponsor, double offer, millis now_ms,
                  const delivery_so_far& delivery);

/// The share that would reach the goal in so many segments. It is over 1 if the audience is too small for
/// that, and 0 once the totals have reached it, or while more than enough is on its way. `is_due` says that
/// its time is near, and has not passed.
double share_to_finish(const pacing& state, std::uint64_t goal, double segments, std::uint64_t viewers,
                       bool is_due);

}  // namespace touchline::packages
