// Which machine of a site makes which combination. Machines that disagree only waste work.
//
// The catalogue is finite, so it is dealt out like cards: each run of consecutive combinations goes one to
// each place in the deck. That bounds every maker's load without anyone knowing the demand. The cards of a
// maker that cannot be used go to the others by rendezvous hashing, and no other card moves.
#pragma once

#include <functional>
#include <vector>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::render {

/// A machine appears once for each share of the work that it takes.
using deck = std::vector<node_id>;

/// At least one machine of the deck must be usable.
node_id maker_of(combination choice, const model::catalogue& choices, const deck& machines,
                 const std::function<bool(node_id)>& usable);

}  // namespace touchline::render
