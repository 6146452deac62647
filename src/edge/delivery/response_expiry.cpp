#include "edge/delivery/response_expiry.h"

#include <algorithm>
#include <limits>
#include <ranges>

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
  const auto holds_at = [&](millis at_ms) {
    const auto chosen = edge_->sessions.leased(lease, at_ms);
    return chosen && chosen->version == version_;
  };
  if (holds_at(now_ms)) {
    const auto ahead = std::views::iota(now_ms, now_ms + sessions::lease_ms + 1);
    // The last is left out of the search, so there is always an answer.
    const millis ends_ms = *std::ranges::partition_point(ahead.begin(), ahead.end() - 1, holds_at);
    expires_ms_ = std::max(expires_ms_, ends_ms - sessions::lease_ms + change_shown_within_ms - transit_ms);
  }
}

}  // namespace touchline::edge
