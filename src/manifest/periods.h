// Where a match's segments stand in DASH's presentation time, which starts at 0 and has no holes.
#pragma once

#include "model/match.pb.h"
#include "util/types.h"

namespace touchline::manifest {

/// By the timestamps that viewers get.
millis media_start_ms(const model::seal& sealed);
millis media_end_ms(const model::seal& sealed);

/// Of that moment, by the timestamps of the period's segments.
millis presentation_ms(const model::period& period, millis media_ms);

/// For the first seal of a match, or the first that this release makes. It has its date.
model::period first_period(const model::seal& sealed);
/// For a seal after a discontinuity. The last segment ended at `media_end_ms`.
model::period period_after(const model::period& last, millis media_end_ms, const model::seal& sealed);

}  // namespace touchline::manifest
