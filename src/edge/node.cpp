#include "edge/node.h"
#include "manifest/targets.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sys/resource.h>

#include "admin/status.h"
#include "cluster/witness.h"
#include "edge/balancing.h"
#include "edge/cdn/cdn_probe.h"
#include "edge/cdn/shared_route.h"
#include "edge/delivery/delivery_core.h"
#include "edge/delivery/viewer_census.h"
#include "edge/load/kept_withdrawals.h"
#include "edge/mirror/mirror.h"
#include "edge/monitoring/access_log.h"
#include "edge/routes/backup_routes.h"
#include "edge/routes/match_lookup.h"
#include "edge/routes/router.h"
#include "feed/subscriber/edge_feed.h"
#include "io/network_card.h"
#include "io/processor_time.h"
#include "io/socket.h"
#include "io/stolen_time.h"
#include "model/session_text.h"
#include "render/match_compositor.h"
#include "render/thread_executor.h"
#include "sessions/edge_metrics.h"
#include "sessions/edge_sessions.h"
#include "util/bytes.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

constexpr std::size_t max_body_bytes = std::size_t{64} << 10;
constexpr std::uint64_t files_for_peers_and_disk = 400;

std::uint64_t file_limit() {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  return files.rlim_cur;
}

http::http_server_options server_options(const cluster::node_settings& settings,
                                         const cluster::cluster_clock& time) {
  return {.listen = settings.listen,
          .max_connections = file_limit() - std::min(files_for_peers_and_disk, file_limit() / 2),
          .max_body_bytes = max_body_bytes,
          .write_threads = settings.threads,
          .burst_mbit_s = settings.burst_mbit_s,
          .certificate_file = settings.certificate_file,
          .key_file = settings.key_file,
          .certificate_use = {settings.public_host, settings.ca_file},
          .ticket_secrets = [&settings] { return settings.secrets.session_keys; },
          .proxy_protocol_from = io::parse_networks(settings.geo.proxy_protocol_from),
          .time_ms = [&time] { return time.now_ms(); },
          .http2 = true};
}

link_rates rates_of(const cluster::node_settings& settings) {
  const std::string host =
      io::split_endpoint(settings.roster.nodes(static_cast<int>(settings.self)).peer_address()).host;
  return {.own_mbit_s = settings.link_mbit_s,
          .site_mbit_s = settings.site_link_mbit_s,
          .card_mbit_s = io::card_mbit_s(host).value_or(0) / settings.edges_on_host};
}

/// To store the deliveries, read what they count for, and reach the trackers. Supervisors wait for longer.
constexpr millis last_beacons_ms = 2000;

