// Plans a package's turns, as each segment is sealed.
//
// Invariant: a sealed segment's stage never changes. A new stage begins with the segment after the one being
// sealed, so edges can composite ahead for viewers who are waiting. Only a segment that would pass a cap is
// planned anew.
#pragma once

#include <span>
#include <string>
#include <vector>

#include "model/types.h"
#include "packages/delivery_so_far.h"
#include "packages/steering.pb.h"

namespace touchline::packages {

struct sealing_segment {
  segment_number number = 0;
  millis segment_ms = segment_period_ms;  // the usual length
  millis played_ms = 0;                   // of the match, before it
  millis now_ms = 0;                      // cluster time
  std::vector<std::string> news;          // the types of the events that it is the first to show
  delivery_so_far delivery;
  /// Its own length. While it is open, that of the longest lately.
  millis own_ms = segment_ms;
  std::vector<std::uint32_t> withdrawn;  // sponsors
};

/// The longest of those that are close to their median. `lengths` are in order.
millis usual_ms(std::span<const millis> lengths);

/// `terms` is the package as the operator has set it.
void steer(steered_rotation& state, const model::package& terms, const sealing_segment& segment);

}  // namespace touchline::packages
