#include "cluster/map_view.h"

#include <algorithm>
#include <cmath>

namespace touchline::cluster {

map_view::map_view(node_id self, cluster_map first) : self_(self), map_(std::move(first)) {
  index();
}

bool map_view::adopt(cluster_map newer) {
  if (newer.epoch() <= map_.epoch()) {
    return false;
  }
  map_ = std::move(newer);
  index();
  for (const auto& watcher : watchers_) {
    watcher();
  }
  return true;
}

void map_view::index() {
  machines_.assign(map_.sites_size(), {});
  origins_.clear();
  for (node_id id = 0; knows(id); ++id) {
    if (node(id).state() != removed) {
      (node(id).role() == origin ? origins_ : machines_.at(node(id).site())).push_back(id);
    }
  }
}

double round_trip_ms(const cluster_map& map, site_id a, site_id b) {
  const site_entry& from = map.sites(static_cast<int>(a));
  const site_entry& to = map.sites(static_cast<int>(b));
  return std::hypot(from.x() - to.x(), from.y() - to.y());
}

std::vector<site_id> sites_near(const cluster_map& map, site_id from) {
  std::vector<site_id> others;
  for (site_id site = 0; site < static_cast<site_id>(map.sites_size()); ++site) {
    if (site != from) {
      others.push_back(site);
    }
  }
  std::ranges::stable_sort(others, {}, [&](site_id site) { return round_trip_ms(map, from, site); });
  return others;
}

}  // namespace touchline::cluster
