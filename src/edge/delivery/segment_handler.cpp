#include "edge/delivery/segment_handler.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "admin/numbers.h"
#include "edge/delivery/availability.h"
#include "edge/routes/join_handler.h"
#include "media/parts.h"
#include "overlay/input/catalogue.h"
#include "overlay/input/sponsors.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

constexpr std::uint16_t max_requests_a_session = 32;
constexpr std::uint8_t max_hops = 2;
// A session may cause two composites a segment, and run this many ahead of that.
constexpr millis quota_per_composite_ms = segment_period_ms / 2;
constexpr millis quota_burst_ms = 16 * quota_per_composite_ms;
// After a start, replicas are still finding each other, and it is too soon to give up on preferences.
constexpr millis starting_ms = 10'000;

/// What that segment shows a viewer with those choices. Until it is sealed, the newest seal is the best
/// guess.
std::optional<combination> variant_for(const segment_request& request, combination chosen) {
  if (request.is_audio()) {
    return combination{};
  }
  const model::catalogue& choices = request.match->info.choices();
  const auto seal = request.segment_exists() ? request.seal() : request.match->find(newest(*request.match));
  const sponsor_filter& filter = request.viewer->place.session.sponsors;
  return overlay::shown_combination(
      choices, seal ? seal->sealed : model::seal::default_instance(), chosen, [&](std::uint16_t sponsor) {
        return sponsor < choices.sponsors_size() && filter.allows(choices.sponsors(sponsor));
      });
}

/// Counted from 1, or 0 for the whole segment. Nothing if it is malformed.
std::optional<std::uint16_t> part_of(const http::request& request) {
  const auto text = request.parameter("part");
  if (!text) {
    return 0;
  }
  const std::uint64_t index = admin::parse_number(*text).value_or(media::max_parts);
  return index < media::max_parts ? std::optional(static_cast<std::uint16_t>(index + 1)) : std::nullopt;
}

/// For a redirect.
std::string with_part(const segment_request& request, std::string query) {
  return request.part == 0 ? std::move(query) : fmt::format("part={}&{}", request.part - 1, query);
}

}  // namespace

segment_handler::segment_handler(const edge_context& edge, const render::render_context& rendering,
                                 viewer_link& link, load_meter& load, delivery_stats& stats)
    : edge_(edge),
      load_(load),
      stats_(stats),
      admission_(edge),
      held_(edge.clock, [this](id which) { on_deadline(which); }),
      cache_(rendering, *this),
      responses_(edge),
      deliveries_(edge.clock, edge.sessions),
      queue_(edge.clock, link, load, *this),
      burst_timer_(edge.clock),
      started_ms_(edge.clock.now_ms()) {
  edge_.sessions.on_change([this](sessions::lease_id lease) { on_session_changed(lease); });
}

void segment_handler::get(const session_request& request, std::uint64_t number) {
  const auto wait_text = request.http.parameter("wait");
  const auto wait_ms = wait_text ? admin::parse_number(*wait_text) : default_hold_ms(request.match);
  if (!wait_ms) {
    request.reply.problem(400, "'wait' is not a number. Give whole milliseconds, such as wait=2100.");
    return;
  }
  const auto part = part_of(request.http);
  if (!part) {
    request.reply.problem(400, "'part' is a part's index, counted from 0. Use the names in the playlist.");
    return;
  }
  const viewer_slot* known = edge_.viewers.find(request.session.session);
  availability state = availability_of(request.match, number, edge_.feed.current());
  if (state == availability::unknown && !edge_.outage.cut_off() &&
      availability_of(request.match, number, true) == availability::coming) {
    state = availability::coming;  // no site has the feed, so the viewer may as well wait here
  }
  if (state != availability::present && state != availability::coming) {
    acknowledge(request, known);
    refuse(request.reply, state, request.match);
    return;
  }
  if (known == nullptr &&
      admission_.hold_hedge(request, [this, number](const session_request& again) { get(again, number); })) {
    return;
  }
  viewer_slot* viewer = admission_.admit(request, static_cast<segment_number>(number));
  if (viewer == nullptr) {
    return;
  }
  acknowledge(request, viewer);
  if (*wait_ms == 0 && !request.match.has_come(static_cast<segment_number>(number), *part)) {
    request.reply.respond(responses_.nothing_yet(*viewer));
  } else if (viewer->requests >= max_requests_a_session) {
    request.reply.problem(429, "This session has 32 requests waiting. Ask for one segment at a time.",
                          "Retry-After: 1\r\n");
  } else {
    hold(request, *viewer, static_cast<segment_number>(number), *part,
         static_cast<millis>(std::min<std::uint64_t>(*wait_ms, max_hold_ms)), wait_text.has_value());
  }
}

