// Whether a viewer got the picture that it chose, worked out from the descriptor and the catalogue alone.
#pragma once

#include <optional>

#include "rehearsal/checker/descriptor_check.h"

namespace touchline::rehearsal {

struct picture_due {
  combination chosen;
  segment_number number = 0;
  /// The clean base may have been late at that edge, which then gives the cards.
  bool may_fall_back = false;
};

/// `shown` is not plain. Counts the answer in `results`.
std::optional<violation> check_picture_choice(const descriptor_verdict& shown, const picture_due& due,
                                              const model::catalogue& choices, counters& results);

}  // namespace touchline::rehearsal
