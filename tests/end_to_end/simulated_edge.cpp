#include "edge/monitoring/loop_monitor.h"
#include "edge/routes/match_lookup.h"
#include "edge/viewer_loop.h"
#include "end_to_end/simulated_nodes.h"
#include "feed/subscriber/feed_subscriber.h"
#include "render/metadata_compositor.h"
#include "support/fake_mailbox.h"

namespace touchline::testing {
namespace {

constexpr std::uint32_t capacity = 1000;

/// Each loop has a mailbox, which takes no time if they all share the control loop's thread.
struct loop_host {
  loop_host(fake_world& world, node_id id, bool alone)
      : clock(world[id]), inbox(world, clock, alone ? 0 : 2) {}

  fake_world::node& clock;
  fake_mailbox inbox;
};

class whole_loop final : edge::viewer_link {
 public:
  whole_loop(const edge::control_parts& control, loop_index place, loop_host& host)
      : window_(host.clock),
        mirror_(host.clock, host.inbox, control.mirrors),
        viewers_(control, place, host.clock, host.inbox, mirror_, *this) {}

  edge::viewer_loop& viewers() { return viewers_; }

 private:
  void defer_reading(millis /*for_ms*/, http::deferred /*which*/) override {}
  void limit_backlog(int /*connections*/, millis /*for_ms*/) override {}
  void let_in(double /*share*/) override {}
  [[nodiscard]] std::uint64_t callers_ignored() const override { return 0; }
  congestion::send_window& window() override { return window_; }
  [[nodiscard]] millis accept_wait_ms() const override { return 0; }
  [[nodiscard]] edge::link_rates rates() const override { return {}; }
  [[nodiscard]] io::class_times times_by_class() const override { return {}; }
  [[nodiscard]] double processor_ms() const override { return 0; }
  [[nodiscard]] std::uint64_t connections_accepted() const override { return 0; }

  congestion::send_window window_;
  edge::mirror mirror_;
  edge::viewer_loop viewers_;
};

class whole_edge final : public simulated_node {
 public:
  whole_edge(fake_world& world, const cluster::node_context& context, disk_media& disk,
             const std::vector<node_id>& loops)
      : own_(world, context.settings.self, loops.size() == 1),
        operators_(host_, inbox_,
                   [this](const auto& request, const auto& reply) { routes_.handle(request, reply); }),
        feed_(host_, host_, context.view, context.time, world.random()),
        store_(sessions::make_edge_sessions({host_, host_, context.view, context.time, world.random()},
                                            inbox_, feed_,
                                            std::make_unique<fake_disk>(world, context.settings.self, disk))),
        status_(
            host_, feed_, context.view, context.settings.secrets, [this] { return figures(); },
            std::bind_front(&edge::loop_monitor::refresh, &monitor_)),
        mirrors_(host_, inbox_, feed_, context.view, context.time, context.settings.secrets),
        control_({.clock = host_,
                  .inbox = inbox_,
                  .peers = host_,
                  .view = context.view,
                  .gossip = feed_,
                  .feed = feed_,
                  .outage = feed_,
                  .time = context.time,
                  .compositor = compositor_,
                  .run = std::bind_front(&whole_edge::composite, this),
                  .loops = static_cast<std::uint32_t>(loops.size()),
                  .placement = {.capacity = capacity, .seed = world.random()},
                  .cargo = store_->cargo()}),
        sign_in_(context),
        routes_(context.settings.secrets, sign_in_, store_->impressions(),
                {.time = context.time,
                 .view = context.view,
                 .with_match = edge::match_finder_for(host_, feed_),
                 .matches_age_ms = [this] { return host_.now_ms() - feed_.confirmed_ms().value_or(0); }}) {
    const edge::control_parts parts{context.settings, control_, mirrors_,
                                    *store_,          nullptr,  operators_.address()};
    for (std::uint32_t index = 0; index < loops.size(); ++index) {
      loop_host& host = loops.size() == 1 ? own_ : hosts_.emplace_back(world, loops[index], false);
      monitor_.add(
          loops_.emplace_back(parts, loop_index{index, control_.context().loops}, host).viewers().address());
    }
  }

  void handle(std::size_t loop, const http::request& request, const http::response_handle& reply) override {
    loops_.at(loop).viewers().handle(request, reply);
  }
  [[nodiscard]] bool healthy() const override {
    return feed_.current() && store_->ready() && !monitor_.has_stuck_loop();
  }

 private:
  [[nodiscard]] admin::edge_figures figures() const {
    admin::edge_figures all = monitor_.figures();
    all.current = feed_.current();
    all.healthy = healthy();
    return all;
  }

  void composite(const std::function<void()>& work, std::function<void(double)> done) {
    work();
    host_.after(1, [done = std::move(done)] { done(0.01); });
  }

  loop_host own_;
  std::deque<loop_host> hosts_;
  fake_world::node& host_ = own_.clock;
  fake_mailbox& inbox_ = own_.inbox;
  http::posted_handler operators_;
  feed::feed_subscriber feed_;
  std::unique_ptr<sessions::edge_sessions> store_;
  edge::loop_monitor monitor_{host_, inbox_};
  admin::edge_status status_;
  edge::mirror_source mirrors_;
  render::metadata_compositor compositor_;
  edge::control_core control_;
  auth::sign_in sign_in_;
  admin::routes routes_;
  std::deque<whole_loop> loops_;
};

}  // namespace

std::unique_ptr<simulated_node> start_edge(fake_world& world, const cluster::node_context& context,
                                           disk_media& disk, const std::vector<node_id>& loops) {
  return std::make_unique<whole_edge>(world, context, disk, loops);
}

}  // namespace touchline::testing
