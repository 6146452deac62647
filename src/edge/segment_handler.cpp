#include "edge/segment_handler.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/availability.h"
#include "edge/join_handler.h"
#include "overlay/catalogue.h"
#include "overlay/sponsors.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

constexpr millis longest_hold_ms = 25'000;  // less than the silence that frees a seat
// A segment that exists is worth this long however short the wait: it is far less than a player's patience.
constexpr millis least_hold_for_present_ms = 250;
constexpr std::uint16_t most_requests_a_session = 32;

constexpr millis feed_check_ms = 40;

// A viewer causes at most one composite a segment. One that runs this far ahead of twice that is greedy.
constexpr millis composite_price_ms = segment_period_ms / 2;
constexpr millis greedy_beyond_ms = 16 * composite_price_ms;

constexpr millis lease_patience_ms = 400;
constexpr std::uint8_t most_hops = 2;
// After a start, keepers are still finding each other, and it is too soon to give up on preferences.
constexpr millis settling_ms = 10'000;

/// Whether a viewer at the live edge now needs video more than another try. Much later than that it is behind
/// anyway, and plain would save nothing.
bool out_of_time(millis age_ms) {
  constexpr millis last_try_ms = 1400;
  return age_ms > last_try_ms && age_ms < 2 * segment_period_ms;
}

std::string resource_of(segment_number number) {
  return fmt::format("{}.m4s", number);
}

render::composite_key key_of(const held_request& held) {
  return {{held.match->info.id(), held.number}, held.asked_for};
}

/// For a segment that is not sealed yet, the newest seal is the best guess.
std::optional<combination> shown_for(const held_request& held, combination chosen) {
  const auto seal = held.match->find(std::min(held.number, newest(*held.match)));
  const model::catalogue& choices = held.match->info.choices();
  const auto allowed = [&](std::uint16_t sponsor) {
    return held.viewer->place.session.sponsors.allows(choices.sponsors(sponsor));
  };
  return overlay::shown_combination(choices, seal ? seal->sealed : model::seal::default_instance(), chosen,
                                    allowed);
}

void count_sent_on(const char* why) {
  util::counter("touchline_viewers_sent_on_total",
                "Segment requests redirected or refused for another machine to take.", {{"why", why}})
      .Increment();
}

}  // namespace

segment_handler::segment_handler(const edge_context& edge, const render::render_context& around,
                                 delivery_stats& meter, http::http_server& server)
    : edge_(edge),
      meter_(meter),

      assembler_(around, *this),
      held_(
          edge.clock, [this] { return burst_.busy(); }, [this](name request) { expire(request); }),
      writer_(edge.signer, edge.sessions),
      burst_(edge.clock, server, assembler_, held_, meter,
             [this](name request, const render::delivery& ready) { write(request, ready); }),
      feed_check_(edge.clock),
      started_ms_(edge.clock.now_ms()) {
  edge_.sessions.on_change([this](sessions::lease_id lease) {
    viewer_slot* viewer = edge_.seated.find_by_lease(lease);
    if (viewer == nullptr) {
      return;
    }
    if (edge_.sessions.ended(lease)) {
      held_.live(viewer->newest_request) ? without_lease(viewer->newest_request)
                                         : edge_.seated.give_up(*viewer);
      return;
    }
    viewer->place.choice = edge_.sessions.last_known(lease).choice;
    const held_request* request = held_.find(viewer->newest_request);
    if (request != nullptr && request->asked_for != shown_for(*request, viewer->place.choice) &&
        request->number >= request->match->next()) {
      ask(viewer->newest_request);
    }
  });
}

