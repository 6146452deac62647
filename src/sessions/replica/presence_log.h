// When a session last asked for a segment, as a replica can tell from the last few seconds of lease rounds.
// It is asked only when a member is over the limit, so rounds are kept as they came and searched on demand.
// It lives in memory, since nothing that is confirmed rests on it.
#pragma once

#include <deque>
#include <optional>
#include <string>
#include <string_view>

#include "model/types.h"
#include "sessions/model/idle_time.h"
#include "sessions/model/record.h"
#include "sessions/sessions.pb.h"
#include "util/scheduler.h"

namespace touchline::sessions {

/// To the answer to a query about presence.
void add_presence(const last_fetch& fetch, wire::answer& answer);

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
    std::string idle;  // a byte for each record
  };

  void answer_query(shard_id shard, const wire::batch& query, wire::answer& answer) const;

  const util::scheduler& clock_;
  std::deque<entry> rounds_;      // oldest first
  std::deque<entry> departures_;  // likewise
};

}  // namespace touchline::sessions
