// A segment that comes in parts is sealed at its first, as if that were all of it, and is extended when it
// closes. That is only ever a short cut. It is taken by the live encoder or its twin, if all its tracks are
// in one stream and none of its segments is waiting. Any other segment is staged once it is whole.
#pragma once

#include "origin/encoder/state.h"

namespace touchline::origin::encoder {

/// Whether a seal's tracks all come from one segment, and so can share its parts.
bool is_one_stream(encoder_state& state);

/// Whether these staged first parts, in a settled state, may open a segment if they are due. `open` has the
/// parts of the segment that is open now, if any is. A twin's are dated by the first that viewers lack.
bool may_open(encoder_state& state, std::uint64_t staged_id, const std::vector<model::part>& open,
              millis newest_part_ms);

/// `closed` has all the parts of the open run's segment. Gives the tracks for its seal.
std::vector<model::track> close_open_segment(encoder_state& state, const staged_segment& closed,
                                             const std::vector<model::part>& parts, millis now_ms);

}  // namespace touchline::origin::encoder
