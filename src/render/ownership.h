// Which machine of a site renders which variant. Machines that disagree only waste work.
//
// The catalogue is finite, so each run of consecutive combinations is assigned one to each entry of the
// roster. That bounds every machine's load without anyone knowing the demand. The variants of a machine that
// cannot be used go to the others by rendezvous hashing, and no other variant moves.
#pragma once

#include <absl/functional/function_ref.h>

#include <vector>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::render {

/// A machine appears once for each share of the work that it takes.
using roster = std::vector<node_id>;

/// At least one machine of the roster must be usable.
node_id owner_of(combination variant, const model::catalogue& choices, const roster& machines,
                 absl::FunctionRef<bool(node_id)> usable);

}  // namespace touchline::render
