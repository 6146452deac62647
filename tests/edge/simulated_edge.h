// One edge's whole delivery core on the simulated clock. Reading, writing and compositing take the time that
// `edge_costs` says, and its link carries bytes at a set speed. Replicas answer unless they are cut off.
#pragma once

#include <deque>

#include "edge/delivery/delivery_core.h"
#include "edge/simulated_loop.h"
#include "feed/subscriber/feed_subscriber.h"
#include "sessions/fake_disk.h"
#include "sessions/loop_sessions.h"
#include "support/fake_rendering.h"

namespace touchline::testing {

class fake_session_store final : public sessions::session_store {
 public:
  explicit fake_session_store(util::scheduler& clock) : clock_(clock) {}

  void set(const session_id& session, combination choice) {
    for (sessions::lease_id lease = 0; lease < leases_.size(); ++lease) {
      if (leases_[lease].session == session) {
        leases_[lease].known = {leases_[lease].known.version + 1, choice};
        on_change_(lease);
      }
    }
  }

  bool replicas_answer = true;
  bool replicas_heard = false;  // although they do not answer
  bool all_ended = false;
  bool all_lost = false;
  std::size_t noted_waiting = 0;
  std::optional<millis> leases_end_ms;  // until they are refreshed
  std::size_t attached = 0;
  std::vector<segment_number> delivered;
  std::shared_ptr<void> expected = std::make_shared<int>();  // shared with each delivery that is expected

  sessions::lease_id attach(const session_claims& session, bool just_joined) override {
    ++attached;
    leases_.push_back(
        {session.session, {0, session.first_choice}, clock_.now_ms() + (just_joined ? 0 : round_ms)});
    return leases_.size() - 1;
  }
  void detach(sessions::lease_id) override {}
  void note_draw(sessions::lease_id, segment_number, std::uint32_t) override {}
  void on_sharing(std::function<void(sessions::lease_id, sessions::sharing)>) override {}
  void note_fetch(sessions::lease_id) override {}
  void note_waiting(sessions::lease_id) override { ++noted_waiting; }
  void ask_if_hung_up(std::function<bool(sessions::lease_id)>) override {}
  [[nodiscard]] std::optional<sessions::preferences> leased(sessions::lease_id lease,
                                                            millis now_ms) const override {
    return replicas_answer && now_ms <= leases_end_ms.value_or(now_ms) && now_ms >= leases_[lease].from_ms
               ? std::optional(leases_[lease].known)
               : std::nullopt;
  }
  [[nodiscard]] millis lease_ends_ms(sessions::lease_id) const override {
    return leases_end_ms ? *leases_end_ms + 1 : clock_.now_ms() + sessions::lease_ms;
  }
  [[nodiscard]] sessions::preferences last_known(sessions::lease_id lease) const override {
    return leases_[lease].known;
  }
  [[nodiscard]] bool ended(sessions::lease_id) const override { return all_ended; }
  [[nodiscard]] bool preferences_lost(sessions::lease_id) const override { return all_lost; }
  [[nodiscard]] bool replicas_silent(sessions::lease_id) const override {
    return !replicas_answer && !replicas_heard;
  }
  void refresh(sessions::lease_id, std::function<void(bool)> done) override {
    clock_.after(replicas_answer ? round_ms : 400, [this, done = std::move(done)] {
      leases_end_ms.reset();
      done(replicas_answer);
    });
  }
  void on_change(std::function<void(sessions::lease_id)> handler) override {
    on_change_ = std::move(handler);
  }
  void acknowledge(sessions::lease_id, impression) override {}
  std::shared_ptr<void> expect_delivery(match_id, session_id) override { return expected; }
  void note_delivery(match_id, session_id, impression shown, std::function<void()>,
                     sessions::delivery_basis) override {
    delivered.push_back(shown.segment);
  }
  void take_confirmed(sessions::lease_id, std::vector<segment_number>&) override {}
  void change(const session_claims&, sessions::change_request, sessions::preferences_callback) override {}
  void read(const session_claims& session, sessions::preferences_callback done) override {
    const auto lease = std::ranges::find(leases_, session.session, &lease_state::session);
    if (replicas_answer && lease != leases_.end()) {
      clock_.after(round_ms, [done = std::move(done), known = lease->known] {
        done({sessions::outcome::confirmed, known});
      });
    }
  }
  void record(const session_claims&, std::vector<impression>, sessions::receipts_callback) override {}
  void end(match_id, session_id, segment_number,
           std::function<void(std::optional<sessions::end_result>)>) override {}
  void admit(const sessions::admission_request&,
             std::function<void(const sessions::admission_result&)>) override {}
  void read_ads(const session_claims&, ad_opportunity, sessions::ads_callback) override {}
  void settle_ads(const session_claims&, ad_opportunity, ad_decision, sessions::ads_callback) override {}
  void store_beacons(const session_claims&, beacons_id, std::string, std::function<void()>) override {}
  void fetch_beacons(const session_claims&, beacons_id, sessions::beacons_callback) override {}
  void take_ad_events(match_id, session_id, segment_range, sessions::ad_events_callback) override {}
  void depart(const session_claims&) override {}
  [[nodiscard]] std::optional<bool> is_final(match_id) const override { return false; }

