// When a held request must be answered, and whether with a plain segment, at one moment and load.
#pragma once

#include "model/tunables.h"

namespace touchline::edge {

struct answer_deadlines {
  /// What the rules need to know of a request.
  struct waiting {
    millis wait_ends_ms = 0;
    bool segment_exists = false;
    bool awaits_composite = false;
    millis age_ms = 0;    // since its segment reached the site
    bool behind = false;  // its response waits for what is spare
  };

  bool plain_helps = false;      // the processor is short, and plain would save much of it
  millis time_to_answer_ms = 0;  // for every held request whose segment exists
  millis time_to_carry_ms = 0;   // as `time_to_answer_ms`, for the network
  millis queue_ms = 0;           // in the network

  /// A request for a segment that exists is held past its `wait` for as long as the protocol allows, less the
  /// time that it will take to answer everyone. The waits of those who are behind do not end together.
  [[nodiscard]] millis answer_from_ms(const waiting& request) const;
  /// A 204 and the request that follows it cost as much as a plain segment, and serve nobody. But a short
  /// `wait`, such as a new viewer's, can end early in a burst that is on time, and must not cost anyone an
  /// overlay.
  [[nodiscard]] bool needs_plain(const waiting& request) const;
};

}  // namespace touchline::edge
