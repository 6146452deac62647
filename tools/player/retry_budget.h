// What one viewer may add to an edge's work when things go wrong. A dial, a hedge and a repeated write each
// take a token. Only the clock gives tokens back, so a success between two failures earns nothing, and a long
// fault costs the network one of them for each viewer in 8 s (journal/players-budget.md).
// RetryBudget in web/routes.js is the same for browsers.
#pragma once

#include <cstdint>

#include "player/viewer_group.h"

namespace touchline::player {

enum class need : std::uint8_t {
  optional,   // it leaves the tokens that the loss of two sites would take
  essential,  // the viewer gets nothing without it
};

class retry_budget {
 public:
  static constexpr std::int64_t capacity = 6;
  static constexpr std::int64_t reserve = 3;
  static constexpr millis refill_ms = 8000;

  /// Each viewer's tokens come at moments of its own, so those whom a fault hit together do not retry
  /// together.
  explicit retry_budget(viewer_group& group);

  /// Until there is a token for that. 0 if there is one now.
  [[nodiscard]] millis wait_ms(need level) const;
  /// Takes a token if there is one for that.
  bool spend(need level);
  /// A new session starts with all of them.
  void refill() { full_at_tick_ = 0; }

 private:
  util::scheduler& clock_;
  millis first_tick_ms_;
  std::int64_t full_at_tick_ = 0;
};

/// The pause after that many failures in a row. There is none while two lost sites could explain them. After
/// that it doubles, so that a short outage of the viewer's own line does not take every token.
millis pause_after_ms(unsigned failures, viewer_group& group);

}  // namespace touchline::player
