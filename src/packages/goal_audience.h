// Counts who could be shown each sponsor that has a goal. The origins learn of a surge from that, well before
// the totals show it.
#pragma once

#include "model/match.pb.h"
#include "model/types.h"
#include "packages/delivery_so_far.h"

namespace touchline::packages {

/// Adds a viewer who has chosen the rotation's package.
void count_viewer(const model::rotation& rotation, const model::catalogue& choices,
                  const session_claims& session, country_code country, goal_audiences& counts);

}  // namespace touchline::packages
