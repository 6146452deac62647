#include "admin/status.h"
#include "edge/delivery/delivery_core.h"
#include "edge/routes/match_lookup.h"
#include "edge/routes/router.h"
#include "end_to_end/simulated_nodes.h"
#include "feed/subscriber/feed_subscriber.h"
#include "render/metadata_compositor.h"
#include "sessions/edge_sessions.h"

namespace touchline::testing {
namespace {

constexpr std::uint32_t capacity = 1000;

class whole_edge final : public simulated_node, edge::viewer_link {
 public:
  whole_edge(fake_world& world, const cluster::node_context& context, disk_media& disk)
      : host_(world[context.settings.self]),
        feed_(host_, host_, context.view, context.time, world.random()),
        store_(sessions::make_edge_sessions({host_, host_, context.view, context.time, world.random()}, feed_,
                                            std::make_unique<fake_disk>(world, context.settings.self, disk))),
        signer_(context.settings.secrets.session_keys),
        status_(host_, feed_, context.view, context.settings.secrets,
                [this] { return admin::edge_figures{.current = feed_.current(), .healthy = healthy()}; }),
        core_({.clock = host_,
               .peers = host_,
               .view = context.view,
               .gossip = feed_,
               .feed = feed_,
               .outage = feed_,
               .sessions = *store_,
               .time = context.time,
               .signer = signer_,
               .link = *this,
               .compositor = compositor_,
               .run = std::bind_front(&whole_edge::composite, this),
               .placement = {.capacity = capacity, .seed = world.random()},
               .on_wait = [this](millis wait_ms) { status_.record_wait(wait_ms); }}),
        playlists_(edge_),
        joins_(edge_, context.settings.sign_in.max_sessions, &playlists_.timelines()),
        sessions_(edge_),
        sign_in_(context),
        operations_(context.settings.secrets, sign_in_, store_->impressions(), facts()),
        territories_(edge_, context.settings.geo),
        router_(
            edge_, sign_in_,
            {core_.segments(), core_.standbys(), playlists_, joins_, sessions_, operations_, territories_}) {
    feed_.watch([this](const feed::match& match) { playlists_.match_changed(match); });
  }

  void handle(const http::request& request, const http::response_handle& reply) override {
    router_.handle(request, reply);
  }
  [[nodiscard]] bool healthy() const override { return feed_.current() && store_->ready(); }

 private:
  void defer_reading(millis /*for_ms*/, http::deferred /*which*/) override {}
  void limit_backlog(int /*connections*/, millis /*for_ms*/) override {}
  [[nodiscard]] bool writers_busy() const override { return false; }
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

  admin::node_facts facts() {
    return {.time = edge_.time,
            .view = edge_.view,
            .with_match =
                [this](std::string_view name, freshness needed, http::response_handle reply,
                       std::function<void(const model::match_info&)> found) {
                  edge::with_match(
                      host_, feed_, name, needed, reply,
                      [found = std::move(found)](const feed::match& match) { found(match.info); });
                },
            .matches_age_ms = [this] { return host_.now_ms() - feed_.confirmed_ms().value_or(0); }};
  }

  fake_world::node& host_;
  congestion::send_window window_{host_};
  feed::feed_subscriber feed_;
  std::unique_ptr<sessions::edge_sessions> store_;
  auth::credentials signer_;
  admin::edge_status status_;
  render::metadata_compositor compositor_;
  edge::delivery_core core_;
  const edge::edge_context& edge_ = core_.context();
  edge::playlist_handler playlists_;
  edge::join_handler joins_;
  edge::session_routes sessions_;
  auth::sign_in sign_in_;
  admin::routes operations_;
  edge::territory_gate territories_;
  edge::router router_;
};

}  // namespace

std::unique_ptr<simulated_node> start_edge(fake_world& world, const cluster::node_context& context,
                                           disk_media& disk) {
  return std::make_unique<whole_edge>(world, context, disk);
}

}  // namespace touchline::testing
