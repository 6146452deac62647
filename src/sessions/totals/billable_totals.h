// What counts toward a match's goals: its totals, and its deliveries too if it bills those.
// Reading deliveries asks every shard, so that is done only while somebody wants them, and only every 5 s.
#pragma once

#include <map>

#include "model/match.pb.h"
#include "sessions/session_store.h"
#include "util/scheduler.h"

namespace touchline::sessions {

class billable_totals {
 public:
  billable_totals(const util::scheduler& clock, accounts& impressions)
      : clock_(clock), impressions_(impressions) {}

  /// Nothing while they are not known.
  std::optional<totals> of(const model::match_info& match);

 private:
  struct reading {
    std::optional<totals> counted;
    millis next_ms = 0;
  };

  const util::scheduler& clock_;
  accounts& impressions_;
  std::map<match_id, std::shared_ptr<reading>> readings_;
};

}  // namespace touchline::sessions
