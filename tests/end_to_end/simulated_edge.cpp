#include "admin/status.h"
#include "end_to_end/simulated_nodes.h"
#include "feed/subscriber/feed_subscriber.h"
#include "render/metadata_compositor.h"
#include "support/edge_routes.h"
#include "support/fake_mailbox.h"

namespace touchline::testing {
namespace {

constexpr std::uint32_t capacity = 1000;

class whole_edge final : public simulated_node, edge::viewer_link {
 public:
  whole_edge(fake_world& world, const cluster::node_context& context, disk_media& disk)
      : host_(world[context.settings.self]),
        inbox_(world, host_, 0),
        feed_(host_, host_, context.view, context.time, world.random()),
        store_(sessions::make_edge_sessions({host_, host_, context.view, context.time, world.random()},
                                            inbox_, feed_,
                                            std::make_unique<fake_disk>(world, context.settings.self, disk))),
        leases_(sessions::make_loop_sessions({host_, inbox_, context.view, context.time, world.random()},
                                             *store_)),
        signer_(context.settings.secrets.session_keys),
        status_(host_, feed_, context.view, context.settings.secrets,
                [this] { return admin::edge_figures{.current = feed_.current(), .healthy = healthy()}; }),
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
                  .placement = {.capacity = capacity, .seed = world.random()},
                  .cargo = store_->cargo()}),
        core_({.control = control_,
               .clock = host_,
               .inbox = inbox_,
               .view = context.view,
               .feed = feed_,
               .outage = feed_,
               .sessions = *leases_,
               .time = context.time,
               .signer = signer_,
               .link = *this}),
        routes_(context, core_, *store_) {}

  void handle(const http::request& request, const http::response_handle& reply) override {
    routes_.handle(request, reply);
  }
  [[nodiscard]] bool healthy() const override { return feed_.current() && store_->ready(); }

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

  void composite(const std::function<void()>& work, std::function<void(double)> done) {
    work();
    host_.after(1, [done = std::move(done)] { done(0.01); });
  }

  fake_world::node& host_;
  fake_mailbox inbox_;
  congestion::send_window window_{host_};
  feed::feed_subscriber feed_;
  std::unique_ptr<sessions::edge_sessions> store_;
  std::unique_ptr<sessions::loop_sessions> leases_;
  auth::credentials signer_;
  admin::edge_status status_;
  render::metadata_compositor compositor_;
  edge::control_core control_;
  edge::delivery_core core_;
  edge_routes routes_;
};

}  // namespace

std::unique_ptr<simulated_node> start_edge(fake_world& world, const cluster::node_context& context,
                                           disk_media& disk) {
  return std::make_unique<whole_edge>(world, context, disk);
}

}  // namespace touchline::testing
