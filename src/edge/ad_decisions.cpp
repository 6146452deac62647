#include "edge/ad_decisions.h"

#include <cmath>

#include "ads/breaks.h"
#include "model/tracks.h"
#include "model/tunables.h"

namespace touchline::edge {
namespace {

/// The rest is left for the failover itself, and for sending the match in place of the ad.
constexpr millis max_wait_ms = promised_ms / 2;
constexpr millis sweep_ms = 10'000;
/// A stock player is about this far behind the break's announcement.
constexpr segment_number segments_ahead = 5;

/// No server was asked about a session that joined after the break began.
bool needs_decision(const session_claims& session, const model::advertising& all,
                    const model::ad_break& pause) {
  return ads::server_of(all, pause) != nullptr && session.joined <= pause.first_segment();
}

/// Its decision would replace one that a viewer at that segment still needs.
bool is_behind_another_break(const feed::match& match, const model::ad_break& pause, segment_number number) {
  for (; number < pause.first_segment(); ++number) {
    if (const auto held = match.find_or_open(number); held && ads::covers(held->sealed.ad_break(), number)) {
      return true;
    }
  }
  return false;
}

/// The segments that this edge knows to be of the same break as `within`. A seal has only the planned end:
/// the break may have been ended before that, and another begun.
segment_range break_around(const feed::match& match, const model::seal& within) {
  const model::ad_break& pause = within.ad_break();
  for (segment_number last = std::min(pause.end_segment() - 1, match.next()); last > within.number();
       --last) {
    const auto held = match.find_or_open(last);
    if (held && held->sealed.ad_break().number() == pause.number() &&
        ads::covers(held->sealed.ad_break(), last)) {
      return {pause.first_segment(), last};
    }
  }
  return {pause.first_segment(), within.number()};
}

bool came_in_time(const ad_decision& decision, const model::ad_break& pause) {
  return decision.decided_ms < pause.began_ms();
}

ads::vast_error why_left_out(bool is_uploaded, bool has_expired) {
  if (!is_uploaded) {
    return ads::vast_error::file_not_found;
  }
  return has_expired ? ads::vast_error::too_late : ads::vast_error::too_long;
}

}  // namespace

const ad_decisions::viewer_ref& ad_decisions::enter(const session_claims& session, const feed::match& match) {
  viewer_ref& known = viewers_[session.session];
  if (!known) {
    known = std::make_shared<viewer>(viewer{.session = session, .match = &match});
    matches_.try_emplace(match.info.id());
  }
  if (!timer_.pending()) {
    timer_.every(tick_ms, [this] { tick(); });
  }
  return known;
}

const ad_decisions::choice* ad_decisions::find(const session_id& session,
                                               const model::ad_break& pause) const {
  const auto known = viewers_.find(session);
  if (known == viewers_.end()) {
    return nullptr;
  }
  const auto found = known->second->choices.find(ads::opportunity_of(pause));
  return found == known->second->choices.end() ? nullptr : &found->second;
}

bool ad_decisions::has_no_ballot(const session_id& session, ad_opportunity at) const {
  const auto known = viewers_.find(session);
  const viewer_slot* slot = edge_.viewers.find(session);
  return known != viewers_.end() && slot != nullptr &&
         std::max({known->second->balloted_serial.value_or(at.serial()), known->second->offered_serial,
                   edge_.sessions.balloted_serial(slot->lease)}) < at.serial();
}

void ad_decisions::follow(const session_request& request, const viewer_slot& slot, segment_number number) {
  if (request.session.sponsors.allows_none()) {
    return;
  }
  const viewer_ref& known = enter(request.session, request.match);
  if (!known->device && client_) {
    known->device = device_of(request.http);
  }
  const auto held = request.match.find(number);
  settle_if_near(
      known,
      held && held->sealed.has_ad_break() ? held->sealed.ad_break() : known->advertising().latest_break(),
      number);
  if (model::is_separate_audio(request.match.newest_seal(), request.track)) {
    return;
  }
  // One segment may be only a hedge, from a viewer who stays at its own edge.
  const std::optional<segment_number> before = std::exchange(known->last_picture, number);
  if (!slot.place.displaced || (before && number == *before + 1)) {
    ask_if_due(known, number);
    if (!std::exchange(known->was_queued, true)) {  // the next break may come before any asking is due
      matches_[request.match.info.id()].to_read.emplace_back(known, ad_opportunity{});
    }
  }
}

void ad_decisions::settle_if_near(const viewer_ref& of, const model::ad_break& pause, segment_number number) {
  if (number + segments_ahead < pause.first_segment() || number >= pause.end_segment() ||
      !needs_decision(of->session, of->advertising(), pause) ||
      is_behind_another_break(*of->match, pause, number)) {
    return;
  }
  const ad_opportunity at = ads::opportunity_of(pause);
  if (!has_no_ballot(of->session.session, at)) {
    settle(of, at);
  } else if (const viewer_slot& slot = *edge_.viewers.find(of->session.session);
             slot.quorum_lost || edge_.sessions.leased(slot.lease, edge_.clock.now_ms())) {
    conclude(*of, at, {sessions::ads_status::stands});
  }
}

void ad_decisions::settle(const viewer_ref& of, ad_opportunity at) {
  choice& known = of->choices[at];
  if (!known.settled && !std::exchange(known.proposing, true)) {
    of->offered_serial = std::max(of->offered_serial, known.chosen.empty() ? 0 : at.serial());
    edge_.sessions.settle_ads(of->session, at, known.decision,
                              [this, of, at](const sessions::ads_result& result) {
                                of->choices[at].proposing = false;
                                conclude(*of, at, result);
                              });
  }
}

void ad_decisions::conclude(viewer& of, ad_opportunity at, const sessions::ads_result& result) {
  choice& known = of.choices[at];
  if (result.status == sessions::ads_status::no_quorum) {
    ask_later(of, at);
  } else if (!std::exchange(known.settled, true)) {
    known.forgotten = result.status == sessions::ads_status::forgotten;
    adopt(of, known, result.decision);
    wake(known);
  }
}

void ad_decisions::adopt(const viewer& of, choice& known, const ad_decision& decision) {
  if (std::exchange(known.decision, decision).ads == decision.ads) {
    return;
  }
  ads::decided_ads listed;
  listed.ParseFromString(decision.ads);
  known.chosen.clear();
  known.expires_s.clear();
  for (const ads::decided_ads::ad& ad : listed.ads()) {
    known.chosen.push_back(ad.creative());
    known.expires_s.push_back(ad.expires_s());
  }
  known.beacons = client_ && !known.chosen.empty()
                      ? std::make_shared<pod_beacons>(edge_.sessions, *client_, of.session, std::move(listed))
                      : nullptr;
}

bool ad_decisions::is_awaited(const session_claims& session, const model::advertising& all,
                              const model::ad_break& pause) const {
  const choice* known = find(session.session, pause);
  return needs_decision(session, all, pause) && (known == nullptr || (!known->settled && !known->overdue)) &&
         !has_no_ballot(session.session, ads::opportunity_of(pause));
}

void ad_decisions::await(const session_claims& session, const feed::match& match,
                         const model::ad_break& pause, std::function<void()> done) {
  const viewer_ref& of = enter(session, match);
  const ad_opportunity at = ads::opportunity_of(pause);
  if (of->choices[at].waiting.empty()) {
    edge_.clock.after(max_wait_ms, [of, at] {
      of->choices[at].overdue = true;
      wake(of->choices[at]);
    });
  }
  of->choices[at].waiting.push_back(std::move(done));
  settle(of, at);
}

void ad_decisions::wake(choice& known) {
  for (const auto& done : std::exchange(known.waiting, {})) {
    done();
  }
}

void ad_decisions::tick() {
  bool a_break_began = false;
  for (auto& [id, state] : matches_) {
    const feed::match& match = *edge_.feed.find(id);
    const std::uint32_t latest = match.info.choices().advertising().latest_break().number();
    a_break_began |= std::exchange(state.latest_break, latest) != latest;
    read_in_turn(state);
    ask_in_turn(match, state);
  }
  // Their requests for its first segment are already waiting.
  for (auto each = viewers_.begin(); a_break_began && each != viewers_.end(); ++each) {
    const viewer_ref& known = each->second;
    settle_if_near(known, known->advertising().latest_break(), known->last_picture.value_or(0));
  }
  if (edge_.clock.now_ms() - swept_ms_ >= sweep_ms) {
    swept_ms_ = edge_.clock.now_ms();
    absl::erase_if(viewers_, [this](const auto& each) {
      return edge_.viewers.find(each.first) == nullptr &&
             std::ranges::none_of(each.second->choices, [](const auto& one) { return one.second.proposing; });
    });
  }
  if (viewers_.empty()) {
    matches_.clear();
    timer_.stop();
  }
}

std::optional<ads::pod> ad_decisions::pod_of(const session_claims& session, const model::advertising& all,
                                             const model::ad_break& pause) const {
  if (needs_decision(session, all, pause)) {
    const choice* known = find(session.session, pause);
    if (known == nullptr || !known->settled) {
      return has_no_ballot(session.session, ads::opportunity_of(pause))
                 ? std::optional(ads::planned_pod(all, pause, session))
                 : std::nullopt;
    }
    if (ads::pod chosen = ads::fitting_pod(all, pause, unexpired(*known, pause));
        !chosen.empty() && came_in_time(known->decision, pause)) {
      return chosen;
    }
  }
  return ads::planned_pod(all, pause, session);
}

ads::pod ad_decisions::unexpired(const choice& known, const model::ad_break& pause) {
  ads::pod valid;
  for (std::size_t index = 0; index < known.chosen.size(); ++index) {
    const millis expires_ms = millis{known.expires_s[index]} * 1000;
    if (expires_ms == 0 || pause.began_ms() - known.decision.decided_ms <= expires_ms) {
      valid.push_back(known.chosen[index]);
    }
  }
  return valid;
}

bool ad_decisions::knows_pod(const session_id& session, const model::ad_break& pause) const {
  const choice* known = find(session, pause);
  return known == nullptr || !known->forgotten;
}

std::function<void()> ad_decisions::on_storing(const session_id& session, const impression& delivered) {
  const auto found = ad_play::of(delivered) ? viewers_.find(session) : viewers_.end();
  const auto held = found == viewers_.end() ? nullptr : found->second->match->find_or_open(delivered.segment);
  if (!held) {
    return nullptr;
  }
  const viewer_ref& of = found->second;
  const model::ad_break& pause = held->sealed.ad_break();
  const choice* known = find(session, pause);
  if (ads::server_of(of->advertising(), pause) == nullptr || known == nullptr || !known->settled ||
      !known->beacons || !came_in_time(known->decision, pause)) {
    return nullptr;
  }
  // By then the viewer may have left, and its choice been forgotten.
  const auto kept =
      std::make_shared<const choice>(choice{.decision = {.decided_ms = known->decision.decided_ms},
                                            .chosen = known->chosen,
                                            .expires_s = known->expires_s,
                                            .beacons = known->beacons});
  return [this, of, held, kept] {
    edge_.sessions.take_ad_events(of->session.match, of->session.session,
                                  break_around(*of->match, held->sealed),
                                  [this, of, held, kept](const std::vector<impression>& events) {
                                    send_beacons(*of, held->sealed.ad_break(), *kept, events);
                                  });
  };
}

void ad_decisions::send_beacons(const viewer& of, const model::ad_break& pause, const choice& known,
                                const std::vector<impression>& due) const {
  const model::advertising& all = of.advertising();
  const model::ad_server* server = ads::server_of(all, pause);
  const ads::pod valid = unexpired(known, pause);
  const ads::pod played = ads::fitting_pod(all, pause, valid);
  if (server == nullptr || due.empty()) {
    return;
  }
  const ads::ad_client::viewer_ref on_behalf = describe(of, *server, pause.number());
  for (const impression& each : due) {
    const std::optional<ads::counted_events> events = ads::events_of(all, each.sponsor);
    if (!events) {
      continue;
    }
    // The ads that are left out are reported with the break's first start, which only one edge takes.
    const bool opens = events->first == 0 && !played.empty() && events->creative == played.front();
    for (const creative_id named : known.chosen) {
      const std::optional<creative_id> creative = ads::creative_in(all, pause, named);
      const bool is_played = creative && std::ranges::count(played, *creative) > 0;
      if (is_played && creative == events->creative) {
        const auto length_ms = std::llround(all.creatives(events->creative).slots() * all.slot_s() * 1000);
        known.beacons->send_played(on_behalf, {named, events->first, events->end}, length_ms);
      } else if (!is_played && opens) {
        known.beacons->send_left_out(
            on_behalf, named, why_left_out(creative.has_value(), std::ranges::count(valid, named) == 0));
      }
    }
  }
}

}  // namespace touchline::edge