 private:
  static constexpr millis round_ms = 40;
  struct lease_state {
    session_id session;
    sessions::preferences known;
    millis from_ms = 0;
  };

  util::scheduler& clock_;
  std::vector<lease_state> leases_;
  std::function<void(sessions::lease_id)> on_change_;
};

/// What an edge has in place of its own link, lossless messages and fake_session_store.
struct edge_surroundings {
  bottleneck* queue = nullptr;
  rpc::transport* peers = nullptr;
  disk_media* disk = nullptr;  // with one, it runs the real session client and replicas
  std::function<void(cluster::topic, const std::string&)> tell_origins = [](auto, const auto&) {};
  cluster::cdn_settings cdn;
  bool real_feed = false;   // it then has the real gossip too
  std::uint32_t loops = 1;  // of viewers. The edge has the first, on the control loop's thread.
};

class simulated_edge final : public cluster::gossip, public simulated_loop {
 public:
  simulated_edge(fake_world& world, node_id id, const cluster::cluster_map& map,
                 std::deque<simulated_edge>& all, const auth::credentials& signer, std::uint32_t capacity,
                 edge_surroundings around = {})
      : simulated_loop(world, id, around.queue),
        view(id, map),
        feed(host),
        sessions(host),
        all_(all),
        around_(std::move(around)),
        peers_(around_.peers != nullptr ? *around_.peers : host),
        time_(host),
        real_feed_(around_.real_feed
                       ? std::make_unique<feed::feed_subscriber>(host, peers_, view, time_, world.random())
                       : nullptr),
        gossip_(real_feed_ ? static_cast<cluster::gossip&>(*real_feed_) : *this),
        store_seed_(around_.disk == nullptr ? 0 : world.random()),
        real_sessions_(around_.disk == nullptr ? nullptr
                                               : sessions::make_edge_sessions(
                                                     {host, peers_, view, time_, store_seed_}, inbox, gossip_,
                                                     std::make_unique<fake_disk>(world, id, *around_.disk))),
        real_leases_(real_sessions_
                         ? sessions::make_loop_sessions(
                               {host, inbox, view, time_, store_seed_, {0, around_.loops}}, *real_sessions_)
                         : nullptr),
        control({.clock = host,
                 .inbox = inbox,
                 .peers = peers_,
                 .view = view,
                 .gossip = gossip_,
                 .feed = follower(),
                 .outage = outage(),
                 .time = time_,
                 .compositor = compositor,
                 .run = compositor.thread(
                     host, [this](double cpu_ms) { return (cpu_ms * costs.slowdown) + costs.handover_ms; }),
                 .loops = around_.loops,
                 .placement = {.capacity = capacity, .seed = world.random()},
                 .cargo = real_sessions_ ? real_sessions_->cargo() : nullptr,
                 .slowdown = [this] { return costs.slowdown; }}),
        core({.control = control,
              .loop = {0, around_.loops},
              .clock = host,
              .inbox = inbox,
              .view = view,
              .feed = follower(),
              .outage = outage(),
              .sessions = real_leases_ ? static_cast<sessions::session_store&>(*real_leases_) : sessions,
              .time = time_,
              .signer = signer,
              .link = *this,
              .cdns = std::vector(around_.cdn.url.empty() ? 0 : 1, around_.cdn),
              .cdn_secret = [] { return "secret"; }}) {}

