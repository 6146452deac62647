// When goals were met. A seal's odds were set for the audience of its time, so a session that joins once a
// goal has been met, and goes back, gets none of the turns that were planned for it.
#pragma once

#include <span>

#include "model/types.h"
#include "packages/steering.pb.h"

namespace touchline::packages {

/// The `joined` of a session that watches a replay, whose caps count from the start. It is one less for each
/// goal that had been met since the match's end.
constexpr segment_number after_the_end = ~segment_number{0};
constexpr segment_number least_after_the_end = after_the_end - 0xffff;
segment_number joined_replay(const model::catalogue& choices);

/// Once the match has ended. `counted` is its totals. True if the catalogue has changed.
bool note_goals_met_in_replay(model::catalogue& choices, std::span<const std::uint64_t> counted);

/// After the package has been steered for that segment. True if the catalogue has changed.
bool note_met_goals(model::catalogue& choices, const steered_rotation& state, const model::package& terms,
                    segment_number number);

/// The segment at which the goal had been met, if it stood so when the session joined. Otherwise 0.
segment_number met_before_join(const model::catalogue& choices, std::uint32_t package, std::uint32_t sponsor,
                               const session_claims& session);

}  // namespace touchline::packages
