// Adds up the totals at an origin: the best row of each shard, whichever replica made it.
// Rows are never added by site or by machine, since a shard that changed reporter would count twice.
#pragma once

#include <vector>

#include "model/types.h"
#include "sessions/totals/monotonic_totals.h"

namespace touchline::sessions {

class totals_aggregator {
 public:
  /// Times are Unix times.
  void take(const wire::report& report, millis now_ms);
  /// Adds up afresh. A total has no time, and is not shown, until every shard has been heard of.
  wire::bulletin publish(std::size_t shards_in_map, millis now_ms);

  [[nodiscard]] const monotonic_totals& totals() const { return totals_; }

 private:
  struct match_state {
    millis changed_ms = 0;
    std::optional<std::uint64_t> digest;  // of its sum, unless a row has changed since that was made
  };

  void expect(std::size_t shard_count);
  wire::statement add_up(millis now_ms);

  std::vector<monotonic_totals> shards_;
  std::map<match_id, match_state> matches_;
  std::uint64_t statements_made_ = 0;
  monotonic_totals totals_;
};

}  // namespace touchline::sessions
