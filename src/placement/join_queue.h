// Joins wait here until the loop has nothing else to do. A new viewer soon brings a connection, requests and
// work for the replicas, all of which go first, so joins are admitted only as fast as those are being served.
#pragma once

#include <deque>
#include <functional>

#include "util/scheduler.h"

namespace touchline::placement {

class join_queue {
 public:
  /// Its argument is false if the join has waited too long, and is to be refused.
  using join = std::function<void(bool in_time)>;

  explicit join_queue(util::scheduler& clock) : clock_(clock), turn_(clock, util::priority::upkeep) {}

  void add(join next);

 private:
  struct waiting {
    millis since_ms = 0;  // on the clock that leaves out stalls
    join run;
  };

  void run_some();

  util::scheduler& clock_;
  std::deque<waiting> waiting_;
  util::timer turn_;
};

}  // namespace touchline::placement
