#include "edge/access.h"
#include "edge/cdn/cdn_overflow.h"
#include "edge/delivery/availability.h"
#include "edge/delivery/segment_handler.h"
#include "edge/routes/join_handler.h"
#include "util/prefetch.h"

namespace touchline::edge {
namespace {

/// Stock players keep about three segments behind the newest, and one more while they fail over. The time
/// for which this edge has held a request does not count.
bool is_behind_stock_players(const segment_request& request) {
  constexpr segment_number nearest_live = 5;
  if (request.number + nearest_live >= request.match->next()) {
    return false;
  }
  const auto later = request.match->find(request.number + nearest_live);
  return !later || later->arrived_local_ms <= request.arrived_ms;
}

/// Its answer takes next to none of the link. The CDN has no slates.
bool points_to_cdn(const segment_request& request) {
  return request.by_cdn && !request.shows.slate;
}

}  // namespace

void segment_handler::deliver(const render::object_key& key, render::delivery ready) {
  readers_.take_from(ready);
  if (ready.waiters.empty()) {
    return;
  }
  seats_.ready(key.source, http::size_of(ready.body));
  ready.redraws = key.source.redraws;
  ready.slate = key.source.slate;
  ready.boxes_only = key.source.boxes_only && ready.variant;
  ready.ads = key.source.ads;
  queue_.add(key.variant, std::move(ready));
}

void segment_handler::read_composite(const render::object_key& key, object_readers::callback done) {
  cache_.get(key, readers_.add(std::move(done)), /*over_quota=*/true, edge_.clock.now_ms());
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
  if (!request->segment_exists()) {  // its `wait` has run out
    return delivery_queue::lane::expired;
  }
  viewer_slot& viewer = *request->viewer;
  const millis now_ms = edge_.clock.now_ms();
  // Where everyone fits, giving a viewer up early would save nobody else, and bursts soon make up an overrun.
  const millis excused_ms = seats_.has_room_for_all() ? segment_period_ms : on_time_ms;
  const bool lost =
      request->lost(now_ms) && (!points_to_cdn(*request) || load_.short_of_processor()) &&
      (load_.plain_helps() || load_.burst_ms() >= segment_period_ms || request->lost(now_ms - excused_ms));
  const bool seated = seats_.has_seat(viewer);
  // An answer that points to the CDN takes none of the link, and so no turn.
  const bool has_turn =
      !request->rewound && seated &&
      (request->by_cdn ? !viewer.fetches.exceeded(now_ms) || request->early
                       : viewer.seat.of(request->is_audio())
                             .turns.allow(*request->match, request->number, request->part, now_ms));
  // A burst that nearly fills the period can overrun it, and those who are already behind should bear that.
  const bool far_behind = is_behind_stock_players(*request);
  const bool urgent = has_turn && !lost &&
                      (!far_behind || points_to_cdn(*request) ||
                       (seats_.link_has_slack() && load_.burst_ms() <= segment_period_ms - on_time_ms));
  // One who is only a little late keeps pace in its turns, after those who are on time. On an overfull edge
  // it would never catch up that way.
  request->in_turn = !request->by_cdn && (urgent || (has_turn && !far_behind && seats_.has_room_for_all()));
  if (urgent) {
    return delivery_queue::lane::resident;
  }
  request->left_behind = !request->rewound && (lost || (!seated && request->has_wait));
  request->now = request->now == step::await_object ? step::send : request->now;
  return delivery_queue::lane::behind;
}

/// Seats fill the whole period, so a burst can overrun it. So can any long burst on a link whose rate is only
/// estimated, before the seats are known. The last to have come should bear that.
std::optional<millis> segment_handler::seat_of(id which) {
  const bool may_overrun =
      !seats_.has_room_for_all() ||
      (load_.stated_mbit_s() == 0 && load_.time_to_carry_ms(edge_.viewers.live_here()) > on_time_ms);
  const segment_request* request = may_overrun || edge_.cdn.configured() ? held_.find(which) : nullptr;
  if (request != nullptr && points_to_cdn(*request) && !load_.short_of_processor()) {
    return std::nullopt;
  }
  if (request == nullptr || !may_overrun) {
    return 0;
  }
  return seats_.has_seat(*request->viewer) ? request->viewer->seat.since_ms : std::nullopt;
}

millis segment_handler::due_ms(std::span<const id> together) {
  const millis now_ms = edge_.clock.now_ms();
  const auto first = std::ranges::find_if(together, [this](id each) { return held_.parked(each); });
  if (first == together.end()) {
    return now_ms;
  }
  const segment_request& request = *held_.find(*first);
  // A player that does not long-poll allows a response little time.
  return !request.has_wait && !request.early && together.size() == 1
             ? std::numeric_limits<millis>::min()
             : now_ms - request.age_ms(now_ms) + promised_ms;
}

delivery_queue::spare_order segment_handler::order_behind(id which) {
  using enum delivery_queue::spare_order::standing;
  const millis now_ms = edge_.clock.now_ms();
  const segment_request& request = *held_.find(which);
  // Sound is small, and its viewer's later pictures are of no use without it.
  const millis lead_ms = request.is_audio() ? std::numeric_limits<millis>::min() / 2 : 0;
  if (request.in_turn) {
    return {in_turn, lead_ms + now_ms - request.age_ms(now_ms)};
  }
  if (request.rewound || (!request.left_behind && request.viewer->fetches.exceeded(now_ms))) {
    return {unpromised, lead_ms + request.arrived_ms};
  }
  // Those nearest the live edge go first, so that as many as fit are soon on time again. In turn, all of them
  // would stay late.
  return {seats_.has_seat(*request.viewer) ? seated : unseated, lead_ms + request.age_ms(now_ms) - now_ms};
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
bool segment_handler::shed(const delivery_queue::item& next) {
  segment_request& request = *held_.find(next.request);
  if (request.cdn == cdn_use::cannot || request.by_cdn || request.part != 0 || request.is_audio()) {
    return false;
  }
  const std::size_t waiting =
      std::min<std::size_t>(held_.size() - early_.count() - beside_burst_, seats_.on_link());
  // One who asked late may have its own line to blame, unless it had asked in time and was told to ask again.
  const millis queued_ms =
      request.early || request.viewer->told_to_retry
          ? request.age_ms(edge_.clock.now_ms()) + load_.queue_ms() + load_.time_for_segments_ms(waiting)
          : 0;
  const bool in_time = static_cast<double>(queued_ms) <= tune::max_link_fill() * segment_period_ms;
  if ((in_time && seats_.has_seat(*request.viewer)) || !edge_.cdn.shed(*request.viewer, request.cdn)) {
    return false;
  }
  request.by_cdn = true;
  request.in_turn = false;
  send(next.request, *next.ready);
  return true;
}

bool segment_handler::divert(const delivery_queue::item& next) {
  const segment_request& request = *held_.find(next.request);
  if (may_be_passing(request)) {
    held_.set_deadline(next.request, edge_.clock.now_ms());
  }
  // It may then go to the room that other machines keep, as a lost machine's viewers do. A starved loop has
  // no time to look for that.
  viewer_slot& viewer = *request.viewer;
  if (request.left_behind && viewer.place.movable && !viewer.place.displaced && !load_.short_of_processor() &&
      edge_.viewers.count() > load_.limits().firm_with_slack) {
    viewer.place.displaced = true;
    viewer.came_from = edge_.view.self();
    edge_.viewers.changed(viewer);
    edge_.placement.lost_place();
  }
  return request.now != step::await_lease && request.variant() == next.requested &&
         (follow_move(next.request) || shed(next));
}

bool segment_handler::write(const delivery_queue::item& next) {
  segment_request& request = *held_.find(next.request);
  if (!next.ready) {
    on_wait_over(next.request);
  } else if (request.now == step::await_lease || request.variant() != next.requested) {
    return false;
  } else if (shed(next)) {
    return !held_.parked(next.request);
  } else if (next.ready->variant && request.part == 0 && !request.is_audio() && load_.plain_only()) {
    cache_.get_plain(request.key(), next.request);  // the overlay is made, but its receipt would cost more
  } else if (!is_old(*request.match, request.number)) {
    send(next.request, *next.ready);
  } else if (const session_id& session = request.viewer->place.session.session;
             !request.reply.open() || edge_.old_video.has_room_for(session, next.ready->body)) {
    render::delivery counted = *next.ready;
    counted.body = edge_.old_video.count(session, counted.body);
    send(next.request, counted);
  } else {
    queue_.put_off(next);
  }
  return !held_.parked(next.request);
}

segment_handler::verdict segment_handler::check(const segment_request& request, const render::delivery& ready,
                                                const content& due) {
  if (is_revoked(edge_, request.viewer->place.session)) {
    return verdict::ended;
  }
  if (request.stream && request.lacks_part()) {
    return verdict::absent_part;
  }
  if (ready.slate && ready.body.empty() && due.slate && cache_.has_no_slate(request.key().source)) {
    return verdict::no_slate;
  }
  const bool ads_settled = request.viewer->quorum_lost || !awaits_ads(request);
  return ads_settled && ready.ads == due.ads && ready.slate == due.slate && request.shows.clean == due.clean
             ? verdict::send
             : verdict::stale;
}

void segment_handler::send(id which, const render::delivery& ready) {
  segment_request& request = *held_.find(which);
  request.ads_failed |= ready.ads && ready.body.empty();
  request.clean_failed |= request.shows.clean && ready.body.empty();
  const content due = content_for(request);
  verdict next = check(request, ready, due);
  if (next == verdict::send && !follows_earlier_parts(request, ready)) {
    request.viewer->last_slate = request.number;
    next = ready.slate ? verdict::send : verdict::stale;
  }
  const bool takes_turn = request.in_turn && request.reply.open();
  switch (next) {
    case verdict::ended:
      refuse_ended(request.reply);
      break;
    case verdict::absent_part:
      pass_absent_part(which);
      return;
    case verdict::no_slate:
      refuse_blacked_out(request.reply, request.country);
      break;
    case verdict::send:
      if (sender_.send(request, ready, due, may_earn(request, ready))) {
        if (takes_turn) {
          request.viewer->seat.of(request.is_audio())
              .turns.take(*request.match, request.number, request.part, edge_.clock.now_ms());
        }
        break;
      }
      [[fallthrough]];
    case verdict::stale:
      request.redraws |= needs_redrawing(request, ready);
      held_.set_deadline(which, request.wait_ends_ms);
      advance(which);
      return;
  }
  finish(which);
}

}  // namespace touchline::edge