class node final : viewer_link {
 public:
  explicit node(const cluster::node_context& context)
      : peers_(context.peers),
        rates_(rates_of(context.settings)),
        stolen_time_reader_(context.loop),
        server_(context.loop, server_options(context.settings, context.time),
                [this, &secrets = context.settings.secrets](const http::request& request,
                                                            http::response_handle reply) {
                  access_log_.sample(request, reply);
                  if (refuse_what_keys_decide(request, reply)) {
                    return;
                  }
                  if (shared_route_ && request.path.starts_with(shared_route_prefix)) {
                    shared_route_->get(request, reply);
                  } else if (request.path == "/v1/playback") {
                    serve_playback(request, reply, secrets);
                  } else if (!backups_.handle(request, reply)) {
                    router_.handle(request, reply);
                  }
                }),
        feed_(feed::make_edge_feed(context)),
        witness_(context, *feed_),
        session_store_(sessions::make_edge_sessions(
            context, *feed_,
            [this](match_id id) {
              const feed::match* match = feed_->find(id);
              return match != nullptr ? &match->as_ended() : nullptr;
            },
            [this](match_id id) {
              const feed::match* match = feed_->find(id);
              return match != nullptr ? manifest::usual_segment_ms(*match) : segment_period_ms;
            })),
        mirror_source_(context.loop, context.loop, *feed_, context.view, context.time,
                       context.settings.secrets),
        mirror_(context.loop, context.loop, mirror_source_),
        signer_(mirror_.secrets().session_keys),
        access_log_(context.loop, signer_, context.settings.access_log_one_in),
        status_(context.loop, *feed_, context.view, context.settings.secrets, [this] { return figures(); }),
        compositing_threads_(context.loop, context.settings.threads, "composite"),
        compositor_(context.loop, mirror_, render::thread_executor(compositing_threads_)),
        control_({.clock = context.loop,
                  .inbox = context.loop,
                  .peers = context.peers,
                  .view = context.view,
                  .gossip = *feed_,
                  .feed = *feed_,
                  .outage = *feed_,
                  .time = context.time,
                  .compositor = compositor_,
                  .run = render::thread_executor(compositing_threads_),
                  .threads = context.settings.threads,
                  .placement = {context.settings.capacity, context.settings.cores, file_limit(),
                                util::random_u64()},
                  .takes_viewers = [this] { return !status_.missed_a_rotation(); },
                  .painter = &compositor_.painter()}),
        core_({.control = control_,
               .clock = context.loop,
               .inbox = context.loop,
               .view = mirror_.view(),
               .feed = mirror_,
               .outage = mirror_,
               .sessions = *session_store_,
               .time = mirror_.time(),
               .signer = signer_,
               .link = *this,
               .on_wait = [this](millis wait_ms) { status_.record_wait(wait_ms); },
               .shared_urls = context.settings.shared_urls,
               .cdn = context.settings.cdn,
               .cdn_secret = [this] { return mirror_.secrets().cdn_secret; }}),
        withdrawals_(context.loop, context.settings.data_dir / "withdrawals", edge_.renditions),
        playlists_(edge_),
        joins_(edge_, context.settings.sign_in.max_sessions, &playlists_.timelines()),
        sessions_(edge_),
        backups_(context, *feed_, *session_store_),
        sign_in_(context),
        operations_(context.settings.secrets, sign_in_, session_store_->impressions(), facts(context.time)),
        territories_(edge_, context.settings.geo),
        router_(
            edge_, sign_in_,
            {core_.segments(), core_.standbys(), playlists_, joins_, sessions_, operations_, territories_}) {
    stolen_time_reader_.every(segment_period_ms, [this] { window().set_stolen_share(stolen_.take_share()); });
    if (!context.settings.cdn.url.empty()) {
      use_cdn(context);
    }
    if (!context.settings.agent_listen.empty()) {
      agent_.emplace(context.loop, context.settings.agent_listen, [this] { return balancer_weight(edge_); });
    }
    core_.segments().decisions().reach_servers_by(
        ads::getter_on(context.loop), std::bind_front(&territory_gate::address_of, &territories_));
    feed_->follow_panic([this] { return edge_.health.panicking(); });
    feed_->tell_stranded_sites([this] { return status_.keys_note(); });
    mirror_.watch([this, &loop = context.loop, &time = context.time,
                   started_ms = context.loop.now_ms()](const feed::match& match) {
      playlists_.match_changed(match);
      if (!match.seals.empty()) {
        const feed::held_seal& newest = *match.seals.back();
        // A segment from before this edge started says nothing of its links.
        const bool awaited =
            time.now_ms().value_or(0) - newest.sealed.sealed_ms() < loop.now_ms() - started_ms;
        feed_lag_ms_ =
            awaited && match.info.ended_ms() == 0 ? newest.arrived_ms - newest.sealed.sealed_ms() : 0;
      }
    });
  }

  bool hurry_deliveries() { return session_store_->hurry_deliveries(); }

