#include "origin/encoder/staging.h"

#include "origin/encoder/inits.h"
#include "origin/encoder/runs.h"

namespace touchline::origin::encoder {
namespace {

constexpr int max_runs = 12;
/// Segments that wait for their init. Later ones are refused, so that the encoder's operator hears of it.
constexpr int max_without_init = 8;
constexpr millis max_init_wait_ms = 60'000;
/// A playlist's init is noted from its first segments only, to spare a write for each playlist.
constexpr std::size_t max_listed_segments = 2;

bool has_staged(const encoder_state& state, std::uint32_t run) {
  return std::ranges::any_of(state.staged(), [run](const staged_segment& each) { return each.run() == run; });
}

/// True if that began a run.
bool assign_runs(encoder_state& state, millis now_ms) {
  const std::uint32_t last_run = state.last_run();
  for (staged_segment& segment : *state.mutable_staged()) {
    if (segment.run() == 0) {
      assign_run(state, segment, now_ms);
    }
    revise_init(state, segment);
  }
  return state.last_run() != last_run;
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
    const bool repeats = run.replay() && !run.has_sealed() && run.id() != state.active_run() &&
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
  for (const staged_segment& segment : state.staged()) {
    encoder_run* run = find_run(state, segment.run());
    if (run != nullptr && !is_separate_audio(state, run->init()) &&
        (vacant || may_take_over(*active, *run, now_ms - segment.staged_ms()))) {
      if (active != nullptr) {
        active->set_standby(true);
      }
      run->set_joined_midway(run->joined_midway() || run->standby());
      run->set_standby(false);
      run->set_second_rendition(false);
      state.set_active_run(run->id());
      return;
    }
  }
}

/// Compares a segment of another run with what the active run has sent.
void note_rival(const encoder_run& active, encoder_run& run, const staged_segment& segment) {
  const auto span = span_of(segment, run.init());
  const auto in_step = [&span](const media_span& other) {
    return std::abs(other.start_ms() - span->start_ms()) <= media::max_hole_ms &&
           std::abs(other.arrived_ms() - span->arrived_ms()) <= jitter_ms;
  };
  if (span && !active.ended() && run.init().path() != active.init().path() &&
      std::ranges::any_of(active.spans(), in_step)) {
    run.set_second_rendition(true);
  }
  if (run.second_rendition() || segment.arrived_ms() < active.newest().arrived_ms()) {
    run.set_standby(true);
  }
}

std::optional<drop_cause> cause_to_drop(encoder_state& state, const staged_segment& segment) {
  encoder_run* run = find_run(state, segment.run());
  const auto span = run == nullptr ? std::nullopt : span_of(segment, run->init());
  if (!span) {
    return drop_cause::no_init;
  }
  if (is_separate_audio(state, run->init())) {
    return drop_cause::separate_audio;
  }
  if (run->has_sealed() && span->start_ms() < run->sealed().start_ms()) {
    return drop_cause::too_late;
  }
  const encoder_run* active = find_run(state, state.active_run());
  if (active == nullptr || active == run) {
    return std::nullopt;
  }
  note_rival(*active, *run, segment);
  const millis active_due_ms = active->newest().arrived_ms() + period_ms(*active) + jitter_ms;
  if (!run->standby() || segment.arrived_ms() > active_due_ms) {
    return std::nullopt;
  }
  return run->second_rendition() ? drop_cause::second_rendition : drop_cause::standby;
}

void drop_unwanted(encoder_state& state, millis now_ms, std::vector<dropped_segment>& dropped) {
  int without_init = 0;
  erase_from(*state.mutable_staged(), [&](const staged_segment& segment) {
    std::optional<drop_cause> cause;
    if (segment.run() != 0) {
      cause = cause_to_drop(state, segment);
    } else if (!segment.duplicate() &&
               (now_ms - segment.staged_ms() > max_init_wait_ms || ++without_init > max_without_init)) {
      cause = drop_cause::no_init;
    }
    if (cause) {
      dropped.push_back({segment.id(), segment.path(), *cause});
    }
    return cause.has_value();
  });
}

void forget_old_runs(encoder_state& state) {
  auto& runs = *state.mutable_runs();
  while (runs.size() > max_runs) {
    runs.erase(std::ranges::min_element(runs, {}, [&state](const encoder_run& run) {
      return std::pair(run.id() == state.active_run(), run.heard_ms());
    }));
  }
}

}  // namespace

staged_segment describe_segment(std::string hash, std::string_view bytes) {
  const media::fragments fragments = media::read_fragments(bytes);
  staged_segment segment;
  segment.set_hash(std::move(hash));
  segment.set_size(static_cast<std::uint32_t>(bytes.size()));
  segment.set_first_sequence(fragments.first_sequence);
  segment.set_last_sequence(fragments.last_sequence);
  for (const media::track_samples& samples : fragments.tracks) {
    encoder_track& track = *segment.add_tracks();
    track.set_track_id(samples.track_id);
    track.set_timescale(samples.timescale);
    track.set_decode_time(samples.decode_time);
    track.set_presentation_time(samples.presentation_time);
    track.set_duration(samples.duration);
    track.set_untimed_samples(samples.untimed_samples);
    track.set_has_delta_frames(samples.has_delta_frames);
  }
  return segment;
}

bool add_playlist(encoder_state& state, std::string_view path, const media::hls_playlist& playlist,
                  millis arrived_ms) {
  if (playlist.segment_uris.empty()) {
    return false;
  }
  const auto resolve = [path](std::string_view uri) {
    uri = uri.substr(0, uri.find('?'));
    return std::string(folder_of(path)).append(uri.substr(folder_of(uri).size(), max_path_bytes));
  };
  const bool listed = playlist.segment_uris.size() <= max_listed_segments &&
                      add_listing(state, resolve(playlist.segment_uris.front()), resolve(playlist.init_uri));
  if (playlist.ended) {
    playlist_ending ending;
    ending.set_segment_path(resolve(playlist.segment_uris.back()));
    ending.set_arrived_ms(arrived_ms);
    erase_from(*state.mutable_endings(), [&ending](const playlist_ending& each) {
      return each.segment_path() == ending.segment_path();
    });
    *state.add_endings() = ending;
    keep_last(*state.mutable_endings(), max_runs);
  }
  return listed || playlist.ended;
}

std::vector<dropped_segment> settle(encoder_state& state, millis now_ms) {
  erase_from(*state.mutable_staged(), [now_ms](const staged_segment& segment) {
    return segment.duplicate() && now_ms - segment.staged_ms() > reorder_window_ms;
  });
  // A segment that begins a run may give a place to one that was staged before it.
  while (assign_runs(state, now_ms)) {
  }
  apply_endings(state, now_ms);
  forget_false_replays(state);
  forget_old_runs(state);
  if (const encoder_run* active = find_run(state, state.active_run());
      active != nullptr && is_separate_audio(state, active->init())) {
    state.clear_active_run();
  }
  std::vector<dropped_segment> dropped;
  drop_unwanted(state, now_ms, dropped);
  choose_active_run(state, now_ms);
  drop_unwanted(state, now_ms, dropped);
  return dropped;
}

bool is_separate_audio(const encoder_state& state, const encoder_init& init) {
  return !init.video() && std::ranges::any_of(state.inits(), &encoder_init::video);
}

}  // namespace touchline::origin::encoder
