// An origin's part in placement: it collects one load report a site and announces them all to every edge,
// so that no edge has to talk to every site. The result is only ever a hint.
#pragma once

#include <map>

#include "base/scheduler.h"
#include "cluster/gossip.h"
#include "cluster/map_view.h"
#include "placement/load.h"

namespace touchline::placement {

class origin_loads {
 public:
  /// Starts at once. The arguments must outlive it.
  origin_loads(base::scheduler& clock, const cluster::map_view& map, cluster::bulletin_board& board);

 private:
  struct report {
    load told;
    millis heard_ms = 0;
  };

  void announce();

  base::scheduler& clock_;
  const cluster::map_view& map_;
  cluster::bulletin_board& board_;
  std::map<site_id, report> reports_;
  base::timer announcer_;
};

}  // namespace touchline::placement
