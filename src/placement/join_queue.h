// Joins wait here until the loop has nothing else to do. A new viewer soon brings a connection, requests and
// work for the replicas, all of which go first, so joins are admitted only as fast as those are being served.
// They also wait while too many of those admitted, by any machine's join, have yet to be heard from.
#pragma once

#include <deque>
#include <functional>

#include "placement/placement_service.h"
#include "util/scheduler.h"

namespace touchline::placement {

class join_queue {
 public:
  /// Its argument is false if the join has waited too long, and is to be refused.
  using join = std::function<void(bool in_time)>;

  join_queue(util::scheduler& clock, const viewer_host& machine)
      : clock_(clock), machine_(machine), turn_(clock, util::priority::upkeep) {}

  /// It has waited since then, on the clock that leaves out stalls.
  void add(millis since_ms, join next);

 private:
  struct waiting {
    millis since_ms = 0;
    join run;
  };

  [[nodiscard]] bool first_is_overdue() const;
  void refuse_overdue();
  void run_first();
  void run_some();

  util::scheduler& clock_;
  const viewer_host& machine_;
  std::deque<waiting> waiting_;
  util::timer turn_;
};

}  // namespace touchline::placement