void segment_handler::acknowledge(const session_request& request, const viewer_slot* viewer) {
  const auto receipts = request.http.parameter("ack");
  if (!receipts || viewer == nullptr) {
    return;
  }
  for (const absl::string_view receipt : absl::StrSplit(*receipts, absl::MaxSplits(',', max_receipts))) {
    if (const auto seen =
            edge_.signer.read_receipt(request.session.session, {receipt.data(), receipt.size()})) {
      edge_.sessions.acknowledge(viewer->lease, *seen);
    }
  }
}

void segment_handler::hold(const session_request& request, viewer_slot& viewer, segment_number number,
                           std::uint16_t part, millis wait_ms, bool has_wait) {
  const std::uint64_t hops = admin::parse_number(request.http.parameter("hops").value_or("")).value_or(0);
  const millis now_ms = edge_.clock.now_ms();
  // The viewer's clock has been running since it sent the request, not since this machine read it.
  const millis arrived_ms = request.reply.open() ? request.reply.arrived_ms() : now_ms;
  load_.request_read(request.reply.unread_ms());
  const bool early = !request.match.has_come(number, part);
  const segment_request held{.reply = request.reply,
                             .viewer = &viewer,
                             .match = &request.match,
                             .arrived_ms = arrived_ms,
                             .wait_ends_ms = arrived_ms + wait_ms,
                             .number = number,
                             .track = request.track,
                             .part = part,
                             .has_wait = has_wait,
                             .early = early,
                             .hops = static_cast<std::uint8_t>(std::min<std::uint64_t>(hops, max_hops))};
  if (early) {
    ++early_[{request.match.info.id(), number, part}];
    ++early_count_;
  }
  ++viewer.requests;
  viewer.newest_request = held_.park(held, held.wait_ends_ms);
  advance(viewer.newest_request);
}

void segment_handler::advance(id which) {
  const segment_request& request = *held_.find(which);
  viewer_slot& viewer = *request.viewer;
  if (edge_.sessions.ended(viewer.lease)) {
    refuse_ended(request.reply);
    edge_.viewers.release(viewer);
    finish(which);
  } else if (request.segment_exists() && !request.is_audio() &&
             !edge_.sessions.leased(viewer.lease, edge_.clock.now_ms())) {
    await_lease(which);
  } else {
    await_object(which);
  }
}

void segment_handler::await_lease(id which) {
  segment_request& request = *held_.find(which);
  viewer_slot& viewer = *request.viewer;
  if (viewer.quorum_lost && !edge_.outage.cut_off()) {
    request.now = step::await_object;
    cache_.get_plain(request.key(), which);
    return;
  }
  // Requests with short waits each end before the timeout does, so the slot remembers when the first began.
  if (viewer.lease_wanted_ms == 0) {
    viewer.lease_wanted_ms = edge_.clock.now_ms();
  }
  request.now = step::await_lease;
  held_.set_deadline(which, edge_.clock.now_ms());
  edge_.sessions.refresh(viewer.lease, [this, which](bool renewed) {
    const segment_request* still = held_.find(which);
    if (still != nullptr && still->now == step::await_lease &&
        (renewed || edge_.sessions.ended(still->viewer->lease))) {
      still->viewer->lease_wanted_ms = 0;
      held_.set_deadline(which, still->wait_ends_ms);
      advance(which);
    }
  });
}

void segment_handler::await_object(id which) {
  segment_request& request = *held_.find(which);
  viewer_slot& viewer = *request.viewer;
  const auto variant = variant_for(request, edge_.sessions.last_known(viewer.lease).choice);
  request.now = step::await_object;
  request.variant = variant.value_or(combination{});
  if (!variant && request.segment_exists()) {
    cache_.get_plain(request.key(), which);
    return;
  }
  const millis now_ms = edge_.clock.now_ms();
  const bool over_quota = viewer.quota_used_until_ms > now_ms + quota_burst_ms;
  if (cache_.get(request.key(), which, over_quota, request.arrived_ms) && !over_quota &&
      !request.is_audio()) {
    const millis parts = request.part == 0 ? 1 : std::max(request.match->newest_seal().planned_parts(), 1U);
    const millis half_segment_ms = request.match->newest_seal().duration_ms() / 2;
    viewer.quota_used_until_ms =
        std::max(viewer.quota_used_until_ms, now_ms) +
        std::clamp(half_segment_ms, quota_per_composite_ms / 2, quota_per_composite_ms) / parts;
  }
}