void segment_handler::get(const session_request& asked, std::uint64_t number) {
  const auto wait_text = asked.http.parameter("wait");
  const auto wait_ms = wait_text ? admin::parse_number(*wait_text) : default_hold_ms(asked.match);
  if (!wait_ms) {
    asked.reply.problem(400, "'wait' is not a number. Give whole milliseconds, such as wait=2100.");
    return;
  }
  const availability state = availability_of(asked.match, number, edge_.feed.current());
  if (state != availability::present && state != availability::coming) {
    acknowledge(asked, edge_.seated.find(asked.session.session));
    refuse(asked.reply, state, asked.match);
    return;
  }
  const bool early = state == availability::coming;
  viewer_slot* viewer = admit(asked, early, number);
  if (viewer == nullptr) {
    return;
  }
  acknowledge(asked, viewer);
  if (early && *wait_ms == 0) {
    asked.reply.respond(writer_.nothing_yet(*viewer));
    return;
  }
  if (viewer->requests >= most_requests_a_session) {
    asked.reply.problem(429, "This session has 32 requests waiting. Ask for one segment at a time.",
                        "Retry-After: 1\r\n");
    return;
  }
  const std::uint64_t hops = admin::parse_number(asked.http.parameter("hops").value_or("")).value_or(0);
  // The viewer's clock has been running since it sent the request, not since this machine read it.
  const millis left_ms =
      static_cast<millis>(std::min<std::uint64_t>(*wait_ms, longest_hold_ms)) - asked.reply.age_ms();
  ++viewer->requests;
  viewer->newest_request =
      held_.hold({.reply = asked.reply,
                  .viewer = viewer,
                  .match = &asked.match,
                  .number = static_cast<segment_number>(number),
                  .has_wait = wait_text.has_value(),
                  .early = early,
                  .hops = static_cast<std::uint8_t>(std::min<std::uint64_t>(hops, most_hops))},
                 early ? left_ms : std::max(left_ms, least_hold_for_present_ms));
  if (early && !feed_check_.pending()) {
    checked_ms_ = edge_.clock.now_ms();
    feed_check_.every(feed_check_ms, [this] { turn_away_the_waiting(); });
  }
  ask(viewer->newest_request);
}

viewer_slot* segment_handler::admit(const session_request& asked, bool at_live_edge, segment_number number) {
  viewer_slot* viewer = edge_.seated.find(asked.session.session);
  std::optional<node_id> elsewhere;
  if (viewer == nullptr) {
    elsewhere = edge_.director.turn_away(asked.session);
  } else if (viewer->moving_to && (at_live_edge || !viewer->place.movable)) {
    elsewhere = viewer->moving_to;
    edge_.seated.give_up(*std::exchange(viewer, nullptr));
  }
  if (elsewhere && edge_.view.knows(*elsewhere)) {
    count_sent_on("placement");
    edge_.where.redirect(asked.reply, asked.session, *elsewhere, resource_of(number), asked.http.query);
    return nullptr;
  }
  if (viewer == nullptr) {
    viewer = &edge_.seated.take(asked.session, false);
    viewer->place.displaced = true;
  }
  if (!viewer->has_come) {  // a reservation lacks the claims that are fixed after placement
    viewer->place.session = asked.session;
  }
  viewer->heard_ms = edge_.clock.now_ms();
  viewer->has_come = true;
  viewer->place.movable = !viewer->uses_playlist && (viewer->place.movable || asked.http.parameter("wait"));
  return viewer;
}

void segment_handler::acknowledge(const session_request& asked, const viewer_slot* viewer) {
  const auto receipts = asked.http.parameter("ack");
  if (!receipts || viewer == nullptr) {
    return;
  }
  for (const absl::string_view receipt : absl::StrSplit(*receipts, absl::MaxSplits(',', max_receipts))) {
    if (const auto seen =
            edge_.signer.read_receipt(asked.session.session, {receipt.data(), receipt.size()})) {
      edge_.sessions.acknowledge(viewer->lease, *seen);
    }
  }
}

