// Which sessions hold a place on some edge, as a replica can tell from the last few seconds of lease rounds.
// It is asked only when a member is over the limit, so rounds are kept as they came and searched on demand.
// It lives in memory: it only guides the choice of a session to end.
#pragma once

#include <deque>
#include <string>
#include <string_view>

#include "model/types.h"
#include "sessions/sessions.pb.h"
#include "util/scheduler.h"

namespace touchline::sessions {

class presence_log {
 public:
  explicit presence_log(const util::scheduler& clock) : clock_(clock) {}

  /// Notes a lease round or a departure, answers a query about presence, and ignores any other batch.
  void observe(shard_id shard, const wire::batch& batch, wire::answer& answer);

 private:
  struct entry {
    millis heard_ms = 0;
    shard_id shard = 0;
    std::string records;
  };

  static bool mentions(const std::deque<entry>& log, shard_id shard, std::string_view key);

  const util::scheduler& clock_;
  std::deque<entry> rounds_;      // oldest first
  std::deque<entry> departures_;  // likewise
};

}  // namespace touchline::sessions
