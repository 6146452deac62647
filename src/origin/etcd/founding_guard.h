// Whether an origin may found a store in the cluster's own etcd, which has none. Three replaced origin
// machines look like a first start to themselves, and edges that follow a new store set all their data aside.
// So it takes either the operator's word, or edges that have no store and no node that has one.
#pragma once

#include <filesystem>
#include <optional>
#include <string>
#include <vector>

#include "cluster/store_follower.h"
#include "rpc/transport.h"
#include "util/scheduler.h"

namespace touchline::origin {

class founding_guard {
 public:
  /// `members` are the data folders that etcd's members would have on this machine.
  founding_guard(const util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                 const cluster::peer_stores& named, cluster::store_id own, std::filesystem::path folder,
                 std::vector<std::filesystem::path> members);

  /// Why not, and the mend. Empty if it may. Call it again and again, since it also asks the edges.
  [[nodiscard]] std::string objection();
  /// There is a store, so the operator's word must not lie in wait for a later loss.
  void forget_request() const;
  [[nodiscard]] bool is_requested() const;

 private:
  const util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  const cluster::peer_stores& named_;
  cluster::store_id own_;
  std::filesystem::path folder_;
  std::vector<std::filesystem::path> members_;
  std::optional<millis> first_heard_ms_;
};

}  // namespace touchline::origin
