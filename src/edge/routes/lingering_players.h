// The stock players that still use a drained machine. They hold no slot here, since each of their segments is
// redirected, but they remember no redirect and come back for the next.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <algorithm>

#include "edge/edge_context.h"

namespace touchline::edge {

class lingering_players {
 public:
  explicit lingering_players(const edge_context& edge) : edge_(edge), sweep_(edge.clock) {
    sweep_.every(sweep_period_ms, [this] {
      absl::erase_if(heard_ms_, [this](const auto& each) {
        return !edge_.view.leaving() || edge_.clock.running_ms() - each.second > silence_ms;
      });
    });
  }

  /// `resource` is what follows the session's URL.
  void note(const session_request& request, std::string_view resource) {
    if (!edge_.view.leaving()) {
      return;
    }
    const bool plays =
        resource.ends_with(".m3u8") || resource.ends_with(".mpd") || resource.ends_with(".m4s");
    if (request.http.verb == http::method::del) {
      heard_ms_.erase(request.session.session);
    } else if (plays && !request.http.parameter("wait") && !request.http.parameter("movable")) {
      heard_ms_[request.session.session] = edge_.clock.running_ms();
    }
  }

  /// Leaves out those who have a slot.
  [[nodiscard]] std::uint32_t count() const {
    return std::ranges::count_if(
        heard_ms_, [this](const auto& each) { return edge_.viewers.find(each.first) == nullptr; });
  }

 private:
  static constexpr millis sweep_period_ms = 1000;
  static constexpr millis silence_ms = 30'000;  // as for a slot

  const edge_context& edge_;
  absl::flat_hash_map<session_id, millis> heard_ms_;
  util::timer sweep_;
};

}  // namespace touchline::edge
