// How long a player asks an edge to hold a request, and when silence becomes suspicious. Both are learnt from
// this viewer's own answers. All times are monotonic, so no wall clock matters, here or at the edge.
// web/timeouts.js is the same for browsers, and docs/players.md gives the rules.
#pragma once

#include <cstdint>
#include <optional>

#include "model/types.h"

namespace touchline::player {

/// An edge that is only slow has sent plain video by this long after a segment was due.
constexpr millis plain_deadline_ms = 1400;

/// The longest `wait` for a segment that is overdue, and so the longest gap in a stream that is.
constexpr millis max_poll_ms = 1000;

/// An upper bound on a varying delay, as TCP keeps one for its round trip (RFC 6298).
class delay_estimator {
 public:
  /// `initial_ms` is the bound before the first sample.
  delay_estimator(millis initial_ms, millis min_slack_ms)
      : bound_ms_(initial_ms), min_slack_ms_(min_slack_ms) {}

  void sample(millis delay_ms);
  [[nodiscard]] millis bound_ms() const { return bound_ms_; }

 private:
  std::optional<double> mean_ms_;
  double deviation_ms_ = 0;
  millis bound_ms_;
  millis min_slack_ms_;
};

struct request_plan {
  millis wait_ms = 0;      // the request's `wait`
  millis expected_ms = 0;  // when its answer should come
  millis overdue_ms = 0;   // how much of the time until the deadline earlier requests have used
  millis patience_ms = 0;  // the longer `wait` that a slow machine has asked for
};

/// What it took to get one segment.
struct request_history {
  millis first_sent_ms = 0;
  bool polled = false;  // it had a 204 first, or was streamed
  bool failed_over = false;
  std::optional<millis> age_ms;  // Touchline-Age: how long it had been at the site when it was sent
};

class timeouts {
 public:
  /// For a request for the next segment.
  [[nodiscard]] request_plan plan(millis now_ms, const request_history& request) const;
  /// How long after the end of `wait` the viewer's own machine may still be silent.
  [[nodiscard]] millis grace_ms() const;

  /// The viewer's own machine began an answer on a connection that was already open. `overrun_ms` is counted
  /// from the end of its `wait`, and is negative if it came before.
  void answered(millis overrun_ms, bool wait_ran_out);
  /// The next segment began to arrive, or its stream ended.
  void delivered(millis at_ms, const request_history& request);

 private:
  /// What is known of when segments come. An age shows when the base does, but not how long this viewer's
  /// composite takes after that.
  enum class phase : std::uint8_t { unknown, from_age, known };

  [[nodiscard]] millis margin_ms() const;

  delay_estimator lateness_{300, 80};  // of a segment, past the time that it was due
  delay_estimator overrun_{500, 50};   // of an answer, past the end of its `wait`
  std::optional<millis> round_trip_ms_;
  std::optional<millis> due_ms_;  // until the phase is known, the latest that the next segment should appear
  phase phase_ = phase::unknown;
};

/// The first release's `wait`: 300 ms past the due time, which it took from the wall clocks.
class released_timeouts {
 public:
  /// Past `wait`, before the request is abandoned.
  static constexpr millis silence_ms = 500;

  [[nodiscard]] millis wait_ms(millis wall_ms) const;
  void delivered(millis wall_ms, std::optional<millis> arrived_ms);

 private:
  millis due_ms_ = 0;
};

}  // namespace touchline::player
