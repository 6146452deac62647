#include "edge/delivery/segment_handler.h"
#include "edge/delivery/segment_query.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

// After a start, replicas are still finding each other, and it is too soon to give up on preferences.
constexpr millis starting_ms = 10'000;
// Past its `wait`. By then the simplest player has left, and any other has hedged.
constexpr millis players_patience_ms = 500;
constexpr millis look_for_hang_up_ms = 100;

bool most_replicas_are_quiet(const edge_context& edge, shard_id shard) {
  const auto& replicas = edge.view.map().shards(static_cast<int>(shard)).replicas();
  const auto is_quiet = [&edge](node_id each) {
    return edge.sessions.unanswered_ms(each) >= tune::lease_timeout_ms();
  };
  return 2 * std::ranges::count_if(replicas, is_quiet) > replicas.size();
}

}  // namespace

millis segment_handler::plain_lead_ms(double slowdown) {
  // Plain responses would only queue behind those that are ready, so those are no reason to give up sooner.
  const std::size_t waiting = held_.size() - early_.count();
  return load_.plain_lead_ms(waiting - std::min(waiting, queue_.ready()), slowdown, [this] {
    const millis soon_ms = edge_.clock.now_ms() + on_time_ms;
    return static_cast<std::size_t>(std::ranges::count_if(held_.all(), [this, soon_ms](id which) {
      const segment_request& request = *held_.find(which);
      return request.wait_ends_ms <= soon_ms && request.now == step::await_object && request.segment_exists();
    }));
  });
}

answer_deadlines segment_handler::deadlines() const {
  const std::size_t waiting = held_.size() - early_.count();
  return {load_.plain_helps(), load_.time_to_write_ms(waiting), load_.time_to_carry_ms(waiting),
          load_.queue_ms()};
}

/// A starved loop cannot afford one every few hundred milliseconds for everyone who is behind.
bool segment_handler::worth_a_204(const segment_request& request) const {
  return request.now != step::send || !load_.short_of_processor() ||
         request.wait_ends_ms - request.arrived_ms > 2 * segment_period_ms;
}

bool segment_handler::may_be_passing(const segment_request& request) const {
  return !request.has_wait && request.now == step::send && request.viewer->place.displaced &&
         edge_.viewers.count() > edge_.placement.limit();
}

millis segment_handler::lease_deadline_ms() const {
  return std::min(
      tune::render_deadline_ms(),
      promised_ms - load_.time_to_carry_ms(held_.size() - early_.count()) - tune::lease_timeout_ms());
}

bool segment_handler::watch_for_hang_up(id which, millis until_ms) {
  const segment_request& request = *held_.find(which);
  if (!may_be_passing(request)) {
    return false;
  }
  if (request.reply.open() && !request.reply.drop_if_abandoned()) {
    const millis next_ms = edge_.clock.now_ms() + look_for_hang_up_ms;
    if (next_ms < until_ms) {
      held_.set_deadline(which, next_ms);
    }
    return next_ms < until_ms;
  }
  if (request.viewer->taken && request.viewer->requests == 1) {
    edge_.placement.passed_on(request.viewer->place.session.session);
    edge_.viewers.hand_over(*request.viewer);
  }
  finish(which);
  return true;
}

