// An origin's part in placement: it collects one load report a site and announces them all to every edge,
// so that no edge has to talk to every site. The result is only ever a hint.
#pragma once

#include <map>
#include <string>

#include "base/scheduler.h"
#include "cluster/gossip.h"
#include "cluster/map_view.h"

namespace touchline::placement {

struct site_load {
  std::uint32_t viewers = 0;
  std::uint32_t bound = 0;  // what its serving machines admit between them
  std::uint32_t room = 0;   // free places, which machines over their bound do not offset
  bool operator==(const site_load&) const = default;
};

class origin_loads {
 public:
  /// Starts at once. The arguments must outlive it.
  origin_loads(base::scheduler& clock, const cluster::map_view& map, cluster::bulletin_board& board);

 private:
  struct report {
    site_load load;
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
