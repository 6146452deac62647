// The turn that a session was last found to be in, while it has a package. With a cap, finding it means going
// over every turn since the join, so that is done once a turn and not for each request.
#pragma once

#include "model/types.h"

namespace touchline::packages {

struct last_turn {
  /// A guess from an earlier seal has another, if a stage has begun or been planned anew since.
  struct name {
    segment_number first_segment = 0;
    segment_number stage_from = 0;
    segment_number history_from = 0;  // where the rotation's oldest stage began
    std::uint32_t segment_ms = 0;
    bool before_join = false;  // caps begin to count there, in the middle of a turn
    bool operator==(const name&) const = default;
  };

  name turn;
  std::uint16_t package = no_sponsor;
  country_code country;
  std::uint16_t sponsor = no_sponsor;
};

}  // namespace touchline::packages
