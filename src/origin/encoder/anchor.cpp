#include "origin/encoder/anchor.h"

#include "origin/encoder/ladder.h"

namespace touchline::origin::encoder {
namespace {

/// The anchor follows a clock that loses up to one part in this many.
constexpr millis max_drift_divisor = 16;
/// A segment that is this much quicker than the one before it is part of a backlog.
constexpr millis catch_up_ms = 200;

millis recent_transit_ms(const encoder_run& run) {
  millis min_ms = transit_ms(newest_span(run));
  for (const media_span& span : recent_spans(run)) {
    min_ms = std::min(min_ms, transit_ms(span));
  }
  return min_ms;
}

}  // namespace

void update_anchor(encoder_run& run, const media_span& added) {
  const millis recent_ms = recent_transit_ms(run);
  millis anchor_ms = run.spans_size() == 1 ? recent_ms : std::min(run.anchor_ms(), transit_ms(added));
  if (const millis rise_ms = recent_ms - anchor_ms; rise_ms <= jitter_ms) {
    anchor_ms += std::min(rise_ms, duration_ms(added) / max_drift_divisor);
  }
  run.set_anchor_ms(anchor_ms);
  run.set_lag_ms(recent_ms - anchor_ms);
}

bool anchor_is_settled(const encoder_run& run) {
  const int count = run.spans_size();
  return count >= 2 && transit_ms(newest_span(run)) >= transit_ms(run.spans(count - 2)) - catch_up_ms;
}

millis delay_ms(const encoder_state& state, const encoder_run& run) {
  return run.has_delay_ms() ? run.delay_ms() : state.delay_ms();
}

millis own_time_ms(const encoder_state& state, const encoder_run& run, const media_span& span) {
  const millis estimate_ms = run.anchor_ms() - delay_ms(state, run);
  const bool stated = run.has_capture_offset_ms() && !run.delay_corrected();
  return span.start_ms() + (stated ? std::min(estimate_ms, run.capture_offset_ms()) : estimate_ms);
}

void correct_delay(encoder_state& state, millis corrected_ms) {
  state.set_delay_ms(corrected_ms);
  for (encoder_run* run : active_ladder(state)) {
    run->clear_delay_ms();
    run->set_delay_corrected(true);
    run->set_anchor_ms(run->anchor_ms() + run->lag_ms());
    run->set_lag_ms(0);
  }
}

}  // namespace touchline::origin::encoder
