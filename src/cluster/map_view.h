// The newest cluster map that this node has seen, and who wants to hear when it changes.
#pragma once

#include <functional>
#include <vector>

#include "cluster/map.pb.h"
#include "util/types.h"

namespace touchline::cluster {

class map_view {
 public:
  map_view(node_id self, cluster_map first);

  [[nodiscard]] node_id self() const { return self_; }
  [[nodiscard]] const cluster_map& map() const { return map_; }
  [[nodiscard]] bool knows(node_id id) const { return id < static_cast<node_id>(map_.nodes_size()); }
  /// The node must be known.
  [[nodiscard]] const node_entry& node(node_id id) const { return map_.nodes(static_cast<int>(id)); }
  [[nodiscard]] site_id own_site() const { return node(self_).site(); }
  /// An operator has taken this node out of service.
  [[nodiscard]] bool leaving() const {
    return node(self_).state() == draining || node(self_).state() == removed;
  }
  /// These leave out removed nodes only, and are in order of id.
  [[nodiscard]] const std::vector<node_id>& machines_of(site_id site) const { return machines_.at(site); }
  [[nodiscard]] const std::vector<node_id>& origins() const { return origins_; }

  /// Takes the map if its epoch is higher, and tells the watchers.
  bool adopt(cluster_map newer);
  /// From an edge's start until it has caught up with another node, its map may be of any age.
  [[nodiscard]] bool unconfirmed() const { return unconfirmed_; }
  void set_unconfirmed(bool unconfirmed) { unconfirmed_ = unconfirmed; }
  void watch(std::function<void()> on_change) { watchers_.push_back(std::move(on_change)); }

 private:
  void index();

  node_id self_;
  cluster_map map_;
  bool unconfirmed_ = false;
  std::vector<std::vector<node_id>> machines_;
  std::vector<node_id> origins_;
  std::vector<std::function<void()>> watchers_;
};

/// It has fallen silent, whether or not it is being drained, or it has been removed.
inline bool is_absent(const node_entry& node) {
  return node.state() == dead || node.state() == removed || node.silent();
}

double round_trip_ms(const cluster_map& map, site_id a, site_id b);
/// Every other site, nearest first.
std::vector<site_id> sites_near(const cluster_map& map, site_id from);

}  // namespace touchline::cluster
