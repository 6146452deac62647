// Keeps out of a store the origins of any other store, and those of an earlier protocol than its map's
// (cluster/stored_map.h). The mesh refuses such an origin, but it can still reach etcd.
//
// Every transaction is conditional on the key that names the store. Its value is the store's id, and then
// what the protocol requires. Releases up to 0.6.0 wrote the id alone.
#pragma once

#include "cluster/data_owner.h"
#include "cluster/map.pb.h"
#include "origin/etcd/etcd.h"
#include "rpc/protocol.h"

namespace touchline::origin {

/// Holds if the store is that owner's, and of no later protocol.
required_value store_guard(const cluster::data_owner& owner, std::uint64_t protocol = rpc::protocol_number);

class store_fence {
 public:
  /// `root` is as for a store_locator.
  store_fence(util::scheduler& clock, etcd& root, cluster::data_owner owner);

  void follow(const cluster::cluster_map& map);

 private:
  void raise();

  etcd& root_;
  cluster::data_owner owner_;
  bool raising_ = false;
  rpc::retry_loop retry_;
};

}  // namespace touchline::origin
