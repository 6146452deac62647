#include "edge/node.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "admin/status.h"
#include "cluster/witness.h"
#include "edge/balancing.h"
#include "edge/cdn/cdn_probe.h"
#include "edge/monitoring/loop_monitor.h"
#include "edge/routes/backup_routes.h"
#include "edge/routes/match_lookup.h"
#include "edge/viewer_server.h"
#include "feed/subscriber/edge_feed.h"
#include "io/loop_threads.h"
#include "io/slowdown_meter.h"
#include "render/match_compositor.h"
#include "render/thread_executor.h"
#include "util/bytes.h"
#include "util/cores.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

/// To store the deliveries, read what they count for, and reach the trackers. Supervisors wait for longer.
constexpr millis last_beacons_ms = 2000;

class node final {
 public:
  explicit node(const cluster::node_context& context)
      : context_(context),
        threads_(context.loop, loops_ > 1 ? loops_ : 0, "viewers"),
        port_(std::make_shared<http::server_group>(
            context.settings.listen, viewer_loops(),
            [loops = loops_](std::string_view target) { return loop_for_target(target, loops); })),
        operators_(context.loop, context.loop, std::bind_front(&node::serve_operator, this)),
        feed_(feed::make_edge_feed(context)),
        witness_(context, *feed_),
        session_store_(sessions::make_edge_sessions(context, *feed_,
                                                    [this](match_id id) {
                                                      const feed::match* match = feed_->find(id);
                                                      return match != nullptr ? &match->as_ended() : nullptr;
                                                    })),
        monitor_(context.loop, context.loop),
        status_(
            context.loop, *feed_, context.view, context.settings.secrets, [this] { return figures(); },
            std::bind_front(&loop_monitor::refresh, &monitor_)),
        mirror_source_(context.loop, context.loop, *feed_, context.view, context.time,
                       context.settings.secrets, [this] { return status_.missed_a_rotation(); }),
        compositing_threads_(context.loop, context.settings.threads, "composite"),
        compositor_(context.loop, *feed_, render::thread_executor(compositing_threads_)),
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
                  .loops = loops_,
                  .placement = {context.settings.capacity, context.settings.cores, file_limit(),
                                util::random_u64()},
                  .takes_viewers = [this] { return !status_.missed_a_rotation(); },
                  .painter = &compositor_.painter(),
                  .cargo = session_store_->cargo(),
                  .slowdown = [meter = io::slowdown_meter()]() mutable { return meter.take(); }}),
        backups_(context, *feed_, *session_store_),
        sign_in_(context),
        operations_(context.settings.secrets, sign_in_, session_store_->impressions(), facts()) {
    if (!context.settings.cdns.empty() && context.settings.secrets.cdn_secret.empty()) {
      throw std::runtime_error(
          "this host's keys have no cdn_secret; run 'touchline keys', and copy its folder again");
    }
    pin_viewer_loops();
    make_viewer_servers();
    use_cdns();
    if (!context.settings.agent_listen.empty()) {
      agent_.emplace(context.loop, context.settings.agent_listen,
                     [this] { return balancer_weight(places()); });
    }
    feed_->follow_panic([this] { return control_.health().peers().panicking(); });
    feed_->follow_verdicts([this](node_id machine) { return control_.slow().is_slow(machine); });
    feed_->tell_stranded_sites([this] { return status_.keys_note(); });
    feed_->watch([this](const feed::match& match) { note_feed_lag(match); });
  }

  /// Until the control loop is stopped.
  void run() { threads_.run(); }

  /// While no loop runs.
  bool hurry_deliveries() {
    bool beacons_wait = false;
    for (std::uint32_t index = 0; index < loops_; ++index) {
      on_thread_of(index, [&] { beacons_wait |= servers_[index]->viewers().hurry_deliveries(); });
    }
    return beacons_wait;
  }

 private:
  /// A lone viewer loop shares the control loop's thread.
  std::vector<io::loop*> viewer_loops() {
    std::vector<io::loop*> all(loops_, &context_.loop);
    for (std::size_t index = 0; index < threads_.size(); ++index) {
      all[index] = &threads_[index];
    }
    return all;
  }

  void on_thread_of(std::uint32_t index, const std::function<void()>& work) {
    index < threads_.size() ? threads_.call(index, work) : work();
  }

  /// Where the edge has a core for each to itself. The kernel often wakes two loops on one core, and a burst
  /// then takes a quarter longer (journal/loops.md).
  void pin_viewer_loops() {
    const std::vector<int> cores = util::allowed_cores();
    if (cores.size() != threads_.size() ||
        (context_.settings.edges_on_host > 1 && context_.settings.pinned_to.empty())) {
      return;
    }
    for (std::size_t index = 0; index < cores.size(); ++index) {
      threads_.call(index, [&] { util::keep_to_cores({&cores[index], 1}); });
    }
  }

  void make_viewer_servers() {
    const control_parts control{.settings = context_.settings,
                                .core = control_,
                                .mirrors = mirror_source_,
                                .sessions = *session_store_,
                                .provider = sign_in_.cache(),
                                .operators = operators_.address()};
    for (std::uint32_t index = 0; io::loop * events : viewer_loops()) {
      on_thread_of(index, [&] {
        servers_.push_back(
            std::make_unique<viewer_server>(control, loop_index{index, loops_}, *events, port_));
      });
      monitor_.add(servers_[index++]->viewers().address());
    }
  }

  void use_cdns() {
    const cluster::node_settings& settings = context_.settings;
    const auto misses = std::make_shared<miss_tally>();
    misses->loops = loops_;
    for (const auto& server : servers_) {
      server->viewers().address().post(
          [misses](viewer_loop& own) { own.core().context().cdn.pointers().misses().share(misses); });
    }
    for (const cluster::cdn_settings& cdn : settings.cdns) {
      const auto tell_loops = [this, which = static_cast<cdn_index>(cdn_probes_.size())](bool working) {
        for (const auto& server : servers_) {
          server->viewers().address().post(
              [=](viewer_loop& own) { own.core().context().cdn.set_working(working, which); });
        }
      };
      cdn_probes_.emplace_back(context_.loop, *feed_, context_.time,
                               cdn_signer(cdn, [&settings] { return settings.secrets.cdn_secret; }),
                               settings.ca_file, tell_loops);
    }
  }

  [[nodiscard]] const placement::placement_service& places() const { return control_.load().placement(); }

  void note_feed_lag(const feed::match& match) {
    if (match.seals.empty()) {
      return;
    }
    const feed::held_seal& newest = *match.seals.back();
    // A segment from before this edge started says nothing of its links.
    const bool awaited =
        context_.time.now_ms().value_or(0) - newest.sealed.sealed_ms() < context_.loop.now_ms() - started_ms_;
    feed_lag_ms_ = awaited && match.info.ended_ms() == 0 ? newest.arrived_ms - newest.sealed.sealed_ms() : 0;
  }

  void serve_operator(const http::request& request, const http::response_handle& reply) {
    if (admin::refuse_doubtful_token(request, reply, status_.required()) || backups_.handle(request, reply)) {
      return;
    }
    if (request.path != "/v1/playback") {
      operations_.handle(request, reply);
    } else if (admin::authorise(request, reply, context_.settings.secrets.operator_token, "operator")) {
      monitor_.serve_playback(absl::StrSplit(request.parameter("sessions").value_or(""), ','), reply);
    }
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
    if (monitor_.has_stuck_loop()) {
      return std::string(admin::stuck_loop_problem);
    }
    if (const rpc::peer_protocols foreign = context_.peers.foreign_peers();
        !foreign.empty() && !feed_->current()) {
      return fmt::format("This node lacks the feed: {}.", admin::protocol_problem(context_.view, foreign));
    }
    if (!feed_->current() || !session_store_->ready() || !status_.required().leased()) {
      return "This node is catching up or has lost the feed. Use another, or wait.";
    }
    return places().should_be_avoided() ? painter_problem() : "";
  }

  [[nodiscard]] bool only_awaits_origins() const {
    return !feed_->current() && !feed_->cut_off() && feed_->confirmed_ms() && session_store_->ready() &&
           !status_.missed_a_rotation() && !monitor_.has_stuck_loop() && !places().should_be_avoided();
  }

  admin::node_facts facts() {
    return {.problem = [this] { return problem(); },
            .time = context_.time,
            .view = context_.view,
            .with_match = match_finder_for(context_.loop, *feed_),
            .matches_age_ms = [this] { return context_.loop.now_ms() - feed_->confirmed_ms().value_or(0); },
            .status = [this](http::response_handle reply) { status_.serve(reply); },
            .read_blob = std::bind_front(&feed::follower::fetch, feed_.get()),
            .draining = [this] { return context_.view.leaving(); },
            .weight = [this] { return balancer_weight(places()); },
            .only_awaits_origins = [this] { return only_awaits_origins(); }};
  }

  [[nodiscard]] admin::edge_figures figures() const {
    admin::edge_figures all = monitor_.figures();
    all.viewers = control_.load().viewer_count();
    all.capacity = places().capacity();
    all.limit = places().limit();
    all.limit_with_reserve = places().limit_with_reserve();
    all.delay_ms = control_.load().delay_ms();
    all.short_of = control_.load().short_of();
    all.slowdown = control_.slow().own().slowdown;
    all.judged_slow = control_.slow().is_slow(context_.view.self());
    all.guests = control_.load().from_other_sites();
    all.has_stuck_loop = monitor_.has_stuck_loop();
    all.current = feed_->current();
    all.cut_off = feed_->cut_off();
    all.feed_lag_ms = feed_lag_ms_;
    all.epoch = context_.view.map().epoch();
    all.painter_problem = painter_problem();
    all.store_ready = session_store_->ready();
    all.disk_failing = session_store_->disk_failing();
    all.healthy = problem().empty();
    all.cluster_ms = context_.time.now_ms();
    all.foreign_peers = context_.peers.foreign_peers();
    return all;
  }

  cluster::node_context context_;
  std::uint32_t loops_ = context_.settings.threads;
  millis started_ms_ = context_.loop.now_ms();
  millis feed_lag_ms_ = 0;
  io::loop_threads threads_;  // before all that posts to them
  std::shared_ptr<http::server_group> port_;
  http::posted_handler operators_;  // before all that holds its response handles
  std::unique_ptr<feed::edge_feed> feed_;
  cluster::edge_witness witness_;
  std::unique_ptr<sessions::edge_sessions> session_store_;
  loop_monitor monitor_;
  admin::edge_status status_;
  mirror_source mirror_source_;
  io::workers compositing_threads_;
  render::match_compositor compositor_;
  control_core control_;
  backup_routes backups_;
  auth::sign_in sign_in_;
  admin::routes operations_;
  std::vector<std::unique_ptr<viewer_server>> servers_;
  std::optional<balancer_agent> agent_;
  std::deque<cdn_probe> cdn_probes_;
};

}  // namespace

int run(const cluster::node_context& context) {
  const auto running = std::make_unique<node>(context);
  log::info("edge started", {{"listen", context.settings.listen}, {"threads", context.settings.threads}});
  running->run();
  if (running->hurry_deliveries()) {
    log::info("the edge sends its ads' beacons before it stops", {{"for_ms", last_beacons_ms}});
    util::timer last_beacons(context.loop);
    last_beacons.once(last_beacons_ms, [&context] { context.loop.stop(); });
    running->run();
  }
  return 0;
}

}  // namespace touchline::edge
