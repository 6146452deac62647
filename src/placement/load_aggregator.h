// An origin's part in placement: it collects one load report a site and announces them all to every edge,
// so that no edge has to talk to every site. The result is only ever a hint.
#pragma once

#include <map>

#include "cluster/gossip.h"
#include "cluster/map_view.h"
#include "placement/load.h"
#include "util/scheduler.h"

namespace touchline::placement {

class load_aggregator {
 public:
  /// Starts at once. The arguments must outlive it.
  load_aggregator(util::scheduler& clock, const cluster::map_view& map, cluster::broadcaster& board);

 private:
  struct report {
    load message;
    millis heard_ms = 0;
  };

  void announce();

  util::scheduler& clock_;
  const cluster::map_view& map_;
  cluster::broadcaster& board_;
  std::map<site_id, report> reports_;
  util::timer announcer_;
};

}  // namespace touchline::placement
