#include "origin/encoder/anchor.h"

#include "origin/encoder/ladder.h"

namespace touchline::origin::encoder {
namespace {

/// The anchor follows a clock that loses up to one part in this many.
constexpr millis max_drift_divisor = 16;
/// A segment that is this much quicker than the one before it is part of a backlog.
constexpr millis catch_up_ms = 200;
/// What a backlog may still hold, while it is being worked off.
constexpr millis max_backlog_ms = 10'000;
/// For an encoder that says nothing of its delay. Even the quickest segment was encoded and uploaded.
constexpr millis default_delay_ms = 350;
/// No proxy holds uploads for as long, and no queue keeps its length so well for so many segments.
constexpr millis min_gap_ms = reorder_window_ms + jitter_ms;
constexpr int spans_after_gap = 4;
constexpr millis steady_ms = 150;

millis recent_transit_ms(const encoder_run& run) {
  millis min_ms = transit_ms(newest_span(run));
  for (const media_span& span : recent_spans(run)) {
    min_ms = std::min(min_ms, transit_ms(span));
  }
  return min_ms;
}

bool keeps_pace(const media_span& earlier, const media_span& later) {
  return transit_ms(later) >= transit_ms(earlier) - catch_up_ms;
}

/// How much later the run's segments have come since its source paused, or 0.
millis gap_ms(const encoder_run& run) {
  const auto transits = run.spans() | std::views::transform(transit_ms);
  const auto is_step = [&run](millis before_ms, millis after_ms) {
    return std::abs(before_ms - run.anchor_ms()) <= jitter_ms && after_ms - before_ms > min_gap_ms;
  };
  if (run.spans_size() <= spans_after_gap ||
      std::ranges::adjacent_find(transits, is_step) == transits.end()) {
    return 0;
  }
  const auto [least_ms, most_ms] =
      std::ranges::minmax(transits | std::views::drop(run.spans_size() - spans_after_gap));
  const millis rise_ms = least_ms - run.anchor_ms();
  return most_ms - least_ms <= steady_ms && rise_ms > min_gap_ms ? rise_ms : 0;
}

bool is_quickest_yet(const encoder_run& run, int index) {
  return std::ranges::none_of(run.spans() | std::views::take(index), [&](const media_span& earlier) {
    return keeps_pace(earlier, run.spans(index));
  });
}

/// Whether each of the latest segments has come sooner than any before, and by more than drift explains.
/// Those that follow a stall only return to a transit time that is known.
bool is_draining(const encoder_run& run) {
  const int count = run.spans_size();
  return !run.ended() && count > 2 && transit_ms(newest_span(run)) == run.anchor_ms() &&
         is_quickest_yet(run, count - 2) && is_quickest_yet(run, count - 1);
}

}  // namespace

void note_capture(encoder_run& run, const media_span& added, millis captured_ms) {
  const millis offset_ms = captured_ms - added.start_ms();
  if (run.has_capture_offset_ms()) {
    run.set_anchor_ms(run.anchor_ms() + std::max<millis>(offset_ms - run.capture_offset_ms(), 0));
  }
  run.set_capture_offset_ms(offset_ms);
}

void update_anchor(encoder_run& run, const media_span& added) {
  run.set_anchor_ms(run.anchor_ms() + gap_ms(run));
  const millis recent_ms = recent_transit_ms(run);
  millis anchor_ms = run.spans_size() == 1 ? recent_ms : std::min(run.anchor_ms(), transit_ms(added));
  if (const millis rise_ms = recent_ms - anchor_ms; rise_ms <= jitter_ms) {
    anchor_ms += std::clamp<millis>(rise_ms, 0, duration_ms(added) / max_drift_divisor);
  }
  run.set_anchor_ms(anchor_ms);
  run.set_lag_ms(std::max<millis>(recent_ms - anchor_ms, 0));
}

bool anchor_is_settled(const encoder_run& run) {
  const int count = run.spans_size();
  return count >= 2 && keeps_pace(run.spans(count - 2), newest_span(run));
}

millis delay_ms(const encoder_state& state, const encoder_run& run) {
  if (run.has_delay_ms()) {
    return run.delay_ms();
  }
  return state.has_delay_ms() || run.has_capture_offset_ms() ? state.delay_ms() : default_delay_ms;
}

millis own_time_ms(const encoder_state& state, const encoder_run& run, const queued_segment& due) {
  const millis start_ms = due.span.start_ms();
  const millis estimate_ms =
      start_ms + std::min(run.anchor_ms(), transit_ms(due.span)) - delay_ms(state, run);
  if (!run.has_capture_offset_ms() || run.delay_corrected()) {
    return estimate_ms - (is_draining(run) ? max_backlog_ms : 0);
  }
  const millis stated_ms = start_ms + run.capture_offset_ms();
  return std::min(
      {estimate_ms, stated_ms, due.segment->has_captured_ms() ? due.segment->captured_ms() : stated_ms});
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
