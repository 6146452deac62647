#include "edge/delivery/segment_handler.h"

#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include "edge/delivery/availability.h"
#include "edge/routes/join_handler.h"
#include "util/log.h"
#include "util/prefetch.h"

namespace touchline::edge {
namespace {

constexpr std::uint16_t max_requests_a_session = 32;
// After a start, replicas are still finding each other, and it is too soon to give up on preferences.
constexpr millis starting_ms = 10'000;

}  // namespace

segment_handler::segment_handler(const edge_context& edge, const render::render_context& rendering,
                                 viewer_link& link, load_controller& load, delivery_stats& stats)
    : edge_(edge),
      load_(load),
      admission_(edge, load),
      held_(edge.clock, [this](id which) { on_deadline(which); }),
      cache_(rendering, *this),
      sender_(edge, load, stats),
      queue_(edge.clock, link, load, *this),
      started_ms_(edge.clock.now_ms()) {
  edge_.sessions.on_change([this](sessions::lease_id lease) { on_session_changed(lease); });
}

void segment_handler::get(const session_request& request, std::uint64_t number) {
  const auto query = read_segment_query(request);
  if (!query) {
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
  if (query->wait_ms == 0 && !request.match.has_come(static_cast<segment_number>(number), query->part)) {
    sender_.send_nothing_yet(request.reply, *viewer, request.match, static_cast<segment_number>(number));
  } else if (viewer->requests >= max_requests_a_session) {
    request.reply.problem(429, "This session has 32 requests waiting. Ask for one segment at a time.",
                          "Retry-After: 1\r\n");
  } else {
    hold(request, *viewer, static_cast<segment_number>(number), *query);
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
                           const segment_query& query) {
  const millis now_ms = edge_.clock.now_ms();
  // The viewer's clock has been running since it sent the request, not since this machine read it.
  const millis arrived_ms = request.reply.open() ? request.reply.arrived_ms() : now_ms;
  const bool early = !request.match.has_come(number, query.part);
  const segment_request held{.reply = request.reply,
                             .viewer = &viewer,
                             .match = &request.match,
                             .arrived_ms = arrived_ms,
                             .wait_ends_ms = arrived_ms + query.wait_ms,
                             .number = number,
                             .track = request.track,
                             .part = query.part,
                             .has_wait = query.has_wait,
                             .early = early,
                             .hops = query.hops};
  if (early) {
    early_.add({request.match.info.id(), number, query.part});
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
  } else if (request.segment_exists() &&
             !edge_.sessions.leased(viewer.lease, edge_.clock.now_ms() + request.lease_margin_ms())) {
    await_lease(which);
  } else {
    await_object(which);
  }
}

void segment_handler::await_lease(id which) {
  segment_request& request = *held_.find(which);
  viewer_slot& viewer = *request.viewer;
  if (viewer.quorum_lost && !edge_.outage.cut_off()) {
    if (request.is_audio()) {
      await_object(which);
    } else {
      request.now = step::await_object;
      cache_.get_plain(request.key(), which);
    }
    return;
  }
  // Requests with short waits each end before the timeout does, so the slot remembers when the first began.
  if (viewer.lease_wanted_ms == 0) {
    viewer.lease_wanted_ms = edge_.clock.now_ms();
  }
  request.now = step::await_lease;
  held_.set_deadline(which, edge_.clock.now_ms());
  edge_.sessions.refresh(viewer.lease, request.lease_margin_ms(), [this, which](bool renewed) {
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
  request.now = step::await_object;
  const bool wants_plain = load_.plain_only() && !request.is_audio();
  const auto variant =
      wants_plain ? std::nullopt : request.variant_for(edge_.sessions.last_known(viewer.lease).choice);
  request.variant = variant.value_or(combination{});
  if (wants_plain || (!variant && request.segment_exists())) {
    cache_.get_plain(request.key(), which);
    return;
  }
  const millis now_ms = edge_.clock.now_ms();
  const bool over_quota = viewer.quota.exceeded(now_ms);
  if (cache_.get(request.key(), which, over_quota, request.arrived_ms) && !over_quota &&
      !request.is_audio()) {
    const millis parts = request.part == 0 ? 1 : std::max(request.match->newest_seal().planned_parts(), 1U);
    viewer.quota.charge(now_ms, request.match->newest_seal().duration_ms(), parts);
  }
}

void segment_handler::deliver(const render::object_key& key, render::delivery ready) {
  // A player that does not long-poll allows a response little time, and one that asked late has little left.
  const segment_request* first = ready.waiters.empty() ? nullptr : held_.find(ready.waiters[0]);
  const bool prompt = first != nullptr && !first->early &&
                      (first->has_wait ? first->pressed(edge_.clock.now_ms()) : ready.waiters.size() == 1);
  queue_.add(key.variant, std::move(ready), prompt);
}

/// A response needs its request, viewer, connection and lease, which have left the processor's caches since
/// the request came. Reading one kind at a time, for many requests, lets those misses overlap.
void segment_handler::preload(std::span<const id> next) {
  absl::InlinedVector<const segment_request*, delivery_queue::preload_count> requests;
  for (const id which : next) {
    if (const segment_request* request = held_.find(which)) {
      util::prefetch(*requests.emplace_back(request));
    }
  }
  for (const segment_request* request : requests) {
    util::prefetch(*request->viewer);
  }
  for (const segment_request* request : requests) {
    request->reply.prefetch();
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
  if (request->lost(edge_.clock.now_ms())) {
    request->now = request->now == step::await_object ? step::send : request->now;
    return delivery_queue::lane::behind;
  }
  return delivery_queue::lane::resident;
}

bool segment_handler::write(const delivery_queue::item& next) {
  const segment_request& request = *held_.find(next.request);
  if (!next.ready) {
    on_wait_over(next.request);
  } else if (request.now == step::await_lease || request.variant != next.requested) {
    return false;
  } else if (next.ready->variant && request.part == 0 && !request.is_audio() && load_.plain_only()) {
    cache_.get_plain(request.key(), next.request);  // the overlay is made, but its receipt would cost more
  } else {
    send(next.request, *next.ready);
  }
  return !held_.parked(next.request);
}

void segment_handler::send(id which, const render::delivery& ready) {
  const segment_request& request = *held_.find(which);
  if (sender_.send(request, ready)) {
    finish(which);
  } else {
    held_.set_deadline(which, request.wait_ends_ms);
    advance(which);
  }
}

void segment_handler::refuse_cut_off(id which) {
  cut_off_.Increment();
  refuse_not_current(held_.find(which)->reply);
  finish(which);
}

void segment_handler::finish(id which) {
  const segment_request request = held_.release(which);
  if (request.early) {
    early_.remove({request.match->info.id(), request.number, request.part});
  }
  edge_.viewers.request_ended(*request.viewer);
}

/// A starved loop cannot afford one every few hundred milliseconds for everyone who is behind.
bool segment_handler::worth_a_204(const segment_request& request) const {
  return request.now != step::send || !load_.short_of_processor() ||
         request.wait_ends_ms - request.arrived_ms > 2 * segment_period_ms;
}

void segment_handler::on_deadline(id which) {
  const segment_request& request = *held_.find(which);
  const millis now_ms = edge_.clock.now_ms();
  millis until_ms = deadlines().answer_from_ms(request.waiting(now_ms));
  if (request.now == step::await_lease) {
    // What makes this machine slow also delays its replicas' answers, and they would do no better.
    const millis timeout_ms = request.viewer->lease_wanted_ms + tune::lease_timeout_ms() +
                              (load_.state() == load_state::on_time ? 0 : load_.delay_ms());
    if (edge_.sessions.leased(request.viewer->lease, now_ms + request.lease_margin_ms()) ||
        edge_.sessions.ended(request.viewer->lease)) {
      advance(which);
    } else if (now_ms >= timeout_ms || edge_.outage.cut_off()) {
      on_lease_timeout(which);
    } else {
      until_ms = std::min(until_ms, timeout_ms);
    }
  }
  if (!held_.parked(which) || !worth_a_204(request)) {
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
    refuse_cut_off(which);
    return;
  }
  // A viewer at the live edge now needs video more than another try. Much later it is behind anyway.
  const millis age_ms = request.age_ms(edge_.clock.now_ms());
  const bool no_time =
      age_ms > tune::render_deadline_ms() - tune::lease_timeout_ms() && age_ms < 2 * segment_period_ms;
  const auto other =
      request.hops < max_hops && !no_time ? edge_.placement.alternative(session) : std::nullopt;
  if (other && edge_.view.knows(*other)) {
    without_lease_.Increment();
    admission_.redirect(request.reply, session, *other, request.track, request.number,
                        with_part(request.part, fmt::format("hops={}", request.hops + 1)));
    finish(which);
  } else if (edge_.clock.now_ms() - started_ms_ < starting_ms) {
    refuse_cut_off(which);
  } else {
    log::warn("serving without preferences, as no majority of replicas answers",
              {{"shard", session.session.shard}});
    request.viewer->quorum_lost = true;
    await_lease(which);
  }
}

void segment_handler::on_wait_over(id which) {
  segment_request& request = *held_.find(which);
  if (!worth_a_204(request)) {
    return;
  }
  if (deadlines().needs_plain(request.waiting(edge_.clock.now_ms()))) {
    cache_.give_up(request.key());
    cache_.get_plain(request.key(), which);
    return;
  }
  request.viewer->told_to_retry = request.segment_exists();
  if (request.now == step::send) {
    load_.left_behind();
  }
  if (request.has_wait) {
    sender_.send_nothing_yet(request.reply, *request.viewer, *request.match, request.number);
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
                                       request->variant_for(viewer->place.choice) != request->variant))) {
    advance(viewer->newest_request);
  } else if (ended) {
    edge_.viewers.release(*viewer);
  }
}

void segment_handler::match_changed(const feed::match& match) {
  const std::size_t now_due = early_.release([&match](early_requests::wanted key) {
    return key.match == match.info.id() && match.has_come(key.number, key.part);
  });
  cache_.match_changed(match);
  if (now_due > 0) {
    queue_.burst_began();
  }
  if (match.info.ended_ms() != 0) {
    for_each_early([&](id which, const segment_request& request) {
      if (request.match == &match && request.number >= match.info.segment_count()) {
        refuse(request.reply, availability::after_the_end, match);
        finish(which);
      }
    });
  }
}

void segment_handler::feed_changed() {
  if (edge_.outage.cut_off()) {
    for_each_early([this](id which, const segment_request& /*request*/) { refuse_cut_off(which); });
  }
}

void segment_handler::for_each_early(absl::FunctionRef<void(id, const segment_request&)> visit) {
  for (const id which : held_.all()) {
    if (const segment_request& request = *held_.find(which); !request.segment_exists()) {
      visit(which, request);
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
                      with_part(request->part, request->has_wait ? fmt::format("wait={}", left_ms) : ""));
  finish(which);
}

millis segment_handler::time_to_answer_ms() const {
  return load_.time_to_write_ms(held_.size() - early_.count());
}

answer_deadlines segment_handler::deadlines() const {
  return {load_.short_of_processor(), time_to_answer_ms(), load_.saturated(),
          load_.time_to_carry_ms(held_.size() - early_.count())};
}

}  // namespace touchline::edge
