#include "origin/encoder/playout.h"

#include "origin/encoder/anchor.h"
#include "origin/encoder/inits.h"
#include "origin/encoder/ladder.h"
#include "origin/encoder/part_files.h"
#include "origin/encoder/staging.h"
#include "origin/encoder/twins.h"

namespace touchline::origin::encoder {
namespace {

/// A run that has not caught up by then is faster than real time, like a file read at full speed.
constexpr millis max_start_hold_ms = 15'000;
constexpr int max_start_hold_segments = max_staged_segments * 3 / 4;

struct run_queue {
  const staged_segment* first = nullptr;  // in media order
  media_span span;                        // of the first
  millis waiting_since_ms = 0;
  int count = 0;  // of all runs
};

run_queue queue_of(const encoder_state& state, const encoder_run& run) {
  const std::vector<queued_segment> staged = staged_in(state, run);
  if (staged.empty()) {
    return {};
  }
  const auto staged_ms = [](const queued_segment& each) { return each.segment->staged_ms(); };
  return {staged.front().segment, staged.front().span, staged_ms(std::ranges::min(staged, {}, staged_ms)),
          state.staged_size()};
}

/// When the last of its encoder's tracks began.
millis last_track_ms(const encoder_state& state, const encoder_run& run) {
  millis last_ms = run.created_ms();
  for (const encoder_run& other : state.runs()) {
    if (folder_of(other.newest().path()) == folder_of(run.newest().path()) || in_one_ladder(other, run)) {
      last_ms = std::max(last_ms, other.created_ms());
    }
  }
  return last_ms;
}

bool may_start(const encoder_state& state, const encoder_run& run, const run_queue& queue, millis now_ms) {
  const millis waited_ms = now_ms - queue.waiting_since_ms;
  const bool overtook = queue.first->first_sequence() > 1 && !run.joined_midway();
  if ((overtook || run.init_guessed()) && now_ms - run.created_ms() < reorder_window_ms) {
    return false;
  }
  // Sound is cut by the clock, but its picture only at a key frame, and may bring its init no sooner.
  if (!model::is_video(run.init()) && !run.ended() &&
      now_ms - run.created_ms() < max_segment_ms + reorder_window_ms) {
    return false;
  }
  // An encoder's first track can end before its others have started.
  const bool all_started = is_multiplex(run) || now_ms - last_track_ms(state, run) > track_wait_ms;
  const bool no_more_coming =
      all_started && (run.ended() || now_ms - run.heard_ms() > duration_ms(queue.span) + jitter_ms);
  return anchor_is_settled(run) || no_more_coming || waited_ms > max_start_hold_ms ||
         queue.count >= max_start_hold_segments;
}

std::string_view cause_of_start(const encoder_run& run) {
  if (run.after_jump()) {
    return "timestamps_jumped";
  }
  return run.joined_midway() ? "encoder_switched" : "encoder_restarted";
}

std::string_view cause_of_twins_start(const encoder_run& run, const media_span& first, millis until_ms) {
  return leaves_no_hole(first, until_ms) ? twin_took_over : cause_of_start(run);
}

/// Claims a new init if the first segment of the queue has one. False while that is not yet known.
bool settle_init(encoder_state& state, encoder_run& run, const run_queue& queue, millis now_ms) {
  const encoder_init* init = run.has_sealed() ? unclaimed_init_before(state, run, *queue.first) : nullptr;
  if (init == nullptr) {
    return true;
  }
  const bool listed = is_listed(state, *queue.first, *init) && init->path() != run.init().path();
  if (!listed && now_ms - init->arrived_ms() < duration_ms(queue.span) + 2 * jitter_ms) {
    return false;
  }
  if (listed || init->path() == run.init().path()) {
    claim_init(state, run, *init);
  }
  return true;
}

std::optional<due_segment> take_from_active(encoder_state& state, millis now_ms) {
  encoder_run* run = find_run(state, state.active_run());
  const run_queue queue = run == nullptr ? run_queue{} : queue_of(state, *run);
  if (queue.first == nullptr ||
      (!queue.first->unfinished() && awaits_better_copy(state, *run, {queue.first, queue.span}, now_ms))) {
    return std::nullopt;
  }
  due_segment due{.segment = *queue.first};
  if (const auto until_ms = shown_until_ms(state, *run)) {
    if (starts_before(queue.span, *until_ms)) {
      due.overlaps = true;
      return due;
    }
    due.break_cause = cause_of_twins_start(*run, queue.span, *until_ms);
  } else if (state.sealed_run() != run->id()) {
    if (!may_start(state, *run, queue, now_ms - state.distance_ms()) ||
        may_be_of_parts(state, *run, now_ms)) {
      return std::nullopt;
    }
    due.break_cause = cause_of_start(*run);
  } else if (!adjoins(run->sealed(), queue.span)) {
    const bool none_missing = due.segment.first_sequence() == run->sealed_sequence() + 1;
    // An encoder that sends parts sends them in order, and the hole is the rest of one that closed short.
    if (!none_missing && due.segment.planned_parts() == 0 &&
        now_ms - queue.waiting_since_ms < reorder_window_ms) {
      return std::nullopt;
    }
    if (!none_missing && twin_may_fill_hole(state, *run, *queue.first, now_ms)) {
      return std::nullopt;
    }
    due.break_cause = none_missing ? "timestamps_jumped" : "numbers_skipped";
  }
  if (!settle_init(state, *run, queue, now_ms)) {
    return std::nullopt;
  }
  if (!followers_are_ready(state, queue.span) &&
      !has_waited_for_tracks(state, {queue.first, queue.span}, now_ms)) {
    return std::nullopt;
  }
  const millis own_ms = filmed_ms(state, *run, {queue.first, queue.span}) - margin_ms(state, *run);
  track_set set = take_tracks(state, {queue.first, queue.span}, now_ms);
  due.segment = set.first.segment;
  due.init = set.first.init;
  due.timing = timing_of(due.segment, due.init).value_or(media::segment_timing{});
  due.own_time_ms = own_ms + set.start_ms - queue.span.start_ms();
  due.tracks = std::move(set);
  state.set_sealed_run(run->id());
  return due;
}

}  // namespace

std::optional<due_segment> take_due_segment(encoder_state& state, millis now_ms) {
  std::optional<due_segment> due = take_from_active(state, now_ms);
  return due || !give_way_to_twin(state, now_ms) ? due : take_from_active(state, now_ms);
}

bool has_segments_to_seal(const encoder_state& state) {
  return std::ranges::any_of(state.staged(), [&state](const staged_segment& each) {
    const encoder_run* run = find_run(state, each.run());
    return run != nullptr ? can_lead(state, run->init()) : each.awaits_listing();
  });
}

}  // namespace touchline::origin::encoder
