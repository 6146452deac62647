// How long a segment of a live playlist may have been on offer before it was asked for. That is at most the
// period from one poll to the next: a download, and then a wait, which shows as a pause between pictures. So
// does a stall of the source, but only polls recur: a period counts until the longest period of polling has
// passed.
#pragma once

#include <map>
#include <optional>

#include "util/types.h"

namespace touchline::ingest {

class poll_delay {
 public:
  /// For each video packet, with the monotonic times at which the one before and this one were read.
  void observe(millis before_ms, millis arrived_ms);

  /// The longest that is expected, until a wait has been seen.
  [[nodiscard]] millis bound_ms() const;

 private:
  struct poll {
    millis wait_ms = 0;
    millis period_ms = 0;
  };

  [[nodiscard]] millis download_began_ms(millis wait_ms) const;

  std::optional<millis> opened_ms_;
  std::map<millis, poll> polls_;  // by when each wait ended
};

}  // namespace touchline::ingest
