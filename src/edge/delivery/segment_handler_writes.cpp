#include "edge/access.h"
#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/segment_handler.h"
#include "edge/routes/join_handler.h"
#include "util/prefetch.h"

namespace touchline::edge {

void segment_handler::deliver(const render::object_key& key, render::delivery ready) {
  // A player that does not long-poll allows a response little time, and one that asked late has little left.
  const segment_request* first = ready.waiters.empty() ? nullptr : held_.find(ready.waiters[0]);
  const bool prompt = first != nullptr && !first->early &&
                      !first->viewer->fetches.exceeded(edge_.clock.now_ms()) &&
                      (first->has_wait ? first->pressed(edge_.clock.now_ms()) : ready.waiters.size() == 1);
  ready.redraws = key.source.redraws;
  ready.slate = key.source.slate;
  ready.boxes_only = key.source.boxes_only && ready.variant;
  ready.ads = key.source.ads;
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
    playback_.prefetch(*request->viewer);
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
  if (request->rewound) {
    return delivery_queue::lane::behind;
  }
  // Where everyone fits, giving a viewer up early would save nobody else.
  const millis now_ms = edge_.clock.now_ms();
  if (request->lost(now_ms) &&
      (load_.plain_helps() || load_.burst_ms() >= segment_period_ms || request->lost(now_ms - on_time_ms))) {
    request->now = request->now == step::await_object ? step::send : request->now;
    return delivery_queue::lane::behind;
  }
  return delivery_queue::lane::resident;
}

millis segment_handler::base_ms(id which) {
  const millis now_ms = edge_.clock.now_ms();
  const segment_request& request = *held_.find(which);
  // The latest goes first. So those who have gone back follow all others, in the order in which they asked.
  return request.rewound ? -feed::retention_ms - request.arrived_ms : now_ms - request.age_ms(now_ms);
}

std::optional<millis> segment_handler::download_ms(id which, const congestion::download_times& lines) {
  const segment_request* request = held_.find(which);
  if (request == nullptr) {
    return 0;
  }
  const viewer_slot& viewer = *request->viewer;
  const auto last_ms = lines.last_ms(viewer.lease + 1);
  const bool is_new = edge_.clock.now_ms() - viewer.place.since_ms < 2 * segment_period_ms;
  return is_new ? last_ms : last_ms.value_or(0);  // small responses are only sampled
}

/// The first in a queue that is too long are sent to the CDN, since they have the most time left to get
/// there.
bool segment_handler::sheds(const segment_request& request) {
  if (request.cdn == cdn_use::cannot || request.by_cdn || request.part != 0 || request.is_audio()) {
    return false;
  }
  const std::size_t waiting =
      std::min<std::size_t>(held_.size() - early_.count(), edge_.viewers.watching_here());
  // One who asked late may have its own line to blame.
  const millis queued_ms = request.early ? request.age_ms(edge_.clock.now_ms()) + load_.queue_ms() +
                                               load_.time_for_segments_ms(waiting)
                                         : 0;
  return edge_.cdn.shed(*request.viewer, request.cdn, *request.match, queued_ms);
}

bool segment_handler::write(const delivery_queue::item& next) {
  segment_request& request = *held_.find(next.request);
  if (!next.ready) {
    on_wait_over(next.request);
  } else if (request.now == step::await_lease || request.variant != next.requested) {
    return false;
  } else if (sheds(request)) {
    request.by_cdn = true;
    send(next.request, {.body = next.ready->body, .slate = next.ready->slate, .ads = next.ready->ads});
  } else if (next.ready->variant && request.part == 0 && !request.is_audio() && load_.plain_only()) {
    cache_.get_plain(request.key(), next.request);  // the overlay is made, but its receipt would cost more
  } else {
    send(next.request, *next.ready);
  }
  return !held_.parked(next.request);
}

void segment_handler::send(id which, const render::delivery& ready) {
  segment_request& request = *held_.find(which);
  request.ads_failed |= ready.ads && ready.body.empty();
  request.may_earn = may_earn(request, ready);
  const bool right_ads = has_right_ads(request, ready);
  request.by_cdn &= !(right_ads && ready.ads);  // the CDN has no ads
  if (right_ads && !follows_earlier_parts(request, ready)) {
    request.viewer->last_slate = request.number;
  }
  if (is_revoked(edge_, request.viewer->place.session)) {
    refuse_ended(request.reply);  // it was revoked while the request was held
    finish(which);
  } else if (request.stream && request.lacks_part()) {
    pass_absent_part(which);
  } else if (ready.slate && ready.body.empty() && request.needs_slate() &&
             cache_.has_no_slate(request.key().source)) {
    refuse_blacked_out(request.reply, request.country);
    finish(which);
  } else if (right_ads && sender_.send(request, ready)) {
    note_ads_sent(request, ready);
    finish(which);
  } else {
    request.redraws |= needs_redrawing(request, ready);
    held_.set_deadline(which, request.wait_ends_ms);
    advance(which);
  }
}

}  // namespace touchline::edge