void segment_handler::deliver(const render::object_key& key, render::delivery ready) {
  // A player that does not long-poll allows a response little time, and usually waits for an object alone.
  const segment_request* only = ready.waiters.size() == 1 ? held_.find(ready.waiters[0]) : nullptr;
  queue_.add(key.variant, std::move(ready), only != nullptr && !only->has_wait && !only->early);
}

/// A response needs its request, viewer, connection and lease, which have left the processor's caches since
/// the request came. Reading one kind at a time, for many requests, lets those misses overlap.
void segment_handler::preload(std::span<const id> next) {
  absl::InlinedVector<const segment_request*, delivery_queue::preload_count> requests;
  for (const id which : next) {
    if (const segment_request* request = held_.find(which)) {
      requests.push_back(request);
    }
  }
  for (const segment_request* request : requests) {
    __builtin_prefetch(request->viewer);
    __builtin_prefetch(&request->viewer->lease);
    __builtin_prefetch(&request->viewer->lease_wanted_ms);
  }
  for (const segment_request* request : requests) {
    static_cast<void>(request->reply.open());
  }
  for (const segment_request* request : requests) {
    static_cast<void>(edge_.sessions.leased(request->viewer->lease, 0));
  }
}

std::optional<delivery_queue::lane> segment_handler::lane_of(id which) {
  segment_request* request = held_.find(which);
  if (request == nullptr) {
    return std::nullopt;
  }
  if (!request->early && !request->viewer->uses_playlist && load_.overloaded() &&
      age_ms(*request) > promised_ms) {
    request->now = request->now == step::await_object ? step::send : request->now;
    return delivery_queue::lane::behind;
  }
  return request->viewer->place.displaced && request->has_wait ? delivery_queue::lane::displaced
                                                               : delivery_queue::lane::resident;
}

bool segment_handler::write(const delivery_queue::item& next) {
  const segment_request& request = *held_.find(next.request);
  if (!next.ready) {
    on_wait_over(next.request);
  } else if (request.now != step::await_lease && request.variant == next.requested) {
    send(next.request, *next.ready);
  }
  return !held_.parked(next.request);
}

void segment_handler::send(id which, const render::delivery& ready) {
  const segment_request& request = *held_.find(which);
  viewer_slot& viewer = *request.viewer;
  const auto seal = request.seal();
  if (request.match->lacks_part(request.number, request.part)) {
    request.reply.problem(404, "The segment has closed without that part. Go on to the next segment.");
    finish(which);
    return;
  }
  if (seal && request.track != 0 && model::base_hashes(seal->sealed, request.track).empty()) {
    request.reply.problem(404, "The encoder sent nothing for this track and number. Go on to the next.");
    finish(which);
    return;
  }
  if (!request.reply.open() || ready.body.empty() || !seal) {
    request.reply.problem(503, "This machine could not get that segment's video. Ask the next URL.");
    finish(which);
    return;
  }
  if (request.is_audio()) {
    http::response response = responses_.audio(viewer);
    response.chain = ready.body;
    request.reply.respond(response);
    finish(which);
    return;
  }
  const millis now_ms = edge_.clock.now_ms();
  const auto chosen = edge_.sessions.leased(viewer.lease, now_ms);
  const bool plain = !ready.variant;
  if (chosen && !overlay::in_catalogue(request.match->info.choices(), chosen->choice)) {
    refuse_not_current(request.reply);
    finish(which);
    return;
  }
  if (chosen ? !plain && variant_for(request, chosen->choice) != ready.variant
             : !plain || !viewer.quorum_lost || edge_.sessions.ended(viewer.lease)) {
    held_.set_deadline(which, request.wait_ends_ms);
    advance(which);
    return;
  }
  viewer.quorum_lost = !chosen;
  viewer.lease_wanted_ms = 0;
  // Of a segment that is fetched in parts, only the last carries the receipt.
  const bool completes = request.part == 0 || (request.number < request.match->next() &&
                                               request.part == seal->sealed.parts_size());
  http::response response = responses_.segment(
      viewer, *request.match, *seal, chosen,
      plain || !completes ? std::nullopt : std::optional(ready.variant->sponsor), request.part);
  response.chain = ready.body;
  if (chosen && !plain) {
    response.on_delivered = deliveries_.callback_for(
        request, {request.number, ready.variant->sponsor, chosen->version}, completes);
  }
  request.reply.respond(response);
  const millis wait_ms = std::max<millis>(now_ms - seal->arrived_local_ms, 0);
  if (completes) {
    stats_.sent(plain, request.early ? std::optional(wait_ms) : std::nullopt);
  }
  if (wait_ms <= promised_ms && (request.early || viewer.told_to_retry)) {
    load_.segment_sent(wait_ms);
  }
  viewer.told_to_retry = false;
  finish(which);
}

