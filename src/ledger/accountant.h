// Adds up the totals at an origin: the best row of each shard, whichever keeper made it.
// Rows are never added by site or by machine, since a shard that changed reporter would count twice.
#pragma once

#include <vector>

#include "ledger/best_rows.h"

namespace touchline::ledger {

class accountant {
 public:
  /// Times are Unix times.
  void take(const wire::report& report, millis now_ms);
  /// Adds up afresh, if every shard has been heard of.
  wire::bulletin publish(std::size_t shards_in_map, millis now_ms);

  [[nodiscard]] const best_rows& totals() const { return totals_; }

 private:
  void expect(std::size_t shard_count);
  [[nodiscard]] wire::statement add_up() const;

  std::vector<best_rows> shards_;
  best_rows totals_;
};

}  // namespace touchline::ledger
