// All of an edge that stands between the feed and the viewers: their slots, placement, the cache and the
// segment handler. It has no sockets, threads or clock of its own, so the simulator runs it whole.
#pragma once

#include "edge/cdn/cdn_overflow.h"
#include "edge/control_core.h"
#include "edge/delivery/segment_handler.h"
#include "edge/delivery/standby_handler.h"
#include "edge/load/door.h"
#include "edge/load/loop_placement.h"
#include "model/session_loop.h"

namespace touchline::edge {

/// All but `control` belong to the viewer loop.
struct delivery_context {
  /// Only for constructors, which run before any loop does. They keep nothing of it but addresses.
  control_core& control;
  loop_index loop;
  util::scheduler& clock;
  util::mailbox& inbox;
  cluster::map_view& view;
  feed::follower& feed;
  feed::outage_monitor& outage;
  sessions::session_store& sessions;
  const cluster::cluster_clock& time;
  const auth::credentials& signer;
  viewer_link& link;
  /// Hears the wait of every request that was held until its segment came.
  std::function<void(millis)> on_wait = [](millis) {};
  std::vector<std::string> shared_urls;
  std::vector<cluster::cdn_settings> cdns;
  std::function<std::string()> cdn_secret;
};

class delivery_core final {
 public:
  explicit delivery_core(const delivery_context& context);

  /// For the edge's other routes.
  [[nodiscard]] const edge_context& context() const { return edge_; }
  segment_handler& segments() { return segments_; }
  standby_handler& standbys() { return standbys_; }
  [[nodiscard]] const delivery_stats& stats() const { return stats_; }
  [[nodiscard]] const load_controller& load() const { return load_; }
  load_controller& load() { return load_; }

 private:
  health_mirror health_;
  session_urls urls_;
  viewer_table viewers_;
  screen_limit screens_;
  rendition_cap renditions_;
  load_controller load_;
  door door_;
  cdn_overflow cdn_;
  delivery_stats stats_;
  util::condition_waiters feed_waiters_;
  loop_placement placement_;
  edge_context edge_;
  segment_handler segments_;
  standby_handler standbys_{edge_, load_};
};

}  // namespace touchline::edge