void segment_handler::finish(id which) {
  const segment_request request = held_.release(which);
  if (request.early) {
    if (const auto count = early_.find({request.match->info.id(), request.number, request.part});
        count != early_.end()) {
      --count->second;
      --early_count_;
    }
  }
  edge_.viewers.request_ended(*request.viewer);
}

/// A request for a segment that exists is held past its `wait` for as long as the protocol allows, less the
/// time that it will take to answer everyone. On a starved machine that is before the `wait` ends.
millis segment_handler::answer_from_ms(const segment_request& request) const {
  // An overloaded machine's feed runs late too, and it can least afford a round of 204s.
  const bool worth_waiting = request.segment_exists() || load_.overloaded();
  const millis grace_ms = worth_waiting ? tune::wait_grace_ms() - time_to_answer_ms() : 0;
  if (!needs_plain(request)) {
    return request.wait_ends_ms + std::max<millis>(grace_ms, 0);
  }
  // However long its wait, a viewer who is kept waiting hedges, and an overloaded cluster cannot afford that.
  const millis overload_ms =
      edge_.clock.now_ms() - age_ms(request) + tune::overload_deadline_ms() - time_to_answer_ms();
  return load_.overloaded() ? std::min(request.wait_ends_ms + grace_ms, overload_ms)
                            : request.wait_ends_ms + grace_ms;
}

/// A 204 and the request that follows it cost as much as a plain segment, and serve nobody. But a short
/// `wait`, such as a new viewer's, can end early in a burst that is on time, and must not cost anyone an
/// overlay.
bool segment_handler::needs_plain(const segment_request& request) const {
  return request.now == step::await_object && request.segment_exists() &&
         (load_.overloaded() ||
          (time_to_answer_ms() > tune::retry_round_ms() && age_ms(request) >= on_time_ms));
}

/// Watches a burst, in case it turns out too slow to be left until the requests' waits end.
void segment_handler::watch_burst() {
  if (load_.overloaded() || time_to_answer_ms() > tune::wait_grace_ms()) {
    for (const id which : held_.all()) {
      if (const segment_request& request = *held_.find(which); needs_plain(request)) {
        held_.set_deadline(which, answer_from_ms(request));
      }
    }
  } else if (cache_.in_burst()) {
    burst_timer_.once(tune::review_every_ms(), [this] { watch_burst(); });
  }
}

void segment_handler::on_deadline(id which) {
  const segment_request& request = *held_.find(which);
  const millis now_ms = edge_.clock.now_ms();
  millis until_ms = answer_from_ms(request);
  if (request.now == step::await_lease) {
    const millis timeout_ms = request.viewer->lease_wanted_ms + tune::lease_timeout_ms();
    if (edge_.sessions.leased(request.viewer->lease, now_ms) || edge_.sessions.ended(request.viewer->lease)) {
      advance(which);
    } else if (now_ms >= timeout_ms || edge_.outage.cut_off()) {
      on_lease_timeout(which);
    } else {
      until_ms = std::min(until_ms, timeout_ms);
    }
  }
  if (!held_.parked(which) || request.now == step::send) {
    return;
  }
  if (now_ms < until_ms) {
    held_.set_deadline(which, until_ms);
  } else {
    queue_.add_expired(which);
  }
}

