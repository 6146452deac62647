#include "edge/delivery/delivery_core.h"

#include "placement/failover_policy.h"

namespace touchline::edge {

delivery_core::delivery_core(const delivery_context& context)
    : clock_(context.clock),
      outage_(context.outage),
      takes_viewers_(context.control.context().takes_viewers),
      painter_(context.control.context().painter),
      cache_(context.control.cache()),
      health_(context.clock, context.inbox, context.view, context.control.health()),
      urls_(context.view, context.signer, context.shared_urls),
      viewers_(context.clock, context.sessions),
      screens_(context.clock, context.sessions, viewers_, context.feed),
      load_(context.clock, context.view, context.link, viewers_, renditions_),
      door_(context.clock, context.link,
            [this] { return door::conditions{viewers_.count(), health_.panicking(), health_.loops()}; }),
      cdn_(context.clock, context.time, viewers_, load_, context.cdns, context.cdn_secret),
      stats_(context.clock, context.on_wait),
      feed_waiters_(context.clock, util::priority::reads),
      placement_(placement::make_placement_service(
          context.clock, context.control.context().peers, context.view, context.control.context().gossip,
          context.control.health().peers(), *this, context.control.context().placement)),
      edge_{context.clock, context.view,     context.feed, context.outage, feed_waiters_,
            health_,       context.sessions, context.time, *placement_,    context.signer,
            urls_,         viewers_,         renditions_,  screens_,       cdn_},
      segments_(edge_, {context.clock, context.inbox, context.feed, cache_.address(), context.loop.index},
                context.link, load_, stats_) {
  load_.keep_time_for_reconnecting(context.control.context().placement.capacity == 0);
  health_.answer_with([this] { return loop_health{viewers_.count() > 0, load_.short_of_processor()}; });
  context.feed.watch([this](const feed::match& match) {
    segments_.match_changed(match);
    renditions_.match_changed(match);
    load_.match_changed(match);
    feed_waiters_.notify();
  });
  context.outage.watch_feed([this] {
    segments_.feed_changed();
    feed_waiters_.notify();
  });
}

std::uint32_t delivery_core::guests() const {
  std::uint32_t count = 0;
  for (const auto& [id, viewers] : viewers_.by_shard()) {
    const cluster::shard_entry* shard = placement::shard_of(edge_.view, {.shard = id});
    if (shard == nullptr || shard->home() == edge_.view.self()) {
      continue;
    }
    const peer_report* home = health_.of(shard->home());
    const bool silent = home != nullptr && home->silent_ms > home->takeover_after_ms;
    count += silent || !health_.in_service(shard->home()) ? viewers : 0;
  }
  return count;
}

placement::painter_state delivery_core::painter() const {
  if (painter_ == nullptr || !painter_->has_verdict()) {
    return placement::painter_state::untried;
  }
  return painter_->fails_a_match() ? placement::painter_state::impaired : placement::painter_state::sound;
}

placement::pressure delivery_core::take_window() {
  placement::pressure window =
      load_.end_period(cache_.busy_ms() - std::exchange(busy_before_ms_, cache_.busy_ms()));
  window.combinations = static_cast<std::uint32_t>(
      cache_.burst_objects_total() - std::exchange(objects_before_, cache_.burst_objects_total()));
  return window;
}

void delivery_core::reserve(const placement::viewer_slot& viewer, bool just_joined) {
  viewer_slot* slot = viewers_.find(viewer.session.session);
  if (slot == nullptr) {
    slot = &viewers_.take(viewer.session, just_joined);
    if (const feed::match* match = edge_.feed.find(viewer.session.match)) {
      slot->follow(*match);
    }
    slot->place.choice = viewer.choice;
  }
  slot->moving_to.reset();
  slot->place.displaced = viewer.displaced;
  if (const cluster::shard_entry* shard = placement::shard_of(edge_.view, viewer.session.session)) {
    slot->came_from = shard->home();
  }
  slot->place.avoids = viewer.avoids;
  slot->place.since_ms = slot->heard_ms = clock_.now_ms();
}

void delivery_core::move(const session_id& session, node_id to) {
  if (viewer_slot* viewer = viewers_.find(session)) {
    viewer->moving_to = to;
    if (viewer->place.displaced) {  // or this machine would carry it through the next burst
      segments_.redirect_now(*viewer);
    }
  }
}

void delivery_core::settle(const session_id& session) {
  if (viewer_slot* viewer = viewers_.find(session)) {
    viewer->place.displaced = false;
  }
}

void delivery_core::review_avoidance(const session_id& session) {
  viewer_slot* viewer = viewers_.find(session);
  if (viewer == nullptr) {
    return;
  }
  // If the machine that it left had a fault, the viewer can go back once that has passed. If that machine was
  // well all along, the fault is between the two of them, and nobody else can see when it ends.
  const millis away_ms = clock_.now_ms() - viewer->place.since_ms;
  const peer_report* left = health_.of(viewer->came_from);
  if (left == nullptr || left->unbroken_ms < away_ms + segment_period_ms) {
    viewer->place.avoids.reset();
  }
}

bool delivery_core::release(const session_id& session) {
  viewer_slot* viewer = viewers_.find(session);
  if (viewer == nullptr) {
    return true;
  }
  if (viewer->requests == 0 &&
      (!viewer->connected || clock_.now_ms() - viewer->heard_ms > viewer->period_ms)) {
    viewers_.hand_over(*viewer);
    return true;
  }
  viewer->visit.note_other_place(clock_.now_ms());
  return false;
}

bool delivery_core::vacate(const session_id& session) {
  viewer_slot* viewer = viewers_.find(session);
  if (viewer != nullptr) {
    viewers_.release(*viewer);
  }
  return viewer != nullptr;
}

}  // namespace touchline::edge