  /// The request has reached this host. It is read when the loop gets to it.
  void receive(std::string token, segment_number number, std::string query, http::response_handle reply,
               bool new_connection) {
    enqueue(
        new_connection ? input::new_connection : input::request,
        [this, token = std::move(token), number, query = std::move(query), reply] {
          if (reply.open()) {
            const session_claims session = core.context().signer.read_token(token).value();
            core.segments().get({{.query = query}, reply, session, feed.match(session.match)}, number);
          }
        },
        [reply] { return reply.open(); });
  }
  void receive_join(match_id match, combination choice,
                    const std::function<void(std::optional<placement::placed>)>& done) {
    enqueue(input::new_connection, [=, this] {
      core.context().placement.join(match, choice,
                                    [this, done](const std::optional<placement::placed>& place) {
                                      spend(place ? costs.join_us / 3 : 0);
                                      spend_later(place ? costs.join_us * 2 / 3 : 0);
                                      done(place);
                                    });
    });
  }
  /// These three need a disk and the real feed in its surroundings.
  cluster::node_context node_context(cluster::node_settings& settings, io::loop& unused) {
    return {settings, unused, peers_, view, time_};
  }
  sessions::edge_sessions& real_sessions() { return *real_sessions_; }
  feed::feed_subscriber& real_feed() { return *real_feed_; }

  /// A heartbeat has come from an origin.
  void hear_time(millis unix_ms) { time_.set(unix_ms); }
  void hear_broadcast(cluster::topic about, node_id from, std::string_view bytes) {
    on_broadcast_.at(about)(from, bytes);
  }

  void tell_site(cluster::topic about, std::string bytes) override {
    spoke_ms_ = world_.now_ms();
    for (const node_id peer : view.machines_of(view.own_site())) {
      if (peer != view.self()) {
        world_[peer].after(200,
                           [this, peer, about, bytes] { all_[peer].on_note_.at(about)(view.self(), bytes); });
      }
    }
  }
  void on_site_message(cluster::topic about, cluster::gossip_handler handler) override {
    on_note_[about] = handler;
  }
  void tell_origins(cluster::topic about, std::string bytes) override { around_.tell_origins(about, bytes); }
  void on_broadcast(cluster::topic about, cluster::gossip_handler handler) override {
    on_broadcast_[about] = handler;
  }
  [[nodiscard]] bool alive(node_id peer) const override {
    return world_.now_ms() - all_[peer].spoke_ms_ < 1500;
  }

  cluster::map_view view;
  fake_feed feed;
  fake_session_store sessions;
  fake_compositor compositor;

 private:
  feed::follower& follower() { return real_feed_ ? static_cast<feed::follower&>(*real_feed_) : feed; }
  feed::outage_monitor& outage() {
    return real_feed_ ? static_cast<feed::outage_monitor&>(*real_feed_) : feed;
  }

  std::deque<simulated_edge>& all_;
  edge_surroundings around_;
  rpc::transport& peers_;
  cluster::cluster_clock time_;
  std::map<cluster::topic, cluster::gossip_handler> on_note_;
  std::map<cluster::topic, cluster::gossip_handler> on_broadcast_;
  millis spoke_ms_ = 0;
  std::unique_ptr<feed::feed_subscriber> real_feed_;
  cluster::gossip& gossip_;
  std::uint64_t store_seed_;
  std::unique_ptr<sessions::edge_sessions> real_sessions_;
  std::unique_ptr<sessions::loop_sessions> real_leases_;

 public:
  edge::control_core control;
  edge::delivery_core core;  // last, as it uses all the rest
};

}  // namespace touchline::testing
