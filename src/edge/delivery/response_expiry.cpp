#include "edge/delivery/response_expiry.h"

#include <algorithm>
#include <limits>

namespace touchline::edge {
namespace {

/// For the last byte's way to the viewer.
constexpr millis transit_ms = 100;

}  // namespace

response_expiry::response_expiry(const edge_context& edge, const viewer_slot& viewer, std::uint64_t version,
                                 millis now_ms, millis duration_ms)
    : edge_(&edge),
      session_(viewer.place.session.session),
      version_(version),
      expires_ms_(now_ms + duration_ms) {
  extend(viewer.lease, now_ms);
}

millis response_expiry::operator()() {
  if (const viewer_slot* viewer = edge_->viewers.find(session_)) {
    extend(viewer->lease, edge_->clock.now_ms());
    replaced_ = replaced_ || edge_->sessions.last_known(viewer->lease).version > version_;
  }
  return replaced_ ? expires_ms_ : std::numeric_limits<millis>::max();
}

void response_expiry::extend(sessions::lease_id lease, millis now_ms) {
  if (const auto chosen = edge_->sessions.leased(lease, now_ms); chosen && chosen->version == version_) {
    const millis began_ms = edge_->sessions.lease_ends_ms(lease) - sessions::lease_ms;
    expires_ms_ = std::max(expires_ms_, began_ms + change_shown_within_ms - transit_ms);
  }
}

}  // namespace touchline::edge
