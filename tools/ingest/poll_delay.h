// How long a segment of a live playlist may have been on offer before it was asked for. That is at most the
// wait from one poll to the next, which shows as a pause between pictures. So does a stall of the source, but
// only polls recur: a wait counts until the longest period of polling has passed.
#pragma once

#include <map>

#include "util/types.h"

namespace touchline::ingest {

class poll_delay {
 public:
  /// For each video packet, with the monotonic times at which the one before and this one were read.
  void observe(millis before_ms, millis arrived_ms);

  /// The longest that is expected, until a wait has been seen.
  [[nodiscard]] millis bound_ms() const;

 private:
  std::map<millis, millis> waits_ms_;  // by when each ended
};

}  // namespace touchline::ingest
