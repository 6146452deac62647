// An origin's access to its own store in etcd, and to no other. A transaction that finds another store there
// does nothing, and counts as unanswered.
#pragma once

#include <string>

#include "cluster/node_context.h"
#include "origin/etcd/etcd_gateway.h"
#include "origin/etcd/leader_monitor.h"
#include "origin/etcd/member_monitor.h"
#include "origin/etcd/space_monitor.h"
#include "origin/etcd/store_fence.h"
#include "origin/etcd/store_loader.h"
#include "origin/etcd/store_locator.h"
#include "origin/etcd/vote_keeper.h"

namespace touchline::origin {

/// An origin writes a key here before any other, and again after each outage (cluster/witness.h).
constexpr const char* starts_folder = "starts/";

http::http_client_options etcd_client_options(const cluster::node_settings& settings);

class etcd_store final : public etcd {
 public:
  /// `on_change` runs if etcd holds another store than the node's.
  etcd_store(const cluster::node_context& node, const cluster::peer_stores& named,
             cluster::store_change on_change);

  void run(const transaction& work, callback done) override;
  /// The same, but even a read follows this origin's start.
  void run_after_start(const transaction& work, callback done);
  void change_member() override { root_.change_member(); }
  void note_video_write(node_id origin) override { leader_.note_video_write(origin); }
  /// Why nothing can be stored although etcd answers, and the mend. Empty if all is well.
  [[nodiscard]] std::string problem() const;
  [[nodiscard]] const std::vector<etcd_member>& members() const { return members_.members(); }
  [[nodiscard]] bool own_member_is_joining() const { return members_.own_member_is_joining(); }

 private:
  void follow_map();
  void start_again_after_silence();
  void send(const transaction& work, callback done);

  const cluster::map_view& view_;
  std::filesystem::path folder_;
  required_value store_id_;
  std::string prefix_;
  std::string start_key_;
  bool start_written_ = false;
  millis answered_ms_ = 0;
  util::scheduler& clock_;
  etcd_gateway root_;
  store_loader loader_;
  founding_guard guard_;
  store_locator locator_;
  store_fence fence_;
  space_monitor space_;
  member_monitor members_;
  leader_monitor leader_;
  vote_keeper votes_;
};

}  // namespace touchline::origin