void segment_handler::on_deadline(id which) {
  const segment_request& request = *held_.find(which);
  const millis now_ms = edge_.clock.now_ms();
  millis until_ms = deadlines().answer_from_ms(request.waiting(now_ms));
  if (watch_for_hang_up(which, until_ms)) {
    return;
  }
  if (request.now == step::await_lease) {
    // Replicas' answers wait for this machine's loop and in the network's queue, but not behind its burst.
    const bool slow_loop = load_.short_of() != shortage::none && load_.short_of() != shortage::network;
    const millis timeout_ms = request.viewer->lease_wanted_ms + tune::lease_timeout_ms() +
                              (slow_loop ? load_.delay_ms() : load_.queue_ms());
    if (lease_settled(request)) {
      advance(which);
    } else if (now_ms >= timeout_ms || edge_.outage.cut_off()) {
      on_lease_timeout(which);
      if (held_.parked(which) && request.now == step::await_lease) {
        const millis left_ms = lease_deadline_ms() - request.age_ms(now_ms);
        until_ms = std::min(
            {until_ms, now_ms + tune::lease_timeout_ms(), left_ms > 0 ? now_ms + left_ms : until_ms});
      }
    } else {
      // A 204 and the next request cost as much as the segment, and would now be too late to keep any player.
      const bool overdue = request.viewer->lease_wanted_ms > request.wait_ends_ms + players_patience_ms;
      until_ms = overdue ? timeout_ms : std::min(until_ms, timeout_ms);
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
  // Replicas that are heard from are taken to be only slow, for as long as video may be delayed. Another
  // machine would find them as slow, and start its wait anew. Once video is about to be late, a shorter
  // silence counts.
  const millis age_ms = request.age_ms(edge_.clock.now_ms());
  const bool is_due = age_ms >= lease_deadline_ms() && age_ms < 2 * segment_period_ms;
  const bool outage =
      edge_.sessions.replicas_silent(request.viewer->lease) ||
      (is_due && (edge_.health.panicking() || most_replicas_are_quiet(edge_, session.session.shard))) ||
      edge_.clock.now_ms() - request.viewer->lease_wanted_ms >= promised_ms;
  // In an outage, a viewer at the live edge now needs video more than another try. Much later it is behind
  // anyway.
  const bool no_time =
      outage && age_ms > lease_deadline_ms() - tune::lease_timeout_ms() && age_ms < 2 * segment_period_ms;
  if (outage && !no_time && try_other_replica(request, without_lease_)) {
    finish(which);
  } else if (edge_.clock.now_ms() - started_ms_ < starting_ms) {
    refuse_cut_off(which);
  } else if (!outage) {
    ask_for_lease(which);
  } else {
    log::warn("serving without preferences, as no majority of replicas answers",
              {{"shard", session.session.shard}});
    request.viewer->quorum_lost = true;
    request.viewer->redirect_due = no_time && request.hops == 0;
    await_lease(which);
  }
}

bool segment_handler::try_other_replica(const segment_request& request, prometheus::Counter& why) {
  const session_claims session = request.viewer->place.session;
  const bool may_redirect =
      request.hops < max_hops && !request.viewer->by_shared_url && !edge_.health.panicking();
  // A replica that does not answer may be frozen, and would hold the viewer's request with no video. It is
  // only cut off from this machine if the origins have had time to call it dead, and have not.
  const auto may_be_frozen = [this](node_id replica) {
    const millis silent_ms = edge_.sessions.unanswered_ms(replica);
    return silent_ms > tune::lease_timeout_ms() / 2 &&
           silent_ms < cluster::dead_after_ms + 2 * segment_period_ms;
  };
  const auto other = may_redirect ? edge_.placement.alternative(session, may_be_frozen) : std::nullopt;
  if (!other || !edge_.view.knows(*other)) {
    return false;
  }
  why.Increment();
  admission_.redirect(
      request.reply, session, *other, request.track, request.number,
      redirected_query(request.query, request.hops + 1, request.wait_left_ms(edge_.clock.now_ms())));
  return true;
}

void segment_handler::on_wait_over(id which) {
  segment_request& request = *held_.find(which);
  if (!worth_a_204(request)) {
    return;
  }
  if (deadlines().needs_plain(request.waiting(edge_.clock.now_ms()))) {
    cache_.give_up(request.key());
    if (cache_.get_plain(request.key(), which)) {
      return;
    }
  }
  request.viewer->told_to_retry =
      request.segment_exists() && (request.now != step::send || request.left_behind);
  if (request.left_behind) {
    load_.left_behind();
  }
  if (request.has_wait && request.is_mid_stream()) {
    request.stream->write_filler();
  } else if (request.has_wait) {
    sender_.send_nothing_yet(request.reply, *request.viewer, *request.match, request.number);
  } else if (request.now == step::send) {
    request.reply.problem(
        503, "This machine has had no time to spare for that segment. Ask again, or ask the next URL.",
        "Retry-After: 1\r\n");
  } else {
    request.reply.problem(503,
                          "That segment has not come yet. Ask again, or add 'wait' to be told 204 instead.",
                          "Retry-After: 1\r\n");
  }
  finish(which);
}

}  // namespace touchline::edge
