#include "placement/load_hints.h"

namespace touchline::placement {

hint_copy::hint_copy(const load_hints& hints, const cluster::map_view& map)
    : sites(map.map().sites_size()), hears_origins(hints.hears_origins()) {
  for (const node_id peer : map.machines_of(map.own_site())) {
    if (peer != map.self()) {
      site_peers.emplace(peer, hints.of_peer(peer));
    }
  }
  for (site_id site = 0; site < sites.size(); ++site) {
    sites[site] = hints.of_site(site);
  }
}

}  // namespace touchline::placement
