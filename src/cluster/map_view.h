// The newest cluster map that this node has seen, and who wants to hear when it changes.
//
// A map is adopted only with every page of revocations that it names. So whatever shows that a node has the
// newest map also shows that it knows of every revoked member.
#pragma once

#include <algorithm>
#include <functional>
#include <optional>
#include <utility>
#include <vector>

#include "cluster/map.pb.h"
#include "cluster/revocation_pages.h"
#include "util/types.h"

namespace touchline::cluster {

/// Pages that another node holds.
struct page_offer {
  node_id by = 0;
  std::vector<page_id> pages;
};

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
  /// In order of id. These leave out removed nodes, and other origins that are `unstarted`.
  [[nodiscard]] const std::vector<node_id>& machines_of(site_id site) const { return machines_.at(site); }
  [[nodiscard]] const std::vector<node_id>& origins() const { return origins_; }
  /// The same without the standby (regions.h). A majority of these confirms a write.
  [[nodiscard]] const std::vector<node_id>& voters() const { return voters_; }

  /// Takes the map if its epoch is higher, and tells the watchers. If it names pages that this node lacks, it
  /// waits here for them, and the result is false.
  bool adopt(cluster_map newer);
  /// That of the map which waits for pages, or else that of the map.
  [[nodiscard]] std::uint64_t newest_epoch() const {
    return std::max((waiting_ ? *waiting_ : map_).epoch(), heard_epoch_);
  }
  /// For a copy of a view, which is not sent the map that waits.
  void hear_of_epoch(std::uint64_t epoch) { heard_epoch_ = epoch; }

  [[nodiscard]] const revocation_pages& pages() const { return pages_; }
  void add_page(shared_bytes bytes);
  /// Those that a newer map is waiting for.
  [[nodiscard]] std::vector<page_id> awaited_pages() const;
  /// For pages that no map names. Only the last offer is kept, since a node repeats its own.
  void note_offer(page_offer offer) { offer_ = std::move(offer); }
  std::optional<page_offer> take_offer() { return std::exchange(offer_, std::nullopt); }

  /// From an edge's start until it has caught up with another node, its map may be of any age.
  [[nodiscard]] bool unconfirmed() const { return unconfirmed_; }
  void set_unconfirmed(bool unconfirmed) { unconfirmed_ = unconfirmed; }
  void watch(std::function<void()> on_change) { watchers_.push_back(std::move(on_change)); }

 private:
  void index();

  node_id self_;
  cluster_map map_;
  std::optional<cluster_map> waiting_;  // newer than `map_`
  std::uint64_t heard_epoch_ = 0;
  revocation_pages pages_;
  std::optional<page_offer> offer_;
  bool unconfirmed_ = false;
  std::vector<std::vector<node_id>> machines_;
  std::vector<node_id> origins_;
  std::vector<node_id> voters_;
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