 private:
  void defer_reading(millis for_ms, http::deferred which) override { server_.defer_reading(for_ms, which); }
  void limit_backlog(int connections, millis for_ms) override { server_.limit_backlog(connections, for_ms); }
  void let_in(double share) override { server_.let_in(share); }
  [[nodiscard]] std::uint64_t callers_ignored() const override { return server_.callers_ignored(); }
  [[nodiscard]] bool writers_busy() const override { return server_.writers_busy(); }
  congestion::send_window& window() override { return server_.window(); }
  [[nodiscard]] millis accept_wait_ms() const override { return server_.accept_wait_ms(); }
  [[nodiscard]] link_rates rates() const override { return rates_; }
  [[nodiscard]] io::class_times times_by_class() const override { return io::thread_times_by_class(); }
  [[nodiscard]] double processor_ms() const override { return io::thread_cpu_ms(); }
  [[nodiscard]] std::uint64_t connections_accepted() const override { return server_.connections_accepted(); }

  void use_cdn(const cluster::node_context& context) {
    const cluster::node_settings& settings = context.settings;
    if (settings.secrets.cdn_secret.empty()) {
      throw std::runtime_error(
          "this host's keys have no cdn_secret; run 'touchline keys', and copy its folder again");
    }
    shared_route_.emplace(edge_, core_.segments().cache(), core_.segments().spare(), mirror_.secrets());
    cdn_probe_.emplace(context.loop, edge_, settings.cdn.url, settings.ca_file);
  }

  void serve_playback(const http::request& request, const http::response_handle& reply,
                      const cluster::keys& secrets) const {
    if (!admin::authorise(request, reply, secrets.operator_token, "operator")) {
      return;
    }
    util::json known = util::json::object();
    const std::vector<std::string> asked = absl::StrSplit(request.parameter("sessions").value_or(""), ',');
    for (const std::string& text : asked) {
      if (util::json account =
              core_.stats().playback().describe(parse_session(text).value_or(session_id{}), edge_);
          !account.is_null()) {
        known[text] = std::move(account);
      }
    }
    reply.json(200, util::dump(known), http::no_store);
  }

  /// Viewers whose URLs this node can still read keep their video.
  bool refuse_what_keys_decide(const http::request& request, const http::response_handle& reply) {
    if (status_.missed_a_rotation()) {
      const admin::path_parts path = admin::split_path(request.path);
      if (path.size() >= 3 && path[1] == "s" && !signer_.read_token(path[2])) {
        reply.problem(503, admin::retired_keys_problem);
        return true;
      }
    }
    return admin::refuse_doubtful_token(request, reply, status_.required());
  }

  [[nodiscard]] std::string painter_problem() const {
    return compositor_.painter().fails_a_match() ? "This edge cannot draw overlays. Its log says why. "
                                                   "Install the whole package, and restart it."
                                                 : "";
  }

  [[nodiscard]] std::string problem() const {
    if (status_.missed_a_rotation()) {
      return std::string(admin::retired_keys_problem);
    }
    if (const rpc::peer_protocols foreign = peers_.foreign_peers(); !foreign.empty() && !feed_->current()) {
      return fmt::format("This node lacks the feed: {}.", admin::protocol_problem(edge_.view, foreign));
    }
    if (!feed_->current() || !session_store_->ready() || !status_.required().leased()) {
      return "This node is catching up or has lost the feed. Use another, or wait.";
    }
    return edge_.placement.should_be_avoided() ? painter_problem() : "";
  }

  [[nodiscard]] bool only_awaits_origins() const {
    return !feed_->current() && !edge_.outage.cut_off() && feed_->confirmed_ms() && session_store_->ready() &&
           !status_.missed_a_rotation() && !edge_.placement.should_be_avoided();
  }

