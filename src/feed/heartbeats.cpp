#include "feed/heartbeats.h"

#include <algorithm>
#include <limits>

#include "util/log.h"
#include "util/metrics.h"

namespace touchline::feed {
namespace {

/// Three origins and a neighbour each beat every 200 ms. This passes on about one of the four.
constexpr millis worthwhile_advance_ms = heartbeat_period_ms - 20;
/// With no word from an origin a relay beats all the same, for the site's gossip.
constexpr millis longest_beat_gap_ms = heartbeat_period_ms + 50;
constexpr millis long_ago_ms = std::numeric_limits<millis>::min();

}  // namespace

peer_roles kinship_of(const cluster::map_view& view, node_id other) {
  if (view.node(other).role() == cluster::origin) {
    return peer_roles::origin;
  }
  return view.node(other).site() == view.own_site() ? peer_roles::site : peer_roles::neighbour;
}

heartbeats::heartbeats(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& view,
                       cluster::cluster_clock& time, std::uint64_t incarnation,
                       std::function<wire::position()> position)
    : clock_(clock),
      peers_(peers),
      view_(view),
      time_(time),
      incarnation_(incarnation),
      position_(std::move(position)) {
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

bool heartbeats::alive(node_id mate) const {
  return mate == view_.self() || mates_.within(mate, alive_ms);
}

std::vector<node_id> heartbeats::suppliers() const {
  std::vector<node_id> nodes = choice_.relays();
  std::erase(nodes, view_.self());
  if (duty_ != duty::none && !outside_.suppliers().empty()) {
    // The site's other relay is the second try, so that old bases can be had with every origin down.
    nodes.insert(nodes.begin(), outside_.suppliers().front());
    nodes.insert(nodes.end(), outside_.suppliers().begin() + 1, outside_.suppliers().end());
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
  audience_.prune();
  choice_.next_round();
  take_up_duty();
  wire::packet packet;
  packet.mutable_up()->set_incarnation(incarnation_);
  packet.mutable_up()->set_clock_ms(clock_.now_ms());
  if (duty_ != duty::none) {
    pulse_outside(packet);
    survey_.next_round(duty_ == duty::standby);
  }
  pulse_relays(std::move(packet));
}

void heartbeats::take_up_duty() {
  const std::vector<node_id>& relays = choice_.relays();
  const auto place = std::ranges::find(relays, view_.self());
  duty now = duty::none;
  if (place != relays.end()) {
    now = place == relays.begin() ? duty::taker : duty::standby;
  }
  if (now == duty::none) {
    outside_.retire();
  }
  if (std::exchange(duty_, now) != now) {
    constexpr std::array names{"none", "standby", "taker"};
    log::info("relay duty changed", {{"duty", names.at(static_cast<std::size_t>(now))}});
    util::gauge("touchline_relay_duty", "2 if this machine takes the feed for its site, 1 if it stands by.")
        .Set(static_cast<double>(now));
  }
}

void heartbeats::pulse_relays(wire::packet packet) {
  wire::pulse& pulse = *packet.mutable_up();
  pulse.set_probe(true);
  send(peers_, choice_.probes(), packet);
  pulse.set_probe(false);
  *pulse.mutable_site_notes() = site_notes_up_.take();
  // Reports and bulletins are the bulk of the traffic, and are soon sent again, so they take one route.
  *pulse.mutable_reports() = reports_up_.take();
  pulse.set_wants_bulletins(true);
  for (const node_id relay : choice_.relays()) {
    if (relay != view_.self()) {
      send(peers_, relay, packet);
      pulse.clear_reports();
      pulse.clear_wants_bulletins();
    }
  }
}

void heartbeats::pulse_outside(wire::packet packet) {
  const bool was_stranded = outside_.stranded();
  outside_.next_round(duty_ == duty::standby);
  if (outside_.stranded() && !was_stranded) {
    log::warn("no origin is heard: trying neighbouring sites");
    util::counter("touchline_feed_stranded_total", "Times that this relay lost every origin.").Increment();
  }
  wire::pulse& pulse = *packet.mutable_up();
  pulse.set_wants_bulletins(outside_.stranded());
  if (const std::optional<millis> cluster_ms = time_.now_ms()) {
    pulse.set_cluster_ms(*cluster_ms);
  }
  wire::packet bare = packet;
  *pulse.mutable_roll() = heard_.roll();
  *pulse.mutable_reports() = reports_up_.take();
  for (const node_id supplier : outside_.suppliers()) {
    // An origin that cannot vouch for the feed may still hear, so reports always go to the origins.
    wire::packet& chosen = supplier != outside_.neighbour() || outside_.stranded() ? packet : bare;
    chosen.mutable_up()->set_wants_updates(duty_ == duty::taker && supplier == outside_.suppliers().front());
    send(peers_, supplier, chosen);
  }
}

void heartbeats::hear(node_id from, const wire::pulse& pulse) {
  const bool mate = kinship_of(view_, from) == peer_roles::site;
  if (mate) {
    mates_.heard(from);
  }
  // A stranded relay carries nothing for other sites, or reports could go round between them for ever.
  if (mate || !outside_.stranded()) {
    heard_.heard(from);
    heard_.merge(pulse.roll());
    for (const wire::note& report : pulse.reports()) {
      reports_up_.put(report);
    }
  }
  if (audience_.admit(from, pulse)) {
    wire::packet packet = bare_beat();
    audience_.send_beat(from, packet, vouched_ms_);
  }
  if (!pulse.probe() && !next_beat_.pending()) {
    next_beat_.once(longest_beat_gap_ms, [this] { beat(); });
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
  if (beat.has_time() && (vouching || kinship_of(view_, from) == peer_roles::origin || !time_.offset())) {
    time_.add_sample({beat.time().earliest_ms() - clock_.now_ms(), beat.time().max_offset_ms()});
  }
  if (kinship_of(view_, from) == peer_roles::site) {
    mates_.heard(from);
    mates_.merge(beat.roll());
    choice_.answered(from, vouching || !current());
  } else if (vouching) {
    outside_.vouched(from);
  }
  for (const wire::note& note : beat.site_notes()) {
    if (note.from() != view_.self() && view_.knows(note.from())) {
      site_notes_.deliver(note);
    }
  }
  for (const wire::note& note : beat.bulletins()) {
    if (view_.knows(note.from()) && bulletins_.deliver(note) && next_beat_.pending() && sieve_.passes(note)) {
      bulletins_down_.put(note);
    }
  }
  return true;
}

void heartbeats::hear(node_id from, const wire::feed_query& query) {
  wire::packet packet;
  packet.mutable_feed_answer()->set_queried_ms(query.sent_ms());
  packet.mutable_feed_answer()->set_has_feed(current() &&
                                             clock_.now_ms() - current_since_ms_ >= outage_spread_ms);
  send(peers_, from, packet);
}

void heartbeats::hear(node_id from, const wire::feed_answer& answer) {
  survey_.on_answer(from, answer, current_until_ms());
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
  if (next_beat_.pending() && vouched_ms - worthwhile_advance_ms >= vouch_passed_on_ms_) {
    beat();
  }
}

wire::packet heartbeats::bare_beat() const {
  wire::packet packet;
  *packet.mutable_down()->mutable_held() = position_();
  return packet;
}

void heartbeats::beat() {
  wire::packet for_neighbours = bare_beat();
  wire::packet for_mates = for_neighbours;
  *for_mates.mutable_down()->mutable_site_notes() = site_notes_down_.take();
  *for_mates.mutable_down()->mutable_roll() = heard_.roll();
  const note_list bulletins = bulletins_down_.take();
  const note_list none;
  const std::optional<millis> in_touch_ms = survey_.in_touch_ms();

  const std::vector<node_id> listeners = audience_.regulars();
  for (const node_id listener : listeners) {
    const bool in_site = kinship_of(view_, listener) == peer_roles::site;
    wire::packet& packet = in_site ? for_mates : for_neighbours;
    *packet.mutable_down()->mutable_bulletins() = audience_.at(listener).wants_bulletins ? bulletins : none;
    audience_.send_beat(listener, packet, vouched_ms_, in_site ? in_touch_ms : std::nullopt);
  }
  vouch_passed_on_ms_ = vouched_ms_;
  next_beat_.stop();
  if (!listeners.empty()) {
    next_beat_.once(longest_beat_gap_ms, [this] { beat(); });
  }
}

}  // namespace touchline::feed
