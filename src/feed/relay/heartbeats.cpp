#include "feed/relay/heartbeats.h"

#include <algorithm>
#include <limits>

#include "util/log.h"

namespace touchline::feed {
namespace {

/// Three origins and a neighbour each beat every 200 ms. This passes on about one of the four.
constexpr millis min_advance_ms = heartbeat_period_ms - 20;
/// With no beat from an origin a relay beats all the same, for the site's gossip.
constexpr millis max_beat_gap_ms = heartbeat_period_ms + 50;
/// For a machine that stands in for a relay. A round is free if an origin answers it, or if it brings the
/// feed for other machines too.
constexpr double stand_in_rounds_a_second = 0.5;
constexpr double stand_in_burst = 10;
constexpr millis long_ago_ms = std::numeric_limits<millis>::min();

}  // namespace

peer_kind kind_of(const cluster::map_view& view, node_id other) {
  if (view.node(other).role() == cluster::origin) {
    return peer_kind::origin;
  }
  return view.node(other).site() == view.own_site() ? peer_kind::site : peer_kind::neighbour;
}

heartbeats::heartbeats(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                       cluster::cluster_clock& time, std::uint64_t incarnation,
                       std::function<wire::position()> position)
    : clock_(clock),
      peers_(peers),
      view_(view),
      time_(time),
      incarnation_(incarnation),
      position_(std::move(position)),
      stand_in_budget_(stand_in_rounds_a_second, stand_in_burst, clock.now_ms()) {
  pulses_.once(0, [this] {
    pulses_.every(heartbeat_period_ms, [this] { pulse(); });
    pulse();
  });
}

millis heartbeats::current_until_ms() const {
  return vouched_ms_.value_or(long_ago_ms) + currency_ms;
}

millis heartbeats::in_touch_until_ms() const {
  millis latest_ms = survey_.in_touch_ms().value_or(long_ago_ms);
  for (const auto& [relay, in_touch_ms] : relays_in_touch_ms_) {
    latest_ms = std::max(latest_ms, in_touch_ms);
  }
  return latest_ms + currency_ms;
}

bool heartbeats::alive(node_id site_peer) const {
  return site_peer == view_.self() || site_peers_.within(site_peer, alive_ms);
}

std::vector<node_id> heartbeats::upstreams(fetch_route route, std::optional<node_id> suspect) const {
  std::vector<node_id> nodes = relay_selector_.relays();
  std::erase(nodes, view_.self());
  if (duty_ != duty::none && !upstream_selector_.upstreams().empty()) {
    // The site's other relay is the second try, so that old bases can be had with every origin down.
    const bool defers = route == fetch_route::through_relay && duty_ == duty::standby && !nodes.empty();
    nodes.insert(nodes.begin() + (defers ? 1 : 0), upstream_selector_.upstreams().front());
    nodes.insert(nodes.end(), upstream_selector_.upstreams().begin() + 1,
                 upstream_selector_.upstreams().end());
  }
  if (suspect) {  // the site's other relay is probably waiting for this one
    std::ranges::stable_sort(nodes, {}, [&](node_id each) {
      return std::pair(each == suspect, kind_of(view_, each) == peer_kind::site);
    });
  }
  return nodes;
}

void heartbeats::tell_site(cluster::topic about, std::string bytes) {
  wire::note note = writer_.write(about, std::move(bytes));
  if (duty_ != duty::none) {
    site_notes_down_.put(note);
  }
  site_notes_up_.put(std::move(note));
}

void heartbeats::tell_origins(cluster::topic about, std::string bytes) {
  reports_up_.put(writer_.write(about, std::move(bytes)));
}

void heartbeats::pulse() {
  subscribers_.prune();
  relay_selector_.next_round(panicking_(), current(), is_slow_);
  update_duty();
  wire::packet packet;
  packet.mutable_up()->set_incarnation(incarnation_);
  packet.mutable_up()->set_clock_ms(clock_.now_ms());
  if (duty_ != duty::none && may_call_outside()) {
    pulse_upstreams(packet);
    survey_.next_round(duty_ == duty::standby, current());
  }
  pulse_relays(std::move(packet));
}

/// A machine that hears none of its site has probably lost its own link, and calling further only loads that.
bool heartbeats::may_call_outside() {
  if (!relay_selector_.stands_in()) {
    return true;
  }
  const bool allowed = stand_in_budget_.available(clock_.now_ms()) > 0;
  if (allowed) {
    stand_in_budget_.spend(clock_.now_ms());
  }
  return allowed;
}

bool heartbeats::serves_site_peers() const {
  return std::ranges::any_of(subscribers_.regular_subscribers(),
                             [this](node_id each) { return kind_of(view_, each) == peer_kind::site; });
}

void heartbeats::update_duty() {
  const std::vector<node_id>& relays = relay_selector_.relays();
  const auto place = std::ranges::find(relays, view_.self());
  duty now = duty::none;
  if (place != relays.end()) {
    now = place == relays.begin() ? duty::primary : duty::standby;
  }
  if (now == duty::none) {
    upstream_selector_.reset();
  }
  if (std::exchange(duty_, now) != now) {
    constexpr std::array names{"none", "standby", "primary"};
    log::info("relay duty changed", {{"duty", names.at(static_cast<std::size_t>(now))}});
    duty_gauge_.Set(static_cast<double>(now));
  }
}

void heartbeats::pulse_relays(wire::packet packet) {
  wire::pulse& pulse = *packet.mutable_up();
  pulse.set_probe(true);
  send(peers_, relay_selector_.probes(), packet);
  pulse.set_probe(false);
  *pulse.mutable_site_notes() = site_notes_up_.take();
  // Reports and broadcasts are the bulk of the traffic, and are soon sent again, so they take one route.
  *pulse.mutable_reports() = reports_up_.take();
  pulse.set_wants_broadcasts(true);
  for (const node_id relay : relay_selector_.relays()) {
    if (relay != view_.self()) {
      send(peers_, relay, packet);
      pulse.clear_reports();
      pulse.clear_wants_broadcasts();
    }
  }
}

void heartbeats::pulse_upstreams(wire::packet packet) {
  const bool had_lost_origins = upstream_selector_.origins_lost();
  upstream_selector_.next_round(duty_ == duty::standby);
  if (upstream_selector_.origins_lost() && !had_lost_origins) {
    log::warn("no origin is heard: trying neighbouring sites");
    origin_losses_.Increment();
  }
  wire::pulse& pulse = *packet.mutable_up();
  pulse.set_wants_broadcasts(upstream_selector_.origins_lost());
  if (const std::optional<millis> cluster_ms = time_.now_ms()) {
    pulse.set_cluster_ms(*cluster_ms);
    write_held_step(time_, pulse);
  }
  pulse.set_map_epoch(view_.map().epoch());
  wire::packet bare = packet;
  *pulse.mutable_last_seen() = heard_.last_seen();
  *pulse.mutable_reports() = reports_up_.take();
  for (const node_id upstream : upstream_selector_.upstreams()) {
    // An origin that cannot vouch for the feed may still hear, so reports always go to the origins.
    wire::packet& chosen =
        upstream != upstream_selector_.neighbour() || upstream_selector_.origins_lost() ? packet : bare;
    chosen.mutable_up()->set_wants_updates(duty_ == duty::primary &&
                                           upstream == upstream_selector_.upstreams().front());
    send(peers_, upstream, chosen);
  }
}

void heartbeats::hear(node_id from, const wire::pulse& pulse) {
  const bool site_peer = kind_of(view_, from) == peer_kind::site;
  if (site_peer) {
    site_peers_.heard(from);
  }
  // A relay that has lost the origins carries nothing for other sites, or reports could go round between them
  // for ever.
  if (site_peer || !upstream_selector_.origins_lost()) {
    heard_.heard(from);
    heard_.merge(pulse.last_seen());
    for (const wire::note& report : pulse.reports()) {
      reports_up_.put(report);
    }
  }
  if (subscribers_.admit(from, pulse)) {
    wire::packet packet = bare_beat();
    subscribers_.send_beat(from, packet, vouched_ms_);
  }
  if (!pulse.probe() && !next_beat_.pending()) {
    next_beat_.once(max_beat_gap_ms, [this] { beat(); });
  }
  for (const wire::note& note : pulse.site_notes()) {
    site_notes_down_.put(note);
    site_notes_.deliver(note);
  }
}

bool heartbeats::hear(node_id from, const wire::beat& beat) {
  if (beat.incarnation() != incarnation_) {
    return false;
  }
  const bool vouching = beat.has_vouched_ms() && fresh(beat.vouched_ms());
  // An edge without the live feed may have missed a step, so its time is only better than none.
  if (beat.has_time() && (vouching || kind_of(view_, from) == peer_kind::origin || !time_.offset())) {
    time_.add_sample({beat.time().earliest_ms() - clock_.now_ms(), beat.time().max_offset_ms()});
    read_held_step(beat.time(), time_);
  }
  if (kind_of(view_, from) == peer_kind::site) {
    site_peers_.heard(from);
    site_peers_.merge(beat.last_seen());
    relay_selector_.answered(from, vouching || !current());
  } else if (vouching) {
    upstream_selector_.vouched(from, clock_.now_ms() - beat.vouched_ms());
    if (kind_of(view_, from) == peer_kind::origin || serves_site_peers()) {
      stand_in_budget_.add(1, clock_.now_ms());
    }
  }
  for (const wire::note& note : beat.site_notes()) {
    if (note.from() != view_.self() && view_.knows(note.from())) {
      site_notes_.deliver(note);
    }
  }
  for (const wire::note& note : beat.broadcasts()) {
    take_broadcast(note);
  }
  return true;
}

void heartbeats::take_broadcast(const wire::note& note) {
  if (view_.knows(note.from()) && note.from() != view_.self() && broadcasts_.deliver(note) &&
      next_beat_.pending() && broadcast_filter_.passes(note)) {
    broadcasts_down_.put(note);
  }
}

void heartbeats::hear(node_id from, const wire::feed_query& query) {
  wire::packet packet;
  packet.mutable_feed_answer()->set_queried_ms(query.sent_ms());
  packet.mutable_feed_answer()->set_has_feed(current_for_ms() >= outage_spread_ms);
  if (query.lacks_feed() && keys_note_) {
    *packet.mutable_feed_answer()->mutable_keys() = writer_.write(cluster::topic::keys, keys_note_());
  }
  send(peers_, from, packet);
}

void heartbeats::hear(node_id from, const wire::feed_answer& answer) {
  survey_.on_answer(from, answer, current_until_ms());
  if (fresh(answer.queried_ms()) && !answer.has_feed()) {  // the origins are down, and the survey must go on
    stand_in_budget_.add(0.5, clock_.now_ms());
  }
  if (answer.has_keys()) {
    take_broadcast(answer.keys());
  }
}

void heartbeats::level_with(node_id from, const wire::beat& beat) {
  if (beat.has_in_touch_ms()) {
    relays_in_touch_ms_[from] = beat.in_touch_ms();
  } else {
    relays_in_touch_ms_.erase(from);
  }
}

void heartbeats::caught_up_to(millis vouched_ms) {
  if (vouched_ms <= vouched_ms_) {
    return;
  }
  if (!current()) {
    current_since_ms_ = clock_.now_ms();
  }
  vouched_ms_ = vouched_ms;
  if (next_beat_.pending() && vouched_ms - min_advance_ms >= vouch_passed_on_ms_) {
    beat();
  }
}

wire::packet heartbeats::bare_beat() const {
  wire::packet packet;
  packet.mutable_down()->set_confirmed_earlier_ms(vouched_ms_.value_or(0) - confirmed_ms_.value_or(0));
  *packet.mutable_down()->mutable_held() = position_();
  return packet;
}

void heartbeats::beat() {
  wire::packet for_neighbours = bare_beat();
  wire::packet for_site = for_neighbours;
  *for_site.mutable_down()->mutable_site_notes() = site_notes_down_.take();
  *for_site.mutable_down()->mutable_last_seen() = heard_.last_seen();
  const note_list broadcasts = broadcasts_down_.take();
  const note_list none;
  const std::optional<millis> in_touch_ms = survey_.in_touch_ms();

  const std::vector<node_id> subscribers = subscribers_.regular_subscribers();
  for (const node_id subscriber : subscribers) {
    const bool in_site = kind_of(view_, subscriber) == peer_kind::site;
    wire::packet& packet = in_site ? for_site : for_neighbours;
    *packet.mutable_down()->mutable_broadcasts() =
        subscribers_.at(subscriber).wants_broadcasts ? broadcasts : none;
    subscribers_.send_beat(subscriber, packet, vouched_ms_, in_site ? in_touch_ms : std::nullopt);
  }
  vouch_passed_on_ms_ = vouched_ms_;
  next_beat_.stop();
  if (!subscribers.empty()) {
    next_beat_.once(max_beat_gap_ms, [this] { beat(); });
  }
}

}  // namespace touchline::feed
