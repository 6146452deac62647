// An edge's place in the tree of heartbeats, and the gossip that rides on it.
//
// A *pulse* goes upstream and subscribes its sender to *beats*, which come back down. Every machine pulses to
// its site's two relays, and each relay to the origins and a neighbour. In a beat an origin *vouches* that it
// names the whole feed, and a node that holds all of that is *current* for 700 ms. A relay beats as soon as
// it has a fresher beat from an origin, so the time that one spends waiting does not grow with the number of
// hops.
#pragma once

#include <algorithm>
#include <functional>

#include "feed/relay/gossip_messages.h"
#include "feed/relay/outage_survey.h"
#include "feed/relay/relay_selector.h"
#include "feed/relay/upstream_selector.h"
#include "feed/subscriber_table.h"
#include "util/metrics.h"

namespace touchline::feed {

/// They differ only at a site's standby relay, which can ask an origin itself.
enum class fetch_route : std::uint8_t { quickest, through_relay };

enum class peer_kind : std::uint8_t { site, origin, neighbour };
peer_kind kind_of(const cluster::map_view& view, node_id other);

class heartbeats {
 public:
  enum class duty : std::uint8_t { none, standby, primary };

  /// `incarnation` differs at each start. `position` says what this node holds.
  heartbeats(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
             cluster::cluster_clock& time, std::uint64_t incarnation,
             std::function<wire::position()> position);

  void hear(node_id from, const wire::pulse& pulse);
  /// False if the beat was meant for an earlier process.
  bool hear(node_id from, const wire::beat& beat);
  void hear(node_id from, const wire::feed_query& query);
  void hear(node_id from, const wire::feed_answer& answer);
  /// This node holds all that the beat named, so it is as well off as the sender.
  void level_with(node_id from, const wire::beat& beat);
  /// This node holds all that an origin vouched for at this time.
  void caught_up_to(millis vouched_ms);
  /// This node holds all that etcd held at this time.
  void confirmed_at(millis confirmed_ms) {
    confirmed_ms_ = std::max<std::optional<millis>>(confirmed_ms_, confirmed_ms);
  }
  [[nodiscard]] std::optional<millis> confirmed_ms() const { return confirmed_ms_; }

  /// These two are by the monotonic clock, and far in the past if they have never been true.
  [[nodiscard]] millis current_until_ms() const;
  [[nodiscard]] millis in_touch_until_ms() const;
  [[nodiscard]] bool current() const { return clock_.now_ms() <= current_until_ms(); }
  [[nodiscard]] millis current_for_ms() const { return current() ? clock_.now_ms() - current_since_ms_ : 0; }
  [[nodiscard]] bool cut_off() const { return !current() && clock_.now_ms() > in_touch_until_ms(); }
  [[nodiscard]] bool alive(node_id site_peer) const;
  /// Whom to ask for a base, best first. `suspect` has sent a corrupt copy of it.
  [[nodiscard]] std::vector<node_id> upstreams(fetch_route route, std::optional<node_id> suspect) const;
  /// Relays of other sites that take their segments from here.
  [[nodiscard]] std::vector<node_id> downstream_relays() const { return subscribers_.wanting_updates(); }

  void tell_site(cluster::topic about, std::string bytes);
  void tell_origins(cluster::topic about, std::string bytes);
  void tell_stranded_sites(std::function<std::string()> keys_note) { keys_note_ = std::move(keys_note); }
  void follow_panic(std::function<bool()> panicking) { panicking_ = std::move(panicking); }
  void follow_verdicts(std::function<bool(node_id)> is_slow) { is_slow_ = std::move(is_slow); }
  gossip_inbox& site_notes() { return site_notes_; }
  gossip_inbox& broadcasts() { return broadcasts_; }

 private:
  [[nodiscard]] bool fresh(millis vouched_ms) const { return clock_.now_ms() - vouched_ms <= currency_ms; }
  void pulse();
  void update_duty();
  [[nodiscard]] bool may_call_outside();
  [[nodiscard]] bool serves_site_peers() const;
  void pulse_relays(wire::packet packet);
  void pulse_upstreams(wire::packet packet);
  void beat();
  void take_broadcast(const wire::note& note);
  [[nodiscard]] wire::packet bare_beat() const;

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  cluster::cluster_clock& time_;
  std::uint64_t incarnation_;
  std::function<wire::position()> position_;
  std::function<std::string()> keys_note_;
  std::function<bool()> panicking_ = [] { return false; };
  std::function<bool(node_id)> is_slow_ = [](node_id) { return false; };

  last_seen_table heard_{clock_};       // directly, and through neighbours that have lost the origins
  last_seen_table site_peers_{clock_};  // directly or through a relay
  subscriber_table subscribers_{clock_, peers_, view_, time_};
  relay_selector relay_selector_{clock_, view_, peers_, site_peers_};
  upstream_selector upstream_selector_{clock_, view_};
  outage_survey survey_{clock_, peers_, view_};
  absl::btree_map<node_id, millis> relays_in_touch_ms_;
  util::token_bucket stand_in_budget_;  // of rounds in which it calls outside the site
  duty duty_ = duty::none;
  std::optional<millis> vouched_ms_;
  std::optional<millis> confirmed_ms_;  // known once `vouched_ms_` is
  millis current_since_ms_ = 0;
  std::optional<millis> vouch_passed_on_ms_;

  gossip_writer writer_{clock_, view_.self()};
  gossip_inbox site_notes_{clock_};
  gossip_inbox broadcasts_{clock_};
  broadcast_filter broadcast_filter_{clock_};
  gossip_outbox site_notes_up_;
  gossip_outbox site_notes_down_;
  gossip_outbox reports_up_;
  gossip_outbox broadcasts_down_;

  util::timer pulses_{clock_};
  util::timer next_beat_{clock_};

  prometheus::Gauge& duty_gauge_ = util::gauge(
      "touchline_relay_duty", "2 if this machine takes the feed for its site, 1 if it stands by.");
  prometheus::Counter& origin_losses_ =
      util::counter("touchline_feed_stranded_total", "Times that this relay lost every origin.");
};

}  // namespace touchline::feed
