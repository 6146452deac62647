#include "origin/encoder/anchor.h"

#include "origin/encoder/ladder.h"

namespace touchline::origin::encoder {
namespace {

/// A segment that is quicker than the one before it, by more than this share of its length, is part of a
/// backlog. No clock gains as much.
constexpr millis backlog_gain_divisor = 64;
/// The same for an encoder whose capture times already keep own times back.
constexpr millis stated_backlog_gain_ms = 200;
/// Jitter seldom makes so many in a row the quickest yet.
constexpr int gains_of_backlog = 3;
/// What a backlog may still hold, while it is being worked off.
constexpr millis max_backlog_ms = 10'000;
/// For an encoder that says nothing of its delay. Even the quickest segment was encoded and uploaded.
constexpr millis default_delay_ms = 350;
/// An encoder at the ground, a satellite and a broadcaster's delay of 7 s together take less.
constexpr millis max_unstated_delay_ms = 10'000;

millis recent_transit_ms(const encoder_run& run) {
  millis min_ms = transit_ms(newest_span(run));
  for (const media_span& span : recent_spans(run)) {
    min_ms = std::min(min_ms, transit_ms(span));
  }
  return min_ms;
}

bool keeps_pace(const encoder_run& run, const media_span& earlier, const media_span& later) {
  return transit_ms(earlier) - transit_ms(later) <=
         (run.has_capture_offset_ms() ? stated_backlog_gain_ms : duration_ms(later) / backlog_gain_divisor);
}

bool is_quickest_yet(const encoder_run& run, int index) {
  return std::ranges::none_of(run.spans() | std::views::take(index), [&](const media_span& earlier) {
    return keeps_pace(run, earlier, run.spans(index));
  });
}

/// Whether each of the latest segments has come sooner than any before, and by more than drift explains.
/// Those that follow a stall only return to a transit time that is known.
bool is_draining(const encoder_run& run) {
  const int count = run.spans_size();
  return !run.ended() && count > 2 && transit_ms(newest_span(run)) == run.anchor_ms() &&
         std::ranges::all_of(std::views::iota(std::max(count - gains_of_backlog, 1), count),
                             [&run](int index) { return is_quickest_yet(run, index); });
}

/// The operator's delay takes the place of the encoder's, if the encoder has said how much that was.
millis captured_ms(const encoder_state& state, const encoder_run& run, const staged_segment& segment) {
  return segment.has_received_ms() && state.has_delay_ms() && !run.has_delay_ms()
             ? segment.received_ms() - state.delay_ms()
             : segment.captured_ms();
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
  run.set_anchor_ms(run.spans_size() == 1 ? transit_ms(added) : std::min(run.anchor_ms(), transit_ms(added)));
  run.set_lag_ms(std::max<millis>(recent_transit_ms(run) - run.anchor_ms(), 0));
}

bool anchor_is_settled(const encoder_run& run) {
  const int count = run.spans_size();
  return count >= 2 && keeps_pace(run, run.spans(count - 2), newest_span(run));
}

millis delay_ms(const encoder_state& state, const encoder_run& run) {
  if (run.has_delay_ms()) {
    return run.delay_ms();
  }
  return state.has_delay_ms() || run.has_capture_offset_ms() ? state.delay_ms() : default_delay_ms;
}

millis margin_ms(const encoder_state& state, const encoder_run& run) {
  const bool is_stated = run.has_delay_ms() || state.has_delay_ms() ||
                         (run.has_capture_offset_ms() && !run.newest().delay_unknown());
  return is_stated ? 0 : max_unstated_delay_ms;
}

millis filmed_ms(const encoder_state& state, const encoder_run& run, const queued_segment& due) {
  const millis start_ms = due.span.start_ms();
  const millis estimate_ms =
      start_ms + std::min(run.anchor_ms(), transit_ms(due.span)) - delay_ms(state, run);
  if (!run.has_capture_offset_ms()) {
    return estimate_ms - (is_draining(run) ? max_backlog_ms : 0);
  }
  const millis correction_ms = captured_ms(state, run, run.newest()) - run.newest().captured_ms();
  const millis stated_ms = start_ms + run.capture_offset_ms() + correction_ms;
  return std::min({estimate_ms, stated_ms,
                   due.segment->has_captured_ms() ? captured_ms(state, run, *due.segment) : stated_ms});
}

bool was_filmed_by(const encoder_state& state, const encoder_run& live, const encoder_run& backup,
                   const queued_segment& offered, millis rest_ms) {
  if (!backup.has_capture_offset_ms() && !backup.has_delay_ms()) {
    return false;
  }
  const auto end_ms = [&state](const encoder_run& run, const queued_segment& each) {
    return filmed_ms(state, run, each) + duration_ms(each.span);
  };
  // Without capture times, lag may be a pause, after which the picture is new.
  const millis ahead_ms = end_ms(backup, offered) + (backup.has_capture_offset_ms() ? 0 : backup.lag_ms()) -
                          end_ms(live, {&live.newest(), newest_span(live)});
  // Viewers wait for as long as the backup is behind, so a clock that is far out is not believed.
  const millis behind_ms = offered.span.arrived_ms() - newest_span(live).arrived_ms() - ahead_ms;
  return ahead_ms <= rest_ms && behind_ms <= max_stall_ms;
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
