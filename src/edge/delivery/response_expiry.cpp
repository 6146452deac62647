#include "edge/delivery/response_expiry.h"

#include <algorithm>

namespace touchline::edge {
namespace {

/// For the last byte's way to the viewer.
constexpr millis transit_ms = 100;

/// Of a version that was still the newest when the replicas were asked.
millis expiry_after(millis asked_ms) {
  return asked_ms + change_shown_within_ms - transit_ms;
}

}  // namespace

response_expiry::response_expiry(const edge_context& edge, const viewer_slot& viewer, std::uint64_t version,
                                 millis now_ms, millis duration_ms)
    : edge_(&edge),
      session_(viewer.place.session.session),
      match_(viewer.place.session.match),
      version_(version),
      expires_ms_(now_ms + duration_ms) {
  follow(viewer.lease);
}

millis response_expiry::operator()() {
  const viewer_slot* viewer = edge_->viewers.find(session_);
  if (viewer != nullptr && edge_->sessions.lease_ends_ms(viewer->lease) != 0) {
    follow(viewer->lease);
  } else {
    ask_replicas();
  }
  return read_expires_ms_ ? std::max(expires_ms_, *read_expires_ms_) : expires_ms_;
}

void response_expiry::follow(sessions::lease_id lease) {
  const millis ends_ms = edge_->sessions.lease_ends_ms(lease);
  if (const auto chosen = edge_->sessions.leased(lease, ends_ms - 1); chosen && chosen->version == version_) {
    expires_ms_ = std::max(expires_ms_, expiry_after(ends_ms - sessions::lease_ms));
  }
}

void response_expiry::ask_replicas() {
  if (!read_expires_ms_) {
    read_expires_ms_ = std::make_shared<millis>(expires_ms_);
  }
  edge_->sessions.read(
      {.session = session_, .match = match_},
      [expires_ms = read_expires_ms_, version = version_,
       asked_ms = edge_->clock.now_ms()](const sessions::preferences_result& result) {
        if (result.status == sessions::outcome::confirmed && result.chosen.version == version) {
          *expires_ms = std::max(*expires_ms, expiry_after(asked_ms));
        }
      });
}

}  // namespace touchline::edge
