// When goals were met. A seal's odds were set for the audience of its time, so a session that joins once a
// goal has been met, and goes back, gets none of the turns that were planned for it.
#pragma once

#include "model/types.h"
#include "packages/steering.pb.h"

namespace touchline::packages {

/// After the package has been steered for that segment. True if the catalogue has changed.
bool note_met_goals(model::catalogue& choices, const steered_rotation& state, const model::package& terms,
                    segment_number number);

/// The segment at which the goal had been met, if it stood so when the session joined. Otherwise 0.
segment_number met_before_join(const model::catalogue& choices, std::uint32_t package, std::uint32_t sponsor,
                               const session_claims& session);

}  // namespace touchline::packages
