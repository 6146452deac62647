#include "rehearsal/load/virtual_viewer.h"

#include <fmt/format.h>

#include <cmath>

#include "ads/pod.h"
#include "rehearsal/checker/acknowledged_ads.h"
#include "rehearsal/checker/ad_checker.h"
#include "render/ownership.h"

namespace touchline::rehearsal {
namespace {

/// A join that has no 201 by then counts as refused, whatever the reason.
constexpr millis join_deadline_ms = 1000;

player::player_kind kind_of(behaviour kind, bool released) {
  if (uses_playlist(kind)) {
    return player::player_kind::stock;
  }
  return released ? player::player_kind::released : player::player_kind::live;
}

behaviour draw_behaviour(const audience& population, rng own) {
  return population.draw_behaviour(own);
}

/// What an answer takes of a link, if it is sent once and in full packets.
std::uint64_t wire_bytes(const player::segment_parts& body) {
  constexpr std::uint64_t framing_bytes = 700;  // of HTTP, TLS and the boxes
  constexpr std::uint64_t packet_payload_bytes = 1448;
  constexpr std::uint64_t packet_header_bytes = 66;
  const std::uint64_t bytes =
      framing_bytes + body.viewer_json.size() + body.descriptor.size() + body.proof.size() + body.base.size();
  return bytes + (packet_header_bytes * ((bytes + packet_payload_bytes - 1) / packet_payload_bytes));
}

}  // namespace

combination virtual_viewer::first_choice(const viewer_context& shared, site_id nearest, const rng& own) {
  rng first_draw = own.fork(first_choices);
  return shared.population.draw_choice(first_draw, nearest);
}

node_index virtual_viewer::likely_machine(const viewer_context& shared, site_id nearest, const rng& own) {
  const std::vector<node_index>& machines = shared.names.machines(nearest);
  return shared.peer ? machines[own.fork(join_origins).below(machines.size())]
                     : render::owner_of(first_choice(shared, nearest, own), shared.names.catalogue(),
                                        machines, [](node_id) { return true; });
}

virtual_viewer::virtual_viewer(viewer_context& shared, site_id nearest, rng own, std::uint64_t seat)
    : context_(shared),
      rng_(own),
      record_{.nearest_site = nearest, .kind = draw_behaviour(shared.population, own)},
      line_(shared.line_for ? shared.line_for(nearest, seat) : nullptr),
      viewer_(line_ ? line_->group : shared.group_near(nearest), *this,
              kind_of(record_.kind, shared.released_player)),
      tracks_(line_ ? line_->group : shared.group_near(nearest), viewer_.session(), *this),
      join_timer_(shared.group.loop()),
      change_timer_(shared.group.loop()),
      stall_timer_(shared.group.loop()) {}

millis virtual_viewer::arrive() {
  const combination choice = first_choice(context_, record_.nearest_site, rng_);
  record_.preferences.confirmed.push_back({.choice = choice});
  record_.first_join_sent_ms = record_.join_sent_ms = context_.time.now_ms();
  if (!context_.settings.ladder.rungs.empty()) {
    choose_rendition(rng_.fork(renditions));
  }
  if (record_.kind == behaviour::one_url) {
    viewer_.use_only_playlist_url();
  }
  if (context_.peer) {
    const segment_number published = context_.facts.segment_count();
    const segment_number behind = uses_playlist(record_.kind) ? player::stock_lag_segments : 1;
    viewer_.attach({join_origin(0) + peer_path(choice)}, published - std::min(published, behind));
  } else {
    const std::string member = fmt::format("viewer-{:x}", rng_.fork(member_id).below(~std::uint64_t{0}));
    viewer_.join(ctl::mint_member_token(context_.names.file().member_secret, member),
                 context_.names.names(choice));
  }
  plan_change(0);
  if (record_.kind == behaviour::slow) {
    plan_stall(0);
  } else if (rng own = rng_.fork(rewinds);
             !context_.peer && own.chance(context_.settings.audience.rewind_share)) {
    rewinder_.emplace(own.chance(0.5));
  }
  return rng_.fork(stay).gap_ms(context_.settings.audience.leaves_per_hour);
}

void virtual_viewer::leave() {
  leave(rng_.fork(departure).chance(0.5));
}

void virtual_viewer::leave(bool goodbye) {
  join_timer_.stop();
  change_timer_.stop();
  stall_timer_.stop();
  wanted_.reset();
  tracks_.stop();
  viewer_.leave(goodbye && !context_.peer);
  if (std::exchange(present_, false)) {
    --context_.watching;
  }
  context_.checker.take_departure(record_, context_.time.now_ms());
}

void virtual_viewer::plan_change(std::uint32_t nth) {
  rng own = rng_.fork(changes).fork(nth);
  const millis gap_ms = own.gap_ms(context_.settings.audience.changes_per_hour);
  change_timer_.once(gap_ms, [this, nth, own]() mutable {
    change_anyhow(own);
    plan_change(nth + 1);
  });
}

void virtual_viewer::plan_stall(std::uint32_t nth) {
  rng own = rng_.fork(stalls).fork(nth);
  const millis stall_ms = own.between(5000, 20000);
  const bool stop_reading = own.chance(0.5);
  stall_timer_.once(own.between(3000, 30000), [this, nth, stall_ms, stop_reading] {
    viewer_.stall(stall_ms, stop_reading);
    stall_timer_.once(stall_ms + segment_period_ms, [this, nth] { plan_stall(nth + 1); });
  });
}

void virtual_viewer::change_anyhow(rng& from) {
  const combination was = record_.preferences.confirmed.back().choice;
  const std::uint64_t which = from.below(context_.settings.match.pictures ? 4 : 3);
  combination choice = was;
  for (int tries = 0; tries < 8 && choice == was; ++tries) {
    const combination drawn = context_.population.draw_choice(from, record_.nearest_site);
    choice = {which == 0 ? drawn.language : was.language, which == 1 ? drawn.stats : was.stats,
              which == 2 ? drawn.sponsor : was.sponsor, 0, which == 3 ? drawn.picture : was.picture};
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
  if (changing_ || !wanted_ || context_.peer) {
    return;
  }
  changing_ = true;
  const combination choice = *std::exchange(wanted_, std::nullopt);
  record_.preferences.pending = choice;
  const bool elsewhere = rng_.fork(devices)
                             .fork(record_.preferences.confirmed.size())
                             .chance(context_.settings.audience.other_device_share);
  viewer_.session().change_preferences(
      context_.names.names(choice), elsewhere,
      [this, choice, sent_ms = context_.time.now_ms()](std::uint64_t version) {
        change_confirmed(choice, version, sent_ms);
      });
}

void virtual_viewer::change_confirmed(combination choice, std::uint64_t version, millis sent_ms) {
  const millis now_ms = context_.time.now_ms();
  preference_history& history = record_.preferences;
  if (version <= history.confirmed.back().version) {
    report_finding(topic::preferences, viewer_.session().origin(),
                   fmt::format("a change got version {}, after one was confirmed with {}", version,
                               history.confirmed.back().version));
  }
  history.confirmed.push_back({.version = version, .choice = choice, .confirmed_ms = now_ms});
  history.pending.reset();
  context_.results.add(count::changes);
  context_.results.time(timing::change, now_ms - sent_ms);
  changing_ = false;
  send_change();
}

void virtual_viewer::lose_connection() {
  record_.unsettled = true;
  viewer_.lose_connection();
}

std::string virtual_viewer::peer_path(combination choice) const {
  const auto [language, stats, sponsor, picture] = context_.names.names(choice);
  return fmt::format("/v1/peer/{}/{}/{}/{}", context_.group.match(), language, stats, sponsor);
}

std::string virtual_viewer::join_origin(unsigned attempt) {
  // As with DNS failover: two tries at the nearest site, and then the next nearest ones.
  constexpr std::array<std::size_t, 5> nearness = {0, 0, 1, 2, 3};
  const std::vector<site_id>& sites = context_.names.by_nearness(record_.nearest_site);
  const std::vector<node_index>& machines =
      context_.names.machines(sites[nearness.at(attempt % nearness.size()) % sites.size()]);
  return context_.names.url(
      machines[(rng_.fork(join_origins).below(machines.size()) + attempt) % machines.size()]);
}

millis virtual_viewer::round_trip_ms(std::string_view origin) {
  if (!context_.site_groups.empty()) {
    return 0;
  }
  const std::optional<site_id> site =
      context_.site_distances ? context_.names.site_of(context_.names.node_at(origin)) : std::nullopt;
  return std::lround(context_.settings.network.viewer_rtt_ms +
                     (site ? context_.names.distance_ms(record_.nearest_site, *site) : 0));
}

void virtual_viewer::join_began() {
  if (!join_timer_.pending()) {
    record_.join_sent_ms = context_.time.now_ms();
    join_timer_.once(join_deadline_ms, [this] {
      context_.results.add(count::joins_refused, context_.facts.second(record_.join_sent_ms));
    });
  }
}

void virtual_viewer::joined(std::string_view session, std::string_view origin, segment_number next) {
  join_timer_.stop();
  present_ = true;
  ++context_.watching;
  record_.session = session;
  record_.joined_ms = context_.time.now_ms();
  record_.next = next;
  record_.node = context_.names.node_at(origin);
  context_.checker.take_join(record_);
  context_.results.add(count::joins, context_.facts.second(record_.joined_ms));
  context_.results.time(timing::join, record_.joined_ms - record_.join_sent_ms);
}

void virtual_viewer::join_failed(int status, std::string_view detail) {
  if (status != 0 && status != 503) {
    report_finding(topic::error, {}, fmt::format("a join got {}: {}", status, detail));
  }
}

void virtual_viewer::delivered(const player::delivery& response) {
  player::delivery got = response;
  for (millis* time_ms : {&got.wanted_ms, &got.sent_ms, &got.received_ms}) {
    *time_ms = context_.time.from_own(*time_ms);
  }
  if (got.arrived_ms) {
    got.arrived_ms = context_.time.from_server(context_.names.node_at(got.origin), *got.arrived_ms);
  }
  if (context_.settings.match.encrypted && !context_.key.known()) {
    context_.key.fetch(got.origin, viewer_.session().path(), context_.group.http());
    context_.checker.decrypt_with(context_.key);
  }
  const bool has_receipt = got.box && !got.box->receipt.empty();
  context_.checker.take(record_, got);
  for (const player::segment_parts& each : got.pieces()) {
    context_.results.add(count::answer_bytes, context_.facts.second(got.received_ms),
                         got.from_cdn ? 0 : wire_bytes(each));
  }
  if (!context_.settings.ladder.rungs.empty()) {
    follow_ladder(got);
  }
  if (has_receipt &&
      rng_.fork(repeats).fork(got.number).chance(context_.settings.audience.repeat_ack_share)) {
    context_.group.when_idle([this, number = got.number] { viewer_.session().repeat_ack(number); });
  }
  if (rewinder_) {
    seek_after(got.number);
  }
  if (context_.peer && wanted_) {
    viewer_.session().set_path(peer_path(*wanted_));
    change_confirmed(*std::exchange(wanted_, std::nullopt), record_.preferences.confirmed.size(),
                     got.received_ms);
  }
}

void virtual_viewer::seek_after(segment_number delivered) {
  const match_facts& facts = context_.facts;
  const bool past_halfway = 2 * facts.second(context_.time.now_ms()) >= context_.settings.duration_s;
  if (const auto jump =
          rewinder_->after(delivered, past_halfway, facts.first_goal(), facts.segment_count() - 1)) {
    record_.sought = jump->to;
    record_.rewound = jump->is_back;
    jump->is_back ? viewer_.rewind_to(jump->to) : viewer_.return_to_live(jump->to);
  }
}

void virtual_viewer::choose_rendition(rng from) {
  // As players do, it leaves some of its line for the sound and for catching up.
  constexpr double usable = 0.7;
  const std::vector<ingest::rung>& rungs = context_.settings.ladder.rungs;
  std::size_t chosen = from.below(rungs.size());
  while (line_ && chosen + 1 < rungs.size() && rungs[chosen].kbit_s > usable * line_->mbit_s * 1000) {
    ++chosen;
  }
  record_.rendition = static_cast<track_id>(chosen);
  viewer_.set_track(record_.rendition);
  has_init_ = false;
}

void virtual_viewer::follow_ladder(const player::delivery& got) {
  if (!std::exchange(has_init_, true)) {
    fetch_init(record_.rendition);
    fetch_key();
  }
  if (context_.settings.ladder.commentaries > 0) {
    fetch_commentary(got);
  }
  constexpr double segments_an_hour = 3.6e6 / segment_period_ms;
  if (rng own = rng_.fork(renditions).fork(got.number);
      own.chance(context_.settings.audience.rendition_changes_per_hour / segments_an_hour)) {
    choose_rendition(own);
  }
}

void virtual_viewer::fetch_init(track_id track) {
  tracks_.fetch(player::track_folder(track) + "init.mp4",
                [this, track](int status, std::string_view body, std::string_view origin) {
                  if (status == 200) {
                    context_.checker.tracks().take_init(
                        track, body, context_.settings.match.encrypted ? &context_.key : nullptr,
                        context_.names.node_at(origin));
                  } else if (status != 0) {
                    report_finding(topic::bytes, origin, fmt::format("init.mp4 got {}", status));
                  }
                });
}

void virtual_viewer::fetch_key() {
  if (context_.key.known()) {
    tracks_.fetch(context_.key.file(), [this](int status, std::string_view body, std::string_view origin) {
      if (status != 0 && !context_.key.is(body)) {
        report_finding(topic::bytes, origin, fmt::format("the content key got {}, and not the key", status));
      }
    });
  }
}

/// In the viewer's language if there is one, and otherwise the first.
void virtual_viewer::fetch_commentary(const player::delivery& picture) {
  const auto& [rungs, commentaries, range, surround] = context_.settings.ladder;
  const std::uint32_t language = record_.preferences.confirmed.back().choice.language;
  commentary_answer answer{.session = record_.session,
                           .number = picture.number,
                           .commentary = language < commentaries ? language : 0,
                           .wanted_ms = context_.time.now_ms()};
  const auto track = static_cast<track_id>(rungs.size() + answer.commentary);
  if (std::exchange(commentary_track_, track) != track) {
    fetch_init(track);
  }
  tracks_.fetch(fmt::format("{}{}.m4s", player::track_folder(track), picture.number),
                [this, answer](int status, std::string_view body, std::string_view origin) mutable {
                  answer.node = context_.names.node_at(origin);
                  answer.status = status;
                  const std::string decrypted =
                      context_.settings.match.encrypted ? context_.key.decrypt(body) : "";
                  body = context_.settings.match.encrypted ? decrypted : body;
                  answer.digest = digest_of_sound(body);
                  answer.sound = longest_break_s(context_.settings) > 0 ? body : "";
                  answer.received_ms = context_.time.now_ms();
                  if (record_.stranded_ms < answer.wanted_ms) {
                    context_.checker.tracks().take_commentary(std::move(answer));
                  }
                });
}

void virtual_viewer::note_miss(std::string_view origin, int status) {
  constexpr std::size_t max_misses = 10;
  if (record_.misses.size() == max_misses) {
    record_.misses.erase(record_.misses.begin());
  }
  record_.misses.push_back({context_.names.node_at(origin), status, context_.time.now_ms()});
}

void virtual_viewer::cdn_failed(int status) {
  const millis now_ms = context_.time.now_ms();
  context_.results.add(count::cdn_failures);
  if (cdn_is_down_at(context_.settings, static_cast<double>(now_ms - context_.facts.start_ms()) / 1000)) {
    record_.stranded_ms = now_ms;
  } else if (status != 0 && status != 503) {  // as with an edge, those are judged by the wait
    report_finding(status == 404 || status == 410 ? topic::sequence : topic::error, {},
                   fmt::format("the CDN gave {}", status));
  }
}

void virtual_viewer::hedged(std::string_view origin) {
  context_.results.add(count::hedges, context_.facts.second(context_.time.now_ms()));
  note_miss(origin, miss::hedged);
}

void virtual_viewer::undelivered(segment_number number, int status, std::string_view origin) {
  context_.results.add(count::undelivered, static_cast<std::uint32_t>(status));
  note_miss(origin, status);
  if (status == 204) {
    if (context_.facts.feed_ended() && number >= context_.facts.segment_count()) {
      constexpr millis until_dismissed_ms = 600'000;
      stall_timer_.stop();
      viewer_.stall(until_dismissed_ms, false);
    }
    return;
  }
  context_.results.add(count::failures, context_.facts.second(context_.time.now_ms()));
  // The match never ends under a viewer, none is five minutes behind, and none asks beyond the next number.
  if (status == 404 || status == 410 || status == 200) {
    report_finding(topic::sequence, origin,
                   status == 200 ? "its playlist does not list consecutive segments"
                                 : fmt::format("segment {} got {}", number, status));
  } else if (status != 0 && (status != 307 || record_.kind == behaviour::one_url) && status != 503) {
    report_finding(topic::error, origin, fmt::format("segment {} got {}", number, status));
  }
}

void virtual_viewer::listed(const player::playlist_span& span, millis sent_ms, std::string_view origin) {
  const wire::segment* unlisted = context_.facts.segment(span.end);
  const millis at_ms = context_.time.from_own(sent_ms);
  if (span.end < listed_end_) {
    report_finding(topic::sequence, origin,
                   fmt::format("its playlist went back from {} segments to {}", listed_end_, span.end));
  } else if (unlisted != nullptr &&
             context_.facts.judged_ms(unlisted->published_ms(), at_ms) > promised_video_ms) {
    report_finding(
        topic::delay, origin,
        fmt::format("its playlist lacks segment {} after {} ms", span.end, at_ms - unlisted->published_ms()));
  }
  listed_end_ = std::max(listed_end_, span.end);
}

void virtual_viewer::acknowledged(segment_number number, std::string_view sponsor) {
  if (rewinder_ && std::ranges::any_of(
                       runs_, [&](const run& each) { return each.first <= number && number <= each.last; })) {
    return;  // it counts once, for the sponsor that it showed first
  }
  unconfirmed_.push_back(number);
  // Only an ad has a receipt and no sponsor.
  const std::uint16_t index = sponsor.empty() ? no_sponsor : context_.names.find_sponsor(sponsor).value_or(0);
  if (runs_.empty() || runs_.back().last + 1 != number || runs_.back().sponsor != index) {
    runs_.push_back({.first = number, .sponsor = index});
  }
  runs_.back().last = number;
  ++context_.unconfirmed;
  if (index == no_sponsor) {
    context_.checker.take_ad_receipt(record_, number);
    return;
  }
  context_.results.add(count::acknowledged, index);
  context_.results.add(count::acknowledged_at, context_.facts.steps(context_.time.now_ms(), tick_ms));
}

void virtual_viewer::confirmed(segment_number number) {
  auto* const awaited = std::ranges::find(unconfirmed_, number);
  if (awaited == unconfirmed_.end()) {
    return;
  }
  unconfirmed_.erase(awaited);
  --context_.unconfirmed;
  const auto in = std::find_if(runs_.rbegin(), runs_.rend(),
                               [&](const run& each) { return each.first <= number && number <= each.last; });
  context_.results.add(count::confirmed_at, context_.facts.steps(context_.time.now_ms(), tick_ms),
                       in->sponsor == no_sponsor ? 0 : 1);
}

void virtual_viewer::confirmed_unacknowledged(segment_number number) {
  report_finding(topic::impressions, viewer_.session().origin(),
                 fmt::format("segment {} was confirmed, but never acknowledged", number));
}

void virtual_viewer::write_refused(int status, std::string_view detail) {
  report_finding(topic::error, viewer_.session().origin(), fmt::format("a write got {}: {}", status, detail));
}

void virtual_viewer::report_finding(topic about, std::string_view origin, std::string_view what) {
  context_.results.find(about, [&] {
    return fmt::format("session {} at {}, {:.3f} s: {}", record_.session,
                       context_.names.name(context_.names.node_at(origin)),
                       static_cast<double>(context_.time.now_ms() - context_.facts.start_ms()) / 1000, what);
  });
}

wire::session_record virtual_viewer::acknowledged_runs() const {
  wire::session_record all;
  all.set_session(record_.session);
  const auto add_run = [&all](segment_number first, segment_number last, std::string_view sponsor) {
    wire::run& added = *all.add_runs();
    added.set_first(first);
    added.set_last(last);
    added.set_sponsor(std::string(sponsor));
  };
  acknowledged_ads ads_so_far;
  for (const run& each : runs_) {
    if (each.sponsor != no_sponsor) {
      add_run(each.first, each.last, context_.names.catalogue().sponsors(each.sponsor));
      continue;
    }
    // Of an ad, the service lists only the segments whose events count.
    for (segment_number number = each.first; number <= each.last; ++number) {
      if (const ad_window due = ads_due(context_.facts, record_.session, number)) {
        for (const impression& event :
             ads_so_far.add(ads::play_of(context_.facts.advertising(), due, number), number)) {
          add_run(event.segment, event.segment, ad_run_name);
        }
      }
    }
  }
  std::ranges::sort(*all.mutable_runs(), {}, &wire::run::first);
  return all;
}

}  // namespace touchline::rehearsal
