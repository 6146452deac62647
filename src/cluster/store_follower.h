// How an edge learns which store it is in. Every node names its store as it opens a mesh connection.
// An edge without one takes any peer's word. An edge that has one leaves it only for a store that most
// origins name, so neither a cut-off peer nor one origin with the wrong etcd can move it.
#pragma once

#include <functional>
#include <map>

#include "cluster/data_owner.h"
#include "cluster/map_view.h"

namespace touchline::cluster {

using store_change = std::function<void(store_id)>;
/// What each peer last named.
using peer_stores = std::map<node_id, store_id>;

class store_follower {
 public:
  store_follower(const map_view& view, store_id own, store_change on_change)
      : view_(view), own_(own), on_change_(std::move(on_change)) {}

  void heard(node_id peer, store_id theirs);

 private:
  const map_view& view_;
  store_id own_;
  store_change on_change_;
  peer_stores named_by_origin_;
};

}  // namespace touchline::cluster
