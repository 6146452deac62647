#include "edge/venue.h"

namespace touchline::edge {

void venue::reserve(const session_claims& session, combination choice, bool just_joined) {
  viewer_slot* viewer = seats_.find(session.session);
  if (viewer == nullptr) {
    viewer = &seats_.take(session, just_joined);
    viewer->place.choice = choice;
  }
  viewer->moving_to.reset();
  viewer->place.displaced = false;
  viewer->place.since_ms = viewer->heard_ms = clock_.now_ms();
}

void venue::move(const session_id& session, node_id to) {
  if (viewer_slot* viewer = seats_.find(session)) {
    viewer->moving_to = to;
    if (viewer->place.displaced) {  // or this machine would carry it through the next burst
      desk_.hurry_move(*viewer);
    }
  }
}

void venue::settle(const session_id& session) {
  if (viewer_slot* viewer = seats_.find(session)) {
    viewer->place.displaced = false;
  }
}

void venue::release(const session_id& session) {
  viewer_slot* viewer = seats_.find(session);
  if (viewer != nullptr && viewer->requests == 0 &&
      (!viewer->has_come || clock_.now_ms() - viewer->heard_ms > segment_period_ms)) {
    seats_.give_up(*viewer);
  }
}

bool venue::vacate(const session_id& session) {
  viewer_slot* viewer = seats_.find(session);
  if (viewer != nullptr) {
    seats_.give_up(*viewer);
  }
  return viewer != nullptr;
}

}  // namespace touchline::edge
