// Linked ahead of the product's make_director, this gives a whole `touchline` whose edges use a losing
// design.
#include <cstdlib>

#include "rivals.h"

namespace touchline::placement {

std::unique_ptr<placement_service> make_director(util::scheduler& clock, rpc::transport& peers,
                                                 cluster::map_view& map, cluster::gossip& notes,
                                                 viewer_host& machine, options chosen) {
  const char* name = secure_getenv("PLACEMENT_DESIGN");
  return experiments::make_rival(experiments::designs().at(name != nullptr ? name : "ring"), clock, peers,
                                 map, notes, machine, chosen);
}

}  // namespace touchline::placement
