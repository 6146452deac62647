// Keeps out of a store the origins of any other store, and those whose release is below the floor
// (cluster/features.h). The mesh refuses such an origin, but it can still reach etcd.
//
// Every transaction is conditional on the key that names the store. Its value is the store's id, and then the
// floor. Releases up to 0.6.0 require the id alone.
#pragma once

#include "cluster/data_owner.h"
#include "cluster/features.h"
#include "origin/etcd/etcd.h"

namespace touchline::origin {

/// Holds if the store is that owner's, and its floor is no higher than `release`.
required_value store_guard(const cluster::data_owner& owner,
                           cluster::feature_set release = cluster::release_features);

class store_fence {
 public:
  /// `root` is as for a store_locator.
  store_fence(util::scheduler& clock, etcd& root, cluster::data_owner owner);

  void follow(const cluster::cluster_map& map);
  /// etcd has said that no origin of release 0.6.0 or earlier can use the store any more.
  [[nodiscard]] bool is_up() const { return is_up_; }

 private:
  void raise();

  etcd& root_;
  cluster::data_owner owner_;
  cluster::feature_set floor_ = 0;
  bool is_up_ = false;
  rpc::retry_loop retry_;
};

}  // namespace touchline::origin
