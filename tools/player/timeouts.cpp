#include "player/timeouts.h"

#include <algorithm>
#include <cmath>

namespace touchline::player {
namespace {

constexpr millis min_poll_ms = 200;
constexpr millis max_grace_ms = 8000;
/// One late segment must not make the viewer slow to notice silence at the next.
constexpr millis max_drift_ms = 100;

}  // namespace

void delay_estimator::sample(millis delay_ms) {
  const auto sample_ms = static_cast<double>(delay_ms);
  const double error_ms = sample_ms - mean_ms_.value_or(sample_ms);
  deviation_ms_ = mean_ms_ ? deviation_ms_ + (std::abs(error_ms) - deviation_ms_) / 4 : sample_ms / 2;
  mean_ms_ = mean_ms_.value_or(sample_ms) + error_ms / 8;
  bound_ms_ = std::lround(*mean_ms_ + std::max(static_cast<double>(min_slack_ms_), 4 * deviation_ms_));
}

millis timeouts::grace_ms() const {
  return std::min(overrun_.bound_ms(), max_grace_ms);
}

millis timeouts::margin_ms() const {
  return std::min(lateness_.bound_ms(), max_poll_ms);
}

request_plan timeouts::plan(millis now_ms, const request_history& request) const {
  // Only a 204 shows the round trip, and on a steady stream none would ever come.
  if (phase_ != phase::unknown && !round_trip_ms_ && !request.polled) {
    return {.wait_ms = 0, .expected_ms = now_ms};
  }
  const millis due_ms = due_ms_.value_or(now_ms);
  if (phase_ != phase::unknown && now_ms < due_ms) {
    return {.wait_ms = due_ms + margin_ms() - now_ms, .expected_ms = due_ms};
  }
  const millis overdue_ms = now_ms - due_ms;
  const millis wait_ms = std::clamp(std::max(margin_ms(), overdue_ms), min_poll_ms, max_poll_ms);
  if (phase_ == phase::unknown || overdue_ms >= plain_deadline_ms) {
    return {.wait_ms = wait_ms, .expected_ms = now_ms};
  }
  // A 204 or an error does not put the deadline off, so this request must show silence by then.
  return {.wait_ms = std::min(wait_ms, std::max(plain_deadline_ms - overdue_ms, min_poll_ms)),
          .expected_ms = now_ms,
          .overdue_ms = overdue_ms};
}

void timeouts::answered(millis overrun_ms, bool wait_ran_out) {
  if (wait_ran_out) {
    round_trip_ms_ = std::max<millis>(std::min(round_trip_ms_.value_or(overrun_ms), overrun_ms), 0);
  }
  if (round_trip_ms_) {
    overrun_.sample(std::max(overrun_ms, *round_trip_ms_));
  }
}

void timeouts::delivered(millis at_ms, const request_history& request) {
  millis due_ms = due_ms_.value_or(at_ms);
  const millis late_ms = at_ms - due_ms;
  if (phase_ != phase::known && request.age_ms.value_or(segment_period_ms) < segment_period_ms) {
    phase_ = phase::from_age;
    due_ms = at_ms - *request.age_ms;
  } else if (phase_ != phase::known || late_ms < -segment_period_ms / 2 ||
             (request.polled && late_ms > segment_period_ms)) {
    // Otherwise only a segment that was waited for shows when segments appear.
    const bool waited_for = request.polled || (phase_ == phase::from_age && request.first_sent_ms < due_ms);
    phase_ = waited_for && !request.failed_over ? phase::known : phase::unknown;
    due_ms = at_ms;
  } else if (!request.failed_over && request.first_sent_ms < due_ms) {
    lateness_.sample(std::max<millis>(request.polled ? std::min(late_ms, 2 * margin_ms()) : late_ms, 0));
    due_ms += late_ms < 0 ? late_ms : std::min(late_ms / 4, max_drift_ms);
  }
  due_ms_ = due_ms + segment_period_ms;
}

millis released_timeouts::wait_ms(millis wall_ms) const {
  constexpr millis past_due_ms = 300;
  constexpr millis min_wait_ms = 400;
  return std::clamp(due_ms_ + past_due_ms - wall_ms, min_wait_ms, segment_period_ms + past_due_ms);
}

void released_timeouts::delivered(millis wall_ms, std::optional<millis> arrived_ms) {
  const millis existed_ms = std::min(wall_ms, arrived_ms.value_or(wall_ms));
  due_ms_ = std::min(existed_ms, due_ms_ == 0 ? existed_ms : due_ms_ + max_drift_ms) + segment_period_ms;
}

}  // namespace touchline::player
