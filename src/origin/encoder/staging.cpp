#include "origin/encoder/staging.h"

#include "media/boxes.h"
#include "media/captions.h"
#include "media/filler.h"
#include "media/sample_kind.h"
#include "media/scte35.h"
#include "model/types.h"
#include "origin/encoder/anchor.h"
#include "origin/encoder/description.h"
#include "origin/encoder/inits.h"
#include "origin/encoder/ladder.h"
#include "origin/encoder/part_files.h"
#include "origin/encoder/runs.h"
#include "origin/encoder/tracks.h"
#include "origin/encoder/twins.h"
#include "util/bytes.h"

namespace touchline::origin::encoder {
namespace {

/// Between these, three for each track.
constexpr int min_runs_kept = 12;
constexpr int max_runs_kept = 4 * max_tracks;
/// The most picture that a takeover may lose.
constexpr millis max_takeover_gap_ms = segment_period_ms + jitter_ms;
/// Stated times that are within a frame of each other count as the same.
constexpr millis frame_ms = 40;
/// Segments that wait for their init. Later ones are refused, so that the encoder's operator hears of it.
constexpr int max_without_init = 8;
constexpr millis max_init_wait_ms = 60'000;

bool has_staged(const encoder_state& state, std::uint32_t run) {
  return std::ranges::any_of(state.staged(), [run](const staged_segment& each) { return each.run() == run; });
}

/// True if that began a run, or dissolved one.
bool assign_runs(encoder_state& state, millis now_ms) {
  const std::pair before(state.last_run(), state.runs_size());
  for (staged_segment& segment : *state.mutable_staged()) {
    if (segment.run() == 0) {
      assign_run(state, segment, now_ms);
    }
    revise_init(state, segment);
  }
  return std::pair(state.last_run(), state.runs_size()) != before;
}

void apply_endings(encoder_state& state, millis now_ms) {
  erase_from(*state.mutable_endings(), [&](const playlist_ending& ending) {
    encoder_run* run = find_in(*state.mutable_runs(), [&ending](const encoder_run& each) {
      return !each.ended() && each.newest().path() == ending.segment_path() &&
             std::abs(each.newest().arrived_ms() - ending.arrived_ms()) <= reorder_window_ms;
    });
    if (run != nullptr) {
      run->set_ended(true);
    }
    return run != nullptr || now_ms - ending.arrived_ms() > reorder_window_ms;
  });
}

bool may_take_over(const encoder_run& stopped, const encoder_run& run, millis staged_for_ms) {
  // One old segment may be a mere repeat, if the init that came with it was only resent.
  const bool mere_repeat = run.replay() && run.spans_size() == 1 && may_resend_init(stopped);
  // After a stall of the origins, the active run's segment may be next in the queue.
  return stopped.ended() || (!mere_repeat && staged_for_ms >= jitter_ms);
}

/// A run of old bytes beside which the active run carries on is no restart. Its segments were repeats, or a
/// backup's, and a backup that makes the same bytes can simply continue the active run.
void forget_false_replays(encoder_state& state) {
  const encoder_run* active = find_run(state, state.active_run());
  const millis active_ms = active == nullptr ? 0 : active->newest().arrived_ms();
  erase_from(*state.mutable_runs(), [&](const encoder_run& run) {
    const bool repeats = run.replay() && !run.has_sealed() && !in_active_ladder(state, run) &&
                         run.spans(0).arrived_ms() < active_ms;
    for (staged_segment& segment : *state.mutable_staged()) {
      if (repeats && segment.run() == run.id()) {
        segment.set_run(0);
        segment.set_duplicate(true);
      }
    }
    return repeats;
  });
}

void choose_active_run(encoder_state& state, millis now_ms) {
  encoder_run* active = find_run(state, state.active_run());
  const bool vacant = active == nullptr;
  if (!vacant && (has_staged(state, active->id()) || !has_stopped(*active, now_ms))) {
    return;
  }
  const std::vector<encoder_run*> ladder = active_ladder(state);
  const bool ladder_lives = std::ranges::any_of(ladder, [&](const encoder_run* run) {
    return can_lead(state, run->init()) && (has_staged(state, run->id()) || !has_stopped(*run, now_ms));
  });
  for (const staged_segment& segment : state.staged()) {
    encoder_run* run = find_run(state, segment.run());
    if (run != nullptr && can_lead(state, run->init()) && (!ladder_lives || in_active_ladder(state, *run)) &&
        (vacant || may_take_over(*active, *run, now_ms - segment.staged_ms() - state.distance_ms()))) {
      run->set_joined_midway(run->joined_midway() || ladder_lives);
      activate(state, *run);
      return;
    }
  }
}

/// Of a run in the active ladder, or of sound that has no picture to go with.
std::optional<drop_cause> cause_to_drop_track(const encoder_state& state, const encoder_run& run,
                                              const staged_segment& segment, const media_span& span,
                                              millis now_ms) {
  const encoder_run* leader = find_run(state, state.active_run());
  if (leader != &run && in_active_ladder(state, run) && leader->has_sealed() &&
      is_passed(run, span, leader->sealed().end_ms())) {
    return drop_cause::too_late;
  }
  const millis max_wait_ms =
      is_in_order(run) && run.has_sealed() ? max_stall_ms : (2 * period_ms(run)) + reorder_window_ms;
  if (!can_lead(state, run.init()) && now_ms - segment.staged_ms() > max_wait_ms &&
      (leader == nullptr || !has_staged(state, leader->id()))) {
    return drop_cause::no_video;
  }
  return std::nullopt;
}

/// The live encoder sends in order, and has sent only some tracks of the segment that is to be sealed next.
bool is_half_sent(encoder_state& state) {
  const encoder_run* leader = find_run(state, state.active_run());
  return leader != nullptr && is_in_order(*leader) && leader->has_sealed() &&
         adjoins(leader->sealed(), newest_span(*leader)) && !followers_are_ready(state, newest_span(*leader));
}

/// The rest of a half-sent segment has been given up, and a backup has every track of its own.
bool backup_replaces_half_sent(const encoder_state& state, millis now_ms) {
  const encoder_run& leader = *find_run(state, state.active_run());
  return has_waited_for_tracks(state, {&leader.newest(), newest_span(leader)}, now_ms) &&
         std::ranges::any_of(state.runs(), [&state](const encoder_run& run) {
           return run.standby() && !in_active_ladder(state, run) && can_lead(state, run.init()) &&
                  has_staged(state, run.id());
         });
}

/// Whether the live encoder has brought nearly all that a backup's segment shows. One that comes when the
/// live one's next is due is kept until that has come.
bool is_covered(const encoder_state& state, const encoder_run& backup, const queued_segment& offered,
                bool half_sent) {
  const encoder_run& live = *find_run(state, state.active_run());
  const media_span& brought = half_sent ? live.sealed() : newest_span(live);
  const millis rest_ms = std::min(period_ms(live) - jitter_ms, max_takeover_gap_ms);
  // Had it come at its run's quickest, it would have been here first. Without capture times a run that has
  // paused would look like that for good.
  const bool is_backlog =
      backup.has_capture_offset_ms() &&
      offered.span.end_ms() + backup.anchor_ms() <= brought.end_ms() + live.anchor_ms() + jitter_ms;
  // One late upload says nothing of the picture in it, so the two are also compared at their recent pace.
  const bool came_with_it = offered.span.arrived_ms() <= brought.arrived_ms() + rest_ms &&
                            offered.span.end_ms() + backup.anchor_ms() + backup.lag_ms() <=
                                brought.end_ms() + live.anchor_ms() + live.lag_ms() + rest_ms;
  // Stated times are all that is known of a backup that runs behind, so they are taken at their word.
  const bool runs_behind = offered.span.arrived_ms() > brought.arrived_ms() + period_ms(live) + jitter_ms;
  const millis unseen_ms = runs_behind ? std::min(period_ms(live) - frame_ms, max_takeover_gap_ms) : rest_ms;
  return came_with_it || is_backlog ||
         was_filmed_by(state, live, backup, offered,
                       unseen_ms + brought.end_ms() - newest_span(live).end_ms());
}

std::optional<drop_cause> cause_to_drop(encoder_state& state, const staged_segment& segment, bool half_sent,
                                        millis now_ms) {
  encoder_run* run = find_run(state, segment.run());
  const auto span = run == nullptr ? std::nullopt : span_of(segment, run->init());
  if (!span) {
    return drop_cause::no_init;
  }
  if (run->has_sealed() && span->start_ms() < run->sealed().start_ms()) {
    return drop_cause::too_late;
  }
  if (const auto until_ms = shown_until_ms(state, *run)) {
    run->set_standby(!in_active_ladder(state, *run));
    return is_spent(*run, {&segment, *span}, *until_ms) ? std::optional(drop_cause::standby) : std::nullopt;
  }
  const auto cause = cause_to_drop_track(state, *run, segment, *span, now_ms);
  const encoder_run* active = find_run(state, state.active_run());
  if (cause || active == nullptr || in_active_ladder(state, *run)) {
    return cause;
  }
  // In its first moments a run may only lack the playlist that shows it to be one of the ladder.
  if (segment.arrived_ms() < active->newest().arrived_ms() &&
      (active->spans_size() > 1 ||
       now_ms - std::max(run->created_ms(), active->created_ms()) > track_wait_ms + state.distance_ms())) {
    run->set_standby(true);
  }
  return run->standby() && is_covered(state, *run, {&segment, *span}, half_sent)
             ? std::optional(drop_cause::standby)
             : std::nullopt;
}

void drop_unwanted(encoder_state& state, millis now_ms, std::vector<dropped_segment>& dropped) {
  const bool half_sent = is_half_sent(state);
  const bool replaced = half_sent && backup_replaces_half_sent(state, now_ms);
  int without_init = 0;
  erase_from(*state.mutable_staged(), [&](const staged_segment& segment) {
    const encoder_run* run = find_run(state, segment.run());
    // `left_out` already says why. It is kept for a moment, as a restarted encoder's playlist may say
    // otherwise.
    if (run != nullptr && !is_carried(state, run->init())) {
      return now_ms - segment.staged_ms() > track_wait_ms;
    }
    std::optional<drop_cause> cause;
    if (replaced && run != nullptr && in_active_ladder(state, *run)) {
      cause = drop_cause::too_late;
    } else if (segment.run() != 0) {
      cause = cause_to_drop(state, segment, half_sent, now_ms);
    } else if (!segment.duplicate() && !segment.awaits_listing() &&
               (now_ms - segment.staged_ms() > max_init_wait_ms || ++without_init > max_without_init)) {
      cause = drop_cause::no_init;
    }
    if (cause) {
      dropped.push_back({segment.id(), segment.path(), *cause});
    }
    return cause.has_value();
  });
}

void forget_old_runs(encoder_state& state, millis now_ms) {
  const int tracks = std::max(state.tracks_size(), state.inits_size());
  keep_best(*state.mutable_runs(), std::clamp(3 * tracks, min_runs_kept, max_runs_kept),
            [&](const encoder_run& run) {
              return std::tuple(in_active_ladder(state, run), is_in_use(state, run, now_ms), run.heard_ms());
            });
}

}  // namespace

staged_segment describe_segment(std::string hash, std::string_view bytes) {
  const media::fragments fragments = media::read_fragments(bytes);
  staged_segment segment;
  segment.set_hash(std::move(hash));
  segment.set_size(static_cast<std::uint32_t>(bytes.size()));
  segment.set_caption_channels(media::caption_channels(bytes));
  segment.set_cue_boxes(media::cue_boxes_of(bytes));
  segment.set_has_filler(media::has_filler(bytes));
  segment.set_muted_tracks(media::count_muted_tracks(bytes));
  segment.set_first_sequence(fragments.first_sequence);
  segment.set_last_sequence(fragments.last_sequence);
  const std::string_view first_samples = media::find_box(bytes, {"mdat"});
  segment.set_first_samples(util::stable_hash(first_samples));
  if (fragments.tracks.size() == 1) {
    const media::sample_kind kind = media::kind_of_samples(first_samples);
    segment.set_has_pictures(kind == media::sample_kind::pictures);
    segment.set_lacks_pictures(kind == media::sample_kind::no_pictures);
  }
  for (const media::track_samples& samples : fragments.tracks) {
    encoder_track& track = *segment.add_tracks();
    track.set_track_id(samples.track_id);
    track.set_timescale(samples.timescale);
    track.set_decode_time(samples.decode_time);
    track.set_presentation_time(samples.presentation_time);
    track.set_duration(samples.duration);
    track.set_untimed_samples(samples.untimed_samples);
    track.set_has_delta_frames(samples.has_delta_frames);
    track.set_bytes(samples.bytes);
    track.set_samples(samples.samples);
    track.set_independent(samples.independent);
    track.set_starts_with_delta_frame(!samples.starts_with_key_frame);
  }
  return segment;
}

bool stands_by(const encoder_state& state, const staged_segment& segment) {
  const encoder_run* run = find_run(state, segment.run());
  const encoder_run* active = find_run(state, state.active_run());
  return run != nullptr && active != nullptr && run->standby() && !in_active_ladder(state, *run) &&
         segment.arrived_ms() <= active->newest().arrived_ms() + due_after_ms(*active);
}

bool crowds_staging(const encoder_state& state, const staged_segment& segment) {
  const encoder_run* run = find_run(state, segment.run());
  if (state.staged_size() <= max_staged_segments / 2 || run == nullptr || in_active_ladder(state, *run)) {
    return false;
  }
  const auto span = span_of(segment, run->init());
  const auto until_ms = shown_until_ms(state, *run);
  return span && until_ms && span->start_ms() > *until_ms + media::max_hole_ms;
}

std::vector<dropped_segment> settle(encoder_state& state, millis now_ms) {
  erase_from(*state.mutable_staged(), [now_ms](const staged_segment& segment) {
    return segment.duplicate() && now_ms - segment.staged_ms() > reorder_window_ms;
  });
  std::vector<dropped_segment> dropped;
  for (const staged_segment& part : take_part_files(state, now_ms)) {
    dropped.push_back({part.id(), part.path(), drop_cause::part});
  }
  // A segment that begins a run may give a place to one that was staged before it.
  while (assign_runs(state, now_ms)) {
  }
  apply_endings(state, now_ms);
  gather_ladder(state);
  forget_false_replays(state);
  forget_old_runs(state, now_ms);
  if (const encoder_run* active = find_run(state, state.active_run());
      active != nullptr && !can_lead(state, active->init())) {
    state.clear_active_run();
  }
  drop_unwanted(state, now_ms, dropped);
  choose_leader(state, now_ms);
  choose_active_run(state, now_ms);
  gather_ladder(state);
  choose_leader(state, now_ms);
  drop_unwanted(state, now_ms, dropped);
  return dropped;
}

}  // namespace touchline::origin::encoder
