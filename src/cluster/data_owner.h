// Whom stored data belongs to: a cluster, and one store of that cluster.
//
// - The cluster id is made with the keys, and is the same on every host.
// - A store is all that the cluster has recorded since it was founded in etcd: matches, the map, sessions.
//   Its id is drawn at the founding. Match and shard numbers mean something only within one store.
// - A node's parts are built for one owner, and destroyed before it changes. They never compare ids: the
//   data folder (data_folder.h), the mesh and the etcd client each keep other owners' data away from them.
#pragma once

#include <cstdint>
#include <limits>
#include <string>
#include <string_view>

namespace touchline::cluster {

using store_id = std::uint64_t;

/// A store that was founded before stores had ids. Data that names no owner can belong only to this one.
constexpr store_id unnamed_store = 0;
/// That of a node with an empty data folder, until it has been told.
constexpr store_id no_store = std::numeric_limits<store_id>::max();

struct data_owner {
  std::string cluster_id;
  store_id store = no_store;

  /// Whether the cluster's keys were made before stores had ids, so that it may have an unnamed store.
  [[nodiscard]] bool predates_store_ids() const;
  /// CLUSTER.STORE
  [[nodiscard]] std::string label() const;
};

store_id random_store_id();
/// 16 hex digits.
std::string store_text(store_id store);

/// A key of 32 bytes whose signatures are worthless in any other store. The unnamed store uses `key` itself.
std::string key_for_store(std::string_view key, store_id store);

}  // namespace touchline::cluster
