#include "edge/delivery/response_expiry.h"

#include <algorithm>
#include <ranges>

namespace touchline::edge {
namespace {

/// For the last byte's way to the viewer.
constexpr millis transit_ms = 100;

}  // namespace

response_expiry::response_expiry(const edge_context& edge, const viewer_slot& viewer, std::uint64_t version,
                                 millis now_ms)
    : edge_(&edge), session_(viewer.place.session.session), version_(version) {
  extend(viewer.lease, now_ms);
}

millis response_expiry::operator()() {
  if (const viewer_slot* viewer = edge_->viewers.find(session_)) {
    extend(viewer->lease, edge_->clock.now_ms());
  }
  return expires_ms_;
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
    expires_ms_ = ends_ms - sessions::lease_ms + change_shown_within_ms - transit_ms;
  }
}

}  // namespace touchline::edge