  admin::node_facts facts(const cluster::cluster_clock& time) {
    return {.problem = [this] { return problem(); },
            .time = time,
            .view = edge_.view,
            .with_match =
                [this](std::string_view name, freshness needed, http::response_handle reply,
                       std::function<void(const model::match_info&)> found) {
                  with_match(edge_.clock, *feed_, name, needed, reply,
                             [found = std::move(found)](const feed::match& match) { found(match.info); });
                },
            .matches_age_ms = [this] { return edge_.clock.now_ms() - feed_->confirmed_ms().value_or(0); },
            .status = [this](http::response_handle reply) { status_.serve(reply); },
            .read_blob =
                [this](std::string_view hash, auto done) {
                  feed_->fetch(hash, [this, done = std::move(done)](const shared_bytes& logo) {
                    core_.segments().spare().add(logo ? logo->size() : 0, [logo, done](bool may_send) {
                      done(may_send ? logo : nullptr);
                    });
                  });
                },
            .draining = [this] { return edge_.view.leaving(); },
            .weight = [this] { return balancer_weight(edge_); },
            .only_awaits_origins = [this] { return only_awaits_origins(); }};
  }

  [[nodiscard]] admin::edge_figures figures() const {
    auto guests = edge_.viewers.by_nearest_site();
    std::erase_if(
        guests, [this](const auto& each) { return each.first == edge_.view.own_site() || each.second == 0; });
    return {.viewers = edge_.viewers.count(),
            .capacity = edge_.placement.capacity(),
            .limit = edge_.placement.limit(),
            .limit_with_reserve = edge_.placement.limit_with_reserve(),
            .delay_ms = core_.load().delay_ms(),
            .short_of = core_.load().short_of(),
            .guests = std::move(guests),
            .segments_sent = core_.stats().segments_sent(),
            .plain_sent = core_.stats().plain_sent(),
            .joins = joins_.joins(),
            .joins_refused = joins_.joins_refused(),
            .current = feed_->current(),
            .cut_off = feed_->cut_off(),
            .feed_lag_ms = feed_lag_ms_,
            .lingering = router_.lingering(),
            .epoch = edge_.view.map().epoch(),
            .painter_problem = painter_problem(),
            .store_ready = session_store_->ready(),
            .disk_failing = session_store_->disk_failing(),
            .holds_deliveries = sessions::metrics().pending_deliveries.Value() > 0,
            .healthy = problem().empty(),
            .cluster_ms = edge_.time.now_ms(),
            .census = take_census(edge_.viewers, mirror_, edge_.clock.now_ms()),
            .shared = edge_.screens.report(),
            .matches = core_.stats().playback().by_match(edge_),
            .foreign_peers = peers_.foreign_peers()};
  }

  const rpc::transport& peers_;
  millis feed_lag_ms_ = 0;
  link_rates rates_;
  io::stolen_time stolen_;
  util::timer stolen_time_reader_;
  http::http_server server_;  // first, so that it outlives every response handle
  std::unique_ptr<feed::edge_feed> feed_;
  cluster::edge_witness witness_;
  std::unique_ptr<sessions::edge_sessions> session_store_;
  mirror_source mirror_source_;
  mirror mirror_;  // all that the viewers' parts see of the feed, the map, the keys and the time
  auth::credentials signer_;
  access_log access_log_;
  admin::edge_status status_;
  io::workers compositing_threads_;
  render::match_compositor compositor_;
  control_core control_;
  delivery_core core_;
  const edge_context& edge_ = core_.context();
  kept_withdrawals withdrawals_;
  playlist_handler playlists_;
  join_handler joins_;
  session_routes sessions_;
  backup_routes backups_;
  auth::sign_in sign_in_;
  admin::routes operations_;
  territory_gate territories_;
  router router_;
  std::optional<balancer_agent> agent_;
  std::optional<shared_route> shared_route_;
  std::optional<cdn_probe> cdn_probe_;
};

}  // namespace

int run(const cluster::node_context& context) {
  const auto running = std::make_unique<node>(context);
  log::info("edge started", {{"listen", context.settings.listen}, {"threads", context.settings.threads}});
  context.loop.run();
  if (running->hurry_deliveries()) {
    log::info("the edge sends its ads' beacons before it stops", {{"for_ms", last_beacons_ms}});
    util::timer last_beacons(context.loop);
    last_beacons.once(last_beacons_ms, [&context] { context.loop.stop(); });
    context.loop.run();
  }
  return 0;
}

}  // namespace touchline::edge