void segment_handler::on_lease_timeout(id which) {
  const segment_request& request = *held_.find(which);
  const session_claims session = request.viewer->place.session;
  if (edge_.outage.cut_off()) {
    cut_off_.Increment();
    refuse_not_current(request.reply);
    finish(which);
    return;
  }
  // A viewer at the live edge now needs video more than another try. Much later it is behind anyway.
  const bool no_time = age_ms(request) > tune::render_deadline_ms() - tune::lease_timeout_ms() &&
                       age_ms(request) < 2 * segment_period_ms;
  const auto other =
      request.hops < max_hops && !no_time ? edge_.placement.alternative(session) : std::nullopt;
  if (other && edge_.view.knows(*other)) {
    without_lease_.Increment();
    admission_.redirect(request.reply, session, *other, request.track, request.number,
                        with_part(request, fmt::format("hops={}", request.hops + 1)));
    finish(which);
  } else if (edge_.clock.now_ms() - started_ms_ < starting_ms) {
    cut_off_.Increment();
    refuse_not_current(request.reply);
    finish(which);
  } else {
    log::warn("serving without preferences, as no majority of replicas answers",
              {{"shard", session.session.shard}});
    request.viewer->quorum_lost = true;
    await_lease(which);
  }
}

void segment_handler::on_wait_over(id which) {
  segment_request& request = *held_.find(which);
  if (request.now == step::send) {
    return;
  }
  if (needs_plain(request)) {
    cache_.give_up(request.key());
    cache_.get_plain(request.key(), which);
    return;
  }
  if (edge_.clock.now_ms() < request.wait_ends_ms) {
    held_.set_deadline(which, request.wait_ends_ms);
    return;
  }
  request.viewer->told_to_retry = request.segment_exists();
  if (request.has_wait) {
    request.reply.respond(responses_.nothing_yet(*request.viewer));
  } else {
    request.reply.problem(503,
                          "That segment has not come yet. Ask again, or add 'wait' to be told 204 instead.",
                          "Retry-After: 1\r\n");
  }
  finish(which);
}

void segment_handler::on_session_changed(sessions::lease_id lease) {
  viewer_slot* viewer = edge_.viewers.find_by_lease(lease);
  if (viewer == nullptr) {
    return;
  }
  viewer->place.choice = edge_.sessions.last_known(lease).choice;
  const segment_request* request = held_.find(viewer->newest_request);
  const bool ended = edge_.sessions.ended(lease);
  if (request != nullptr && (ended || (!request->segment_exists() &&
                                       variant_for(*request, viewer->place.choice) != request->variant))) {
    advance(viewer->newest_request);
  } else if (ended) {
    edge_.viewers.release(*viewer);
  }
}

void segment_handler::match_changed(const feed::match& match) {
  const std::size_t early_before = early_count_;
  absl::erase_if(early_, [&](const auto& each) {
    const auto [of_match, number, part] = each.first;
    const bool exists = of_match == match.info.id() && match.has_come(number, part);
    early_count_ -= exists ? each.second : 0;
    return exists || each.second == 0;
  });
  cache_.match_changed(match);
  if (early_count_ < early_before) {
    queue_.burst_began();
    watch_burst();
  }
  if (match.info.ended_ms() != 0) {
    refuse_early([&](const segment_request& request) {
      const bool past_the_end = request.match == &match && request.number >= match.info.segment_count();
      if (past_the_end) {
        refuse(request.reply, availability::after_the_end, match);
      }
      return past_the_end;
    });
  }
}

void segment_handler::feed_changed() {
  if (edge_.outage.cut_off()) {
    refuse_early([this](const segment_request& request) {
      cut_off_.Increment();
      refuse_not_current(request.reply);
      return true;
    });
  }
}

void segment_handler::refuse_early(absl::FunctionRef<bool(const segment_request&)> refuse) {
  for (const id which : held_.all()) {
    const segment_request& request = *held_.find(which);
    if (!request.segment_exists() && refuse(request)) {
      finish(which);
    }
  }
}

void segment_handler::redirect_now(viewer_slot& viewer) {
  const id which = viewer.newest_request;
  const segment_request* request = held_.find(which);
  if (request == nullptr || request->segment_exists() || !viewer.moving_to ||
      !edge_.view.knows(*viewer.moving_to)) {
    return;
  }
  const millis left_ms = std::max<millis>(request->wait_ends_ms - edge_.clock.now_ms(), 0);
  placed_elsewhere_.Increment();
  admission_.redirect(request->reply, viewer.place.session, *viewer.moving_to, request->track,
                      request->number,
                      with_part(*request, request->has_wait ? fmt::format("wait={}", left_ms) : ""));
  finish(which);
}

millis segment_handler::time_to_answer_ms() const {
  return load_.time_to_write_ms(held_.size() - early_count_);
}

millis segment_handler::age_ms(const segment_request& request) const {
  const auto seal = request.seal();
  return seal ? edge_.clock.now_ms() - seal->arrived_local_ms : 0;
}

}  // namespace touchline::edge
