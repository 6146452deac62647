#include "rehearsal/load/virtual_viewer.h"

#include <fmt/format.h>

#include <cmath>

namespace touchline::rehearsal {
namespace {

/// A join that has no 201 by then counts as refused, whatever the reason.
constexpr millis join_deadline_ms = 1000;

player::player_kind kind_of(manner habit, bool released) {
  if (habit == manner::stock) {
    return player::player_kind::stock;
  }
  return released ? player::player_kind::released : player::player_kind::live;
}

}  // namespace

manner virtual_viewer::draw_manner(const viewer_context& shared, rng own) {
  const manner drawn = shared.people.draw_manner(own);
  return shared.peer && drawn == manner::stock ? manner::live : drawn;
}

combination virtual_viewer::first_choice(const viewer_context& shared, site_id nearest, const rng& own) {
  rng taste = own.fork(tastes);
  return shared.people.draw_choice(taste, nearest);
}

virtual_viewer::virtual_viewer(viewer_context& shared, site_id nearest, rng own)
    : ground_(shared),
      dice_(own),
      record_{.nearest_site = nearest, .habit = draw_manner(shared, own)},
      viewer_(shared.group, *this, kind_of(record_.habit, shared.released_player)),
      join_timer_(shared.group.loop()),
      change_timer_(shared.group.loop()),
      stall_timer_(shared.group.loop()) {}

millis virtual_viewer::arrive() {
  const combination choice = first_choice(ground_, record_.nearest_site, dice_);
  record_.preferences.confirmed.push_back({.choice = choice});
  record_.join_sent_ms = ground_.time.now_ms();
  if (ground_.peer) {
    const segment_number published = ground_.facts.segment_count();
    viewer_.attach({door(0) + peer_path(choice)}, published - std::min<segment_number>(published, 1));
  } else {
    const std::string member = fmt::format("viewer-{:x}", dice_.fork(member_id).below(~std::uint64_t{0}));
    viewer_.join(ctl::mint_member_token(ground_.names.file().member_secret, member),
                 ground_.names.names(choice));
  }
  plan_change(0);
  if (record_.habit == manner::slow) {
    plan_stall(0);
  }
  return dice_.fork(stay).gap_ms(ground_.play.audience.leaves_per_hour);
}

void virtual_viewer::leave() {
  leave(dice_.fork(farewell).chance(0.5));
}

void virtual_viewer::leave(bool goodbye) {
  join_timer_.stop();
  change_timer_.stop();
  stall_timer_.stop();
  wanted_.reset();
  viewer_.leave(goodbye && !ground_.peer);
  if (std::exchange(present_, false)) {
    --ground_.watching;
    ground_.referee.take_departure(record_, ground_.time.now_ms());
  }
}

void virtual_viewer::plan_change(std::uint32_t nth) {
  rng own = dice_.fork(changes).fork(nth);
  const millis gap_ms = own.gap_ms(ground_.play.audience.changes_per_hour);
  change_timer_.once(gap_ms, [this, nth, own]() mutable {
    change_anyhow(own);
    plan_change(nth + 1);
  });
}

void virtual_viewer::plan_stall(std::uint32_t nth) {
  rng own = dice_.fork(stalls).fork(nth);
  const millis stall_ms = own.between(5000, 20000);
  const bool stop_reading = own.chance(0.5);
  stall_timer_.once(own.between(3000, 30000), [this, nth, stall_ms, stop_reading] {
    viewer_.stall(stall_ms, stop_reading);
    stall_timer_.once(stall_ms + segment_period_ms, [this, nth] { plan_stall(nth + 1); });
  });
}

void virtual_viewer::change_anyhow(rng& from) {
  const combination was = record_.preferences.confirmed.back().choice;
  const std::uint64_t which = from.below(3);
  combination choice = was;
  for (int tries = 0; tries < 8 && choice == was; ++tries) {
    const combination drawn = ground_.people.draw_choice(from, record_.nearest_site);
    choice = {which == 0 ? drawn.language : was.language, which == 1 ? drawn.stats : was.stats,
              which == 2 ? drawn.sponsor : was.sponsor};
  }
  change_to(choice);
}

void virtual_viewer::change_to(combination choice) {
  if (present_) {
    wanted_ = choice;
    send_change();
  }
}

void virtual_viewer::send_change() {
  if (changing_ || !wanted_ || ground_.peer) {
    return;
  }
  changing_ = true;
  const combination choice = *std::exchange(wanted_, std::nullopt);
  record_.preferences.pending = choice;
  const bool elsewhere = dice_.fork(devices)
                             .fork(record_.preferences.confirmed.size())
                             .chance(ground_.play.audience.other_device_share);
  viewer_.session().change_preferences(
      ground_.names.names(choice), elsewhere,
      [this, choice, sent_ms = ground_.time.now_ms()](std::uint64_t version) {
        change_confirmed(choice, version, sent_ms);
      });
}

void virtual_viewer::change_confirmed(combination choice, std::uint64_t version, millis sent_ms) {
  const millis now_ms = ground_.time.now_ms();
  preference_history& history = record_.preferences;
  if (version <= history.confirmed.back().version) {
    complain(topic::preferences, viewer_.session().origin(),
             fmt::format("a change got version {}, after one was confirmed with {}", version,
                         history.confirmed.back().version));
  }
  history.confirmed.push_back({.version = version, .choice = choice, .confirmed_ms = now_ms});
  history.pending.reset();
  ground_.results.add(count::changes);
  ground_.results.time(timing::change, now_ms - sent_ms);
  changing_ = false;
  send_change();
}

void virtual_viewer::lose_connection() {
  record_.unsettled = true;
  viewer_.lose_connection();
}

std::string virtual_viewer::peer_path(combination choice) const {
  const auto [language, stats, sponsor] = ground_.names.names(choice);
  return fmt::format("/v1/peer/{}/{}/{}/{}", ground_.group.match(), language, stats, sponsor);
}

std::string virtual_viewer::door(unsigned attempt) {
  // As with DNS failover: two tries at the nearest site, and then the next nearest ones.
  constexpr std::array<std::size_t, 5> nearness = {0, 0, 1, 2, 3};
  const std::vector<site_id>& sites = ground_.names.by_nearness(record_.nearest_site);
  const std::vector<node_index>& machines =
      ground_.names.machines(sites[nearness.at(attempt % nearness.size()) % sites.size()]);
  return ground_.names.url(machines[(dice_.fork(doors).below(machines.size()) + attempt) % machines.size()]);
}

millis virtual_viewer::round_trip_ms(std::string_view origin) {
  const std::optional<site_id> site =
      ground_.site_distances ? ground_.names.site_of(ground_.names.node_at(origin)) : std::nullopt;
  return std::lround(ground_.play.network.viewer_rtt_ms +
                     (site ? ground_.names.distance_ms(record_.nearest_site, *site) : 0));
}

void virtual_viewer::join_began() {
  if (!join_timer_.pending()) {
    record_.join_sent_ms = ground_.time.now_ms();
    join_timer_.once(join_deadline_ms, [this] {
      ground_.results.add(count::joins_refused, ground_.facts.second(record_.join_sent_ms));
    });
  }
}

void virtual_viewer::joined(std::string_view session, std::string_view origin, segment_number next) {
  join_timer_.stop();
  present_ = true;
  ++ground_.watching;
  record_.session = session;
  record_.joined_ms = ground_.time.now_ms();
  record_.next = next;
  record_.node = ground_.names.node_at(origin);
  ground_.referee.take_join(record_);
  ground_.results.add(count::joins, ground_.facts.second(record_.joined_ms));
  ground_.results.time(timing::join, record_.joined_ms - record_.join_sent_ms);
}

void virtual_viewer::join_failed(int status, std::string_view detail) {
  if (status != 0 && status != 503) {
    complain(topic::error, {}, fmt::format("a join got {}: {}", status, detail));
  }
}

void virtual_viewer::delivered(const player::delivery& answer) {
  player::delivery got = answer;
  for (millis* time_ms : {&got.asked_ms, &got.sent_ms, &got.received_ms}) {
    *time_ms = ground_.time.from_own(*time_ms);
  }
  if (got.arrived_ms) {
    got.arrived_ms = ground_.time.from_server(ground_.names.node_at(got.origin), *got.arrived_ms);
  }
  ground_.referee.take(record_, got);
  if (got.box && !got.box->receipt.empty() &&
      dice_.fork(repeats).fork(got.number).chance(ground_.play.audience.repeat_ack_share)) {
    ground_.group.when_idle([this, number = got.number] { viewer_.session().repeat_ack(number); });
  }
  if (ground_.peer && wanted_) {
    viewer_.session().set_path(peer_path(*wanted_));
    change_confirmed(*std::exchange(wanted_, std::nullopt), record_.preferences.confirmed.size(),
                     got.received_ms);
  }
}

void virtual_viewer::note_miss(std::string_view origin, int status) {
  constexpr std::size_t max_misses = 10;
  if (record_.misses.size() == max_misses) {
    record_.misses.erase(record_.misses.begin());
  }
  record_.misses.push_back({ground_.names.node_at(origin), status, ground_.time.now_ms()});
}

void virtual_viewer::hedged(std::string_view origin) {
  ground_.results.add(count::hedges, ground_.facts.second(ground_.time.now_ms()));
  note_miss(origin, miss::hedged);
}

void virtual_viewer::undelivered(segment_number number, int status, std::string_view origin) {
  ground_.results.add(count::undelivered, static_cast<std::uint32_t>(status));
  note_miss(origin, status);
  if (status == 204) {
    if (ground_.facts.off_air() && number >= ground_.facts.segment_count()) {
      constexpr millis until_sent_home_ms = 600'000;
      stall_timer_.stop();
      viewer_.stall(until_sent_home_ms, false);
    }
    return;
  }
  ground_.results.add(count::failures, ground_.facts.second(ground_.time.now_ms()));
  // The match never ends under a viewer, none is five minutes behind, and none asks beyond the next number.
  if (status == 404 || status == 410 || status == 200) {
    complain(topic::sequence, origin,
             status == 200 ? "its playlist does not list consecutive segments"
                           : fmt::format("segment {} got {}", number, status));
  } else if (status != 0 && status != 307 && status != 503) {
    complain(topic::error, origin, fmt::format("segment {} got {}", number, status));
  }
}

void virtual_viewer::listed(const player::playlist_span& span, millis sent_ms, std::string_view origin) {
  const wire::segment* unlisted = ground_.facts.segment(span.end);
  const millis at_ms = ground_.time.from_own(sent_ms);
  if (span.end < listed_end_) {
    complain(topic::sequence, origin,
             fmt::format("its playlist went back from {} segments to {}", listed_end_, span.end));
  } else if (unlisted != nullptr && at_ms - unlisted->published_ms() > promised_video_ms &&
             !ground_.facts.origins_lost(unlisted->published_ms(), at_ms)) {
    complain(
        topic::delay, origin,
        fmt::format("its playlist lacks segment {} after {} ms", span.end, at_ms - unlisted->published_ms()));
  }
  listed_end_ = std::max(listed_end_, span.end);
}

void virtual_viewer::acknowledged(segment_number number, std::string_view sponsor) {
  const std::uint16_t index = ground_.names.find_sponsor(sponsor).value_or(0);
  if (runs_.empty() || runs_.back().last + 1 != number || runs_.back().sponsor != index) {
    runs_.push_back({.first = number, .sponsor = index});
  }
  runs_.back().last = number;
  ++ground_.unconfirmed;
  ground_.results.add(count::acknowledged, index);
  ground_.results.add(count::acknowledged_at, ground_.facts.steps(ground_.time.now_ms(), tick_ms));
}

void virtual_viewer::confirmed(segment_number /*number*/) {
  --ground_.unconfirmed;
  ground_.results.add(count::confirmed_at, ground_.facts.steps(ground_.time.now_ms(), tick_ms));
}

void virtual_viewer::confirmed_unasked(segment_number number) {
  complain(topic::impressions, viewer_.session().origin(),
           fmt::format("segment {} was confirmed, but never acknowledged", number));
}

void virtual_viewer::write_refused(int status, std::string_view detail) {
  complain(topic::error, viewer_.session().origin(), fmt::format("a write got {}: {}", status, detail));
}

void virtual_viewer::complain(topic about, std::string_view origin, std::string_view what) {
  ground_.results.find(about, [&] {
    return fmt::format("session {} at {}, {:.3f} s: {}", record_.session,
                       ground_.names.name(ground_.names.node_at(origin)),
                       static_cast<double>(ground_.time.now_ms() - ground_.facts.start_ms()) / 1000, what);
  });
}

wire::session_record virtual_viewer::acknowledged_runs() const {
  wire::session_record all;
  all.set_session(record_.session);
  for (const run& each : runs_) {
    wire::run& added = *all.add_runs();
    added.set_first(each.first);
    added.set_last(each.last);
    added.set_sponsor(ground_.names.catalogue().sponsors(each.sponsor));
  }
  return all;
}

}  // namespace touchline::rehearsal
