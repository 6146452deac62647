#include "edge/delivery/availability.h"
#include "edge/delivery/segment_handler.h"
#include "edge/delivery/segment_query.h"

namespace touchline::edge {

void segment_handler::on_session_changed(sessions::lease_id lease) {
  viewer_slot* viewer = edge_.viewers.find_by_lease(lease);
  if (viewer == nullptr) {
    return;
  }
  viewer->place.choice = edge_.sessions.last_known(lease).choice;
  edge_.viewers.changed(*viewer);
  const segment_request* request = held_.find(viewer->newest_request);
  const bool ended = edge_.sessions.ended(lease);
  if (request != nullptr &&
      (ended || (!request->segment_exists() && content_for(*request) != request->shows))) {
    advance(viewer->newest_request);
  } else if (ended) {
    edge_.viewers.release(*viewer);
  }
}

void segment_handler::match_changed(const feed::match& match) {
  lifted_rules_.match_changed(match, edge_.clock.now_ms());
  const std::size_t now_due = early_.release([&match](early_requests::wanted key) {
    return key.match == match.info.id() && match.has_come(key.number, key.part);
  });
  if (!cache_.in_burst()) {
    load_.burst_began();  // before the cache asks how it is going
  }
  cache_.match_changed(match);
  queue_.reconsider();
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

void segment_handler::note_waiting_viewers() {
  const millis now_ms = edge_.clock.now_ms();
  for_each_early([this, now_ms](id which, const segment_request& request) {
    note_unclaimed(*request.viewer, *request.match);
    const bool gone = request.reply.client_seen_to_go();
    if (!gone && now_ms - request.arrived_ms > segment_period_ms) {
      edge_.sessions.note_waiting(request.viewer->lease);
    }
    // A client that has closed only its own half still reads, so it keeps its place until that is needed.
    if (gone && request.viewer->requests >= max_requests_a_session) {
      queue_.add_expired(which);
    }
  });
}

/// A session leaves the segments that were about to come to the one that it replaced, whose end was stored
/// before this one's first request. That one has no lease 3 s later, so it cannot earn what comes only then.
void segment_handler::note_unclaimed(viewer_slot& viewer, const feed::match& match) const {
  if (viewer.unclaimed_from || viewer.place.session.earns(match.next())) {
    return;
  }
  viewer.claims_lapse_ms = viewer.claims_lapse_ms.value_or(edge_.clock.now_ms() + sessions::lease_ms);
  if (edge_.feed.confirmed_ms() > viewer.claims_lapse_ms) {
    viewer.unclaimed_from = match.next() + (match.open_parts() > 0 ? 1 : 0);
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
  const segment_request* request = held_.find(viewer.newest_request);
  if (request != nullptr &&
      (request->now == step::send || !admission_.move_can_wait(viewer, *request->match, request->number))) {
    follow_move(viewer.newest_request);
  }
}

bool segment_handler::follow_move(id which) {
  const segment_request* request = held_.find(which);
  const viewer_slot& viewer = *request->viewer;
  if (request->is_mid_stream() || !viewer.moving_to || viewer.by_shared_url ||
      !edge_.view.knows(*viewer.moving_to)) {
    return false;
  }
  placed_elsewhere_.Increment();
  admission_.redirect(request->reply, viewer.place.session, *viewer.moving_to, request->track,
                      request->number,
                      redirected_query(request->query, request->has_wait ? request->hops : request->hops + 1,
                                       request->wait_left_ms(edge_.clock.now_ms())));
  finish(which);
  return true;
}

}  // namespace touchline::edge
