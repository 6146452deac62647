// Plans a package's turns, as each segment is sealed.
//
// Invariant: once a rotation has covered a segment, that segment's stage never changes. A new stage begins
// with the segment after the one being sealed, so edges can composite ahead for viewers who are waiting.
#pragma once

#include <string>
#include <vector>

#include "model/types.h"
#include "packages/delivery_so_far.h"
#include "packages/steering.pb.h"

namespace touchline::packages {

struct sealing_segment {
  segment_number number = 0;
  millis segment_ms = segment_period_ms;  // of those to come
  millis played_ms = 0;                   // of the match, before it
  millis now_ms = 0;                      // cluster time
  std::vector<std::string> news;          // the types of the events that it is the first to show
  delivery_so_far delivery;
};

/// `terms` is the package as the operator has set it, less any sponsor that is withdrawn.
void steer(steered_rotation& state, const model::package& terms, const sealing_segment& segment);

}  // namespace touchline::packages