void segment_handler::ask(name request) {
  held_request& held = *held_.find(request);
  viewer_slot& viewer = *held.viewer;
  const millis now_ms = edge_.clock.now_ms();
  const auto shown = shown_for(held, edge_.sessions.last_known(viewer.lease).choice);
  held.asked_for = shown.value_or(combination{});
  if (held.number < held.match->next() && !edge_.sessions.leased(viewer.lease, now_ms)) {
    renew_lease(request);
    return;
  }
  if (!shown && held.number < held.match->next()) {
    assembler_.want_plain(key_of(held), request);
    return;
  }
  const bool greedy = viewer.work_paid_until_ms > now_ms + greedy_beyond_ms;
  if (assembler_.want(key_of(held), request, greedy) && !greedy) {
    viewer.work_paid_until_ms = std::max(viewer.work_paid_until_ms, now_ms) + composite_price_ms;
  }
}

void segment_handler::renew_lease(name request) {
  const held_request& held = *held_.find(request);
  if (held.viewer->unsure && edge_.feed.current() && !edge_.sessions.ended(held.viewer->lease)) {
    assembler_.want_plain(key_of(held), request);
    return;
  }
  // Requests with short waits each end before their refresh does, so the seat remembers when the first began.
  const millis now_ms = edge_.clock.now_ms();
  millis& since_ms = held.viewer->unleased_since_ms;
  since_ms = since_ms == 0 ? now_ms : since_ms;
  if (now_ms - since_ms >= lease_patience_ms || !edge_.feed.current()) {
    without_lease(request);
    return;
  }
  if (since_ms != now_ms) {  // the refresh would outlast what is left of that patience
    edge_.clock.after(since_ms + lease_patience_ms - now_ms, [this, request] {
      const held_request* still = held_.find(request);
      if (still != nullptr && !edge_.sessions.leased(still->viewer->lease, edge_.clock.now_ms())) {
        without_lease(request);
      }
    });
  }
  edge_.sessions.refresh(held.viewer->lease, [this, request](bool renewed) {
    if (!held_.live(request)) {
      return;
    }
    if (renewed) {
      ask(request);
    } else {
      without_lease(request);
    }
  });
}

void segment_handler::without_lease(name request) {
  const held_request& held = *held_.find(request);
  if (edge_.sessions.ended(held.viewer->lease)) {
    refuse_ended(held.reply);
    edge_.seated.give_up(*held.viewer);
    finish(request);
    return;
  }
  const session_claims& session = held.viewer->place.session;
  const auto other = held.hops < most_hops && !out_of_time(age_ms(held)) ? edge_.director.alternative(session)
                                                                         : std::nullopt;
  if (edge_.feed.current() && other && edge_.view.knows(*other)) {
    count_sent_on("no_lease");
    edge_.where.redirect(held.reply, session, *other, resource_of(held.number),
                         fmt::format("hops={}", held.hops + 1));
    edge_.seated.give_up(*held.viewer);
  } else if (!edge_.feed.current() || edge_.clock.now_ms() - started_ms_ < settling_ms) {
    count_sent_on("not_current");
    refuse_not_current(held.reply);
  } else {
    log::warn("serving without preferences, as no majority of keepers answers",
              {{"shard", session.session.shard}});
    held.viewer->unsure = true;
    assembler_.want_plain(key_of(held), request);
    return;
  }
  finish(request);
}

void segment_handler::match_changed(const feed::match& match) {
  const millis compose_ms = assembler_.take_compose_ms();
  if (assembler_.match_changed(match)) {
    burst_.burst_began();
    meter_.roll(assembler_.combinations(), compose_ms);
  }
  if (match.info.ended_ms() != 0) {
    for (const name request : held_.all()) {
      const held_request& held = *held_.find(request);
      if (held.match == &match && held.number >= match.info.segment_count()) {
        refuse(held.reply, availability::after_the_end, match);
        finish(request);
      }
    }
  }
}

