// Finds the cluster's store in etcd, and founds one if there is none. Under the settings' prefix:
//
//   CLUSTER/store   the store's id. It is written once, and every transaction is conditional on it.
//   CLUSTER/...     the store's keys, so that clusters can share an etcd and a prefix
//   owner           the cluster that has claimed the unnamed store, whose keys lie directly under the prefix
//   enrolling       see enrolment_turn.h
//
// An origin whose data folder names a store founds no other, since its settings may name the wrong etcd. The
// exception is the cluster's own etcd when it is new. Every founding there must pass a founding_guard.
#pragma once

#include <string>

#include "cluster/revocation_pages.h"
#include "cluster/store_follower.h"
#include "origin/etcd/etcd.h"
#include "origin/etcd/founding_guard.h"
#include "util/scheduler.h"

namespace touchline::origin {

constexpr const char* map_key = "map/v1";
/// It exists if the store was founded with no word from the operator, since the cluster seemed to be new.
constexpr const char* first_store_key = "first-store";

inline std::string page_key(cluster::page_id id) {
  return "revocations/" + cluster::page_name(id);
}

/// Both are relative to the settings' prefix.
std::string store_id_key(const cluster::data_owner& owner);
std::string store_prefix(const cluster::data_owner& owner);

class store_locator {
 public:
  /// `root` is etcd at the settings' prefix, and must not answer once this has gone. `on_change` runs if it
  /// holds another store than the owner's. `guard` is null unless the etcd is the cluster's own.
  store_locator(util::scheduler& clock, etcd& root, cluster::data_owner owner, founding_guard* guard,
                cluster::store_change on_change);

  /// Starts to look, unless it is looking already.
  void locate();
  /// Why this origin will not use etcd. Empty if it will, or cannot tell yet.
  [[nodiscard]] const std::string& problem() const { return problem_; }

 private:
  void run(transaction work);
  void on_answer(const outcome& result);
  void found_store();

  etcd& root_;
  cluster::data_owner owner_;
  founding_guard* guard_;
  cluster::store_change on_change_;
  bool looking_ = false;
  std::string problem_;
  rpc::retry_loop retry_;
};

}  // namespace touchline::origin
