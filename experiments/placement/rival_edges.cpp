// Linked ahead of the product's make_placement_service, this gives a whole `touchline` whose edges use a
// losing design.
#include <cstdlib>

#include "rivals.h"

namespace touchline::placement {

std::unique_ptr<placement_service> make_placement_service(util::scheduler& clock, rpc::transport& peers,
                                                          cluster::map_view& map, cluster::gossip& notes,
                                                          cluster::peer_health& health, viewer_host& machine,
                                                          options chosen) {
  const char* name = secure_getenv("PLACEMENT_DESIGN");
  return experiments::make_rival(experiments::designs().at(name != nullptr ? name : "ring"), clock, peers,
                                 map, notes, health, machine, chosen);
}

}  // namespace touchline::placement