void segment_handler::hurry_move(viewer_slot& viewer) {
  const held_request* held = held_.find(viewer.newest_request);
  if (held == nullptr || held->number < held->match->next() || !edge_.view.knows(*viewer.moving_to)) {
    return;
  }
  const millis left_ms = std::max<millis>(held->due_ms - edge_.clock.now_ms(), 0);
  count_sent_on("placement");
  edge_.where.redirect(held->reply, viewer.place.session, *viewer.moving_to, resource_of(held->number),
                       held->has_wait ? fmt::format("wait={}", left_ms) : "");
  edge_.seated.give_up(viewer);
  finish(viewer.newest_request);
}

void segment_handler::write(name request, const render::delivery& ready) {
  const held_request* held = held_.find(request);
  if (held->asked_for != ready.choice) {  // it is waiting for another composite now
    return;
  }
  const auto seal = held->match->find(held->number);
  if (!held->reply.open() || !ready.bytes || !seal) {
    held->reply.problem(503, "This machine could not get that segment's video. Ask the next URL.");
    finish(request);
    return;
  }
  viewer_slot& viewer = *held->viewer;
  const auto chosen = edge_.sessions.leased(viewer.lease, edge_.clock.now_ms());
  const millis wait_ms = held->early ? age_ms(*held) : -1;
  if (!chosen && !(ready.plain && viewer.unsure)) {
    renew_lease(request);
    return;
  }
  if (chosen && !overlay::in_catalogue(held->match->info.choices(), chosen->choice)) {
    refuse_not_current(held->reply);
    finish(request);
    return;
  }
  if (!ready.plain && shown_for(*held, chosen->choice) != ready.choice) {
    if (out_of_time(wait_ms) && edge_.clock.now_ms() >= waking_until_ms_) {
      assembler_.want_plain(key_of(*held), request);
    } else {
      ask(request);
    }
    return;
  }
  viewer.unsure = !chosen;
  viewer.unleased_since_ms = 0;
  http::response answer = writer_.segment(viewer, *held->match, *seal, chosen,
                                          ready.plain ? std::nullopt : std::optional(ready.choice.sponsor));
  answer.tail = ready.bytes;
  held->reply.respond(answer);
  meter_.sent(ready.plain, wait_ms);
  finish(request);
}

void segment_handler::expire(name request) {
  const held_request& held = *held_.find(request);
  if (held.has_wait) {
    held.reply.respond(writer_.nothing_yet(*held.viewer));
  } else {
    held.reply.problem(503, "That segment has not come yet. Ask again, or add 'wait' to be told 204 instead.",
                       "Retry-After: 1\r\n");
  }
  finish(request);
}

void segment_handler::turn_away_the_waiting() {
  if (const millis now_ms = edge_.clock.now_ms();
      now_ms - std::exchange(checked_ms_, now_ms) > segment_period_ms) {
    waking_until_ms_ = now_ms + 2 * segment_period_ms;
  }
  // Twice in a row, so that a machine that was only kept off its core reads its heartbeats first.
  const bool lost = !edge_.feed.current();
  if (std::exchange(feed_was_lost_, lost) && lost) {
    for (const name request : held_.all()) {
      const held_request& held = *held_.find(request);
      if (held.number >= held.match->next()) {
        count_sent_on("not_current");
        refuse_not_current(held.reply);
        finish(request);
      }
    }
  }
  if (held_.empty()) {
    feed_was_lost_ = false;
    feed_check_.stop();
  }
}

millis segment_handler::age_ms(const held_request& held) const {
  const auto arrived_ms = assembler_.segments().arrived_ms(key_of(held).segment);
  return arrived_ms ? std::max<millis>(edge_.clock.now_ms() - *arrived_ms, 0) : 0;
}

void segment_handler::finish(name request) {
  viewer_slot& viewer = *held_.find(request)->viewer;
  held_.release(request);
  edge_.seated.request_ended(viewer);
}

}  // namespace touchline::edge
