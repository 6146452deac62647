// The parts of delivery that an edge has once, on its control loop. Each viewer loop has a delivery_core,
// which talks to these by posts alone. It has no sockets, threads or clock of its own, so the simulator runs
// it whole.
#pragma once

#include "cluster/cluster_clock.h"
#include "cluster/gossip.h"
#include "cluster/map_view.h"
#include "cluster/slow_machines.h"
#include "edge/delivery/unsent_old_video.h"
#include "edge/health/health_source.h"
#include "edge/load/machine_load.h"
#include "feed/follower.h"
#include "feed/relay/outage_monitor.h"
#include "http/http_server.h"
#include "placement/placement_service.h"
#include "render/painter_check.h"
#include "render/render_cache.h"
#include "rpc/transport.h"
#include "util/mailbox.h"

namespace touchline::edge {

/// All of these belong to the control loop.
struct control_context {
  util::scheduler& clock;
  util::mailbox& inbox;
  rpc::transport& peers;
  cluster::map_view& view;
  cluster::gossip& gossip;
  feed::follower& feed;
  feed::outage_monitor& outage;
  const cluster::cluster_clock& time;
  render::compositor& compositor;
  render::executor run;
  std::uint32_t threads = 1;  // that composite
  std::uint32_t loops = 1;    // of viewers
  placement::options placement;
  std::function<bool()> takes_viewers = [] { return true; };
  const render::painter_check* painter = nullptr;
  cluster::keepalive_cargo* cargo = nullptr;
  /// Since it was last called. See cluster/slow_machines.h.
  std::function<double()> slowdown = [] { return 1.0; };
};

class control_core {
 public:
  explicit control_core(control_context context);

  [[nodiscard]] const control_context& context() const { return context_; }
  health_source& health() { return health_; }
  [[nodiscard]] const render::render_cache& cache() const { return cache_; }
  [[nodiscard]] const cluster::slow_machines& slow() const { return slow_; }
  machine_load& load() { return load_; }
  [[nodiscard]] const machine_load& load() const { return load_; }
  /// Any loop may use this one.
  unsent_old_video& old_video() { return old_video_; }

 private:
  control_context context_;
  unsent_old_video old_video_{http::http_server_options().max_buffered_bytes / 4 * 3};
  health_source health_{context_.clock,  context_.inbox,  context_.peers, context_.view,
                        context_.gossip, context_.outage, context_.cargo};
  cluster::slow_machines slow_{context_.clock, context_.view, context_.gossip, health_.peers(), [this] {
                                 return cluster::slow_machines::figures{context_.slowdown(), load_.delay_ms(),
                                                                        load_.viewer_count()};
                               }};
  render::render_cache cache_{{context_.clock, context_.inbox, context_.peers, context_.view, context_.gossip,
                               health_.peers(), context_.feed, context_.compositor, context_.run,
                               context_.threads, context_.placement.cores,
                               std::bind_front(&cluster::slow_machines::is_slow, &slow_)}};
  machine_load load_{{context_.clock, context_.inbox, context_.peers, context_.view, context_.gossip,
                      health_.peers(), context_.outage, context_.placement, context_.loops,
                      context_.takes_viewers, context_.painter, &cache_}};
};

}  // namespace touchline::edge
