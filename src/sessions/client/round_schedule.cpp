#include "sessions/client/round_schedule.h"

namespace touchline::sessions {
namespace {

/// How long the second half of a burst's acknowledgements takes to follow the first.
constexpr millis burst_tail_ms = 300;
constexpr millis min_renewal_age_ms = segment_period_ms * 3 / 4;
constexpr millis straggler_period_ms = 500;
/// Later than this after a renewal, the next burst may have begun, and a round would split it.
constexpr millis last_straggler_round_ms = segment_period_ms * 3 / 5;

}  // namespace

round_schedule::round_kind round_schedule::due(millis now_ms) {
  if (!half_acked_ms_ && acks_ > 0 && 2 * acks_ >= sessions_) {
    half_acked_ms_ = now_ms;
  }
  const millis age_ms = now_ms - renewed_ms_;
  const bool burst_over = half_acked_ms_ && now_ms - *half_acked_ms_ >= burst_tail_ms;
  if (age_ms >= (burst_over ? min_renewal_age_ms : max_renewal_age_ms)) {
    return round_kind::renewal;
  }
  const bool stragglers_due = age_ms <= last_straggler_round_ms && now_ms - sent_ms_ >= straggler_period_ms;
  return stragglers_due || (acks_due_ms_ && now_ms >= *acks_due_ms_) ? round_kind::acks_only
                                                                     : round_kind::none;
}

bool round_schedule::take(round_kind kind, millis due_ms, millis now_ms) {
  if ((kind == round_kind::renewal ? renewed_ms_ : sent_ms_) >= due_ms) {
    return false;
  }
  if (kind == round_kind::renewal) {
    renewed_ms_ = now_ms;
    acks_ = 0;
    half_acked_ms_.reset();
  }
  sent_ms_ = now_ms;
  acks_due_ms_.reset();
  return true;
}

}  // namespace touchline::sessions
