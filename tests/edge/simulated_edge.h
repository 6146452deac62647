// One edge's whole delivery core on the simulated clock. Reading, writing and compositing take the time that
// `edge_costs` says, and its link carries bytes at a set speed. Replicas answer unless they are cut off.
#pragma once

#include <deque>

#include "edge/delivery/delivery_core.h"
#include "support/fake_rendering.h"

namespace touchline::testing {

struct edge_costs {
  double read_us = 10;
  double write_us = 9;
  double render_ms = 0.215;
  double slowdown = 1;  // of all three
  double link_mbit_s = 1e5;
};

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
  bool all_ended = false;
  std::size_t attached = 0;
  std::vector<segment_number> delivered;

  sessions::lease_id attach(const session_claims& session, bool just_joined) override {
    ++attached;
    leases_.push_back(
        {session.session, {0, session.first_choice}, clock_.now_ms() + (just_joined ? 0 : round_ms)});
    return leases_.size() - 1;
  }
  void detach(sessions::lease_id) override {}
  [[nodiscard]] std::optional<sessions::preferences> leased(sessions::lease_id lease,
                                                            millis now_ms) const override {
    return replicas_answer && now_ms >= leases_[lease].from_ms ? std::optional(leases_[lease].known)
                                                               : std::nullopt;
  }
  [[nodiscard]] sessions::preferences last_known(sessions::lease_id lease) const override {
    return leases_[lease].known;
  }
  [[nodiscard]] bool ended(sessions::lease_id) const override { return all_ended; }
  void refresh(sessions::lease_id, std::function<void(bool)> done) override {
    clock_.after(replicas_answer ? round_ms : 400, [this, done = std::move(done)] { done(replicas_answer); });
  }
  void on_change(std::function<void(sessions::lease_id)> handler) override {
    on_change_ = std::move(handler);
  }
  void acknowledge(sessions::lease_id, impression) override {}
  void note_delivery(match_id, session_id, impression shown) override { delivered.push_back(shown.segment); }
  void take_confirmed(sessions::lease_id, std::vector<segment_number>&) override {}
  void change(const session_claims&, sessions::change_request, sessions::preferences_callback) override {}
  void read(const session_claims&, sessions::preferences_callback) override {}
  void record(const session_claims&, std::vector<impression>,
              std::function<void(sessions::outcome)>) override {}
  void end(match_id, session_id, segment_number,
           std::function<void(std::optional<sessions::end_result>)>) override {}
  void admit(const sessions::admission_request&,
             std::function<void(const sessions::admission_result&)>) override {}
  void depart(const session_claims&) override {}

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

class simulated_edge final : public cluster::gossip, public edge::viewer_link {
 public:
  simulated_edge(fake_world& world, node_id id, const cluster::cluster_map& map,
                 std::deque<simulated_edge>& all, const auth::credentials& signer, std::uint32_t capacity)
      : host(world[id]),
        view(id, map),
        feed(host),
        sessions(host),
        world_(world),
        all_(all),
        time_(host),
        read_timer_(host, util::priority::reads),
        core({host,
              host,
              view,
              *this,
              feed,
              feed,
              sessions,
              time_,
              signer,
              *this,
              compositor,
              compositor.thread(host, [this](double cpu_ms) { return cpu_ms * costs.slowdown; }),
              1,
              {.capacity = capacity, .seed = world.random()},
              [](millis) {}}) {}

  /// The request has reached this host. It is read when the loop gets to it.
  void receive(std::string token, segment_number number, std::string query, http::response_handle reply) {
    unread_.push_back({std::move(token), number, std::move(query), reply});
    read_soon();
  }

  /// Charges the loop and the link for a response. Returns when its last byte will have left.
  millis send(std::size_t bytes) {
    spend(costs.write_us);
    const auto now_ms = static_cast<double>(host.now_ms());
    link_free_ms_ =
        std::max(link_free_ms_, now_ms) + (static_cast<double>(bytes) * 8 / (costs.link_mbit_s * 1000));
    total_bytes_ += bytes;
    // Sockets share the link, so those written together all finish near the end.
    if (link_free_ms_ - now_ms >= static_cast<double>(drain_ms_) ||
        host.now_ms() - drained_at_ms_ > segment_period_ms) {
      drain_ms_ = std::lround(link_free_ms_ - now_ms);
      drained_at_ms_ = host.now_ms();
    }
    return std::lround(link_free_ms_);
  }

  void defer_reading(millis for_ms) override {
    if (std::exchange(deferred_until_ms_, host.now_ms() + for_ms) > host.now_ms() || for_ms > 0) {
      read_timer_.stop();
    }
    read_soon();
  }
  [[nodiscard]] bool saturated() const override { return false; }
  [[nodiscard]] http::drain_stats drain() const override {
    return {.median_ms = drain_ms_,
            .total_bytes = total_bytes_,
            .busy_ms = std::lround(static_cast<double>(total_bytes_) * 8 / (costs.link_mbit_s * 1000))};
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
  void tell_origins(cluster::topic, std::string) override {}
  void on_broadcast(cluster::topic, cluster::gossip_handler) override {}
  [[nodiscard]] bool alive(node_id peer) const override {
    return world_.now_ms() - all_[peer].spoke_ms_ < 1500;
  }

  fake_world::node& host;
  cluster::map_view view;
  edge_costs costs;
  fake_feed feed;
  fake_session_store sessions;
  fake_compositor compositor;

 private:
  struct unread_request {
    std::string token;
    segment_number number = 0;
    std::string query;
    http::response_handle reply;
  };

  void spend(double microseconds) { host.spend_cpu(std::lround(microseconds * costs.slowdown)); }

  void read_soon() {
    if (!unread_.empty() && !read_timer_.pending()) {
      read_timer_.once(deferred_until_ms_ - host.now_ms(), [this] { read_some(); });
    }
  }

  void read_some() {
    for (const millis until_ms = host.now_ms() + 2; !unread_.empty() && host.now_ms() < until_ms;) {
      const unread_request next = std::move(unread_.front());
      unread_.pop_front();
      spend(costs.read_us);
      if (next.reply.open()) {
        const session_claims session = core.context().signer.read_token(next.token).value();
        core.segments().get({{.query = next.query}, next.reply, session, feed.match(session.match)},
                            next.number);
      }
    }
    read_soon();
  }

  fake_world& world_;
  std::deque<simulated_edge>& all_;
  cluster::cluster_clock time_;
  std::map<cluster::topic, cluster::gossip_handler> on_note_;
  millis spoke_ms_ = 0;
  std::deque<unread_request> unread_;
  util::timer read_timer_;
  millis deferred_until_ms_ = 0;
  double link_free_ms_ = 0;
  std::uint64_t total_bytes_ = 0;
  millis drain_ms_ = 0;
  millis drained_at_ms_ = 0;

 public:
  edge::delivery_core core;  // last, as it uses all the rest
};

}  // namespace touchline::testing
