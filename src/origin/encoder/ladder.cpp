#include "origin/encoder/ladder.h"

#include <limits>

#include <tuple>

#include "model/tunables.h"
#include "origin/encoder/description.h"
#include "origin/encoder/identity.h"
#include "origin/encoder/listings.h"

namespace touchline::origin::encoder {
namespace {

std::uint32_t ladder_of(const encoder_run& run) {
  return run.ladder() != 0 ? run.ladder() : run.id();
}

bool keeps_step(const encoder_run& a, const encoder_run& b, millis within_ms) {
  return std::abs(a.anchor_ms() - b.anchor_ms()) <= within_ms;
}

/// Nothing unless each is in a master playlist.
std::optional<bool> share_a_master(const encoder_state& state, const encoder_run& a, const encoder_run& b) {
  const auto of_a = master_entries(state, a.init());
  const auto of_b = master_entries(state, b.init());
  if (of_a.empty() || of_b.empty()) {
    return std::nullopt;
  }
  return std::ranges::find_first_of(of_a, of_b, {}, &encoder_playlist::master_path,
                                    &encoder_playlist::master_path) != of_a.end();
}

/// How many folders lie on the way from one run's files to the other's.
std::ptrdiff_t distance(const encoder_run& a, const encoder_run& b) {
  const std::string_view from = folder_of(a.newest().path());
  const std::string_view to = folder_of(b.newest().path());
  const auto [from_rest, to_rest] = std::ranges::mismatch(from, to);
  return std::count(from_rest, from.end(), '/') + std::count(to_rest, to.end(), '/');
}

/// With no id or master playlist, a rendition is a picture that the ladder lacks, uploaded at the same depth.
bool is_new_rendition(const std::vector<encoder_run*>& ladder, const encoder_run& leader,
                      const encoder_run& run) {
  const auto depth = [](const encoder_run& each) { return std::ranges::count(each.newest().path(), '/'); };
  const auto is_twin = [&run](const encoder_run* each) { return each->init().hash() == run.init().hash(); };
  return depth(run) == depth(leader) && std::ranges::none_of(ladder, is_twin) &&
         (distance(run, leader) == 0 || keeps_step(run, leader, jitter_ms));
}

/// With no id or master playlist, a run that lies nearer to a backup's picture than to the leader is the
/// backup's.
bool is_nearer_a_backup(const encoder_state& state, const encoder_run& leader, const encoder_run& run) {
  return std::ranges::any_of(state.runs(), [&](const encoder_run& other) {
    const bool is_backup = model::is_video(run.init()) ? other.init().hash() == leader.init().hash()
                                                       : model::is_video(other.init());
    return is_backup && !in_active_ladder(state, other) && keeps_step(other, run, track_wait_ms) &&
           distance(other, run) < distance(leader, run);
  });
}

bool is_of_another_encoder(const encoder_state& state, const encoder_run& leader, const encoder_run& run) {
  if (encoder_of(leader) != encoder_of(run)) {
    return true;
  }
  const std::optional<bool> listed = share_a_master(state, leader, run);
  return listed ? !*listed : encoder_of(run).empty() && is_nearer_a_backup(state, leader, run);
}

/// An id or a master playlist stands for paths, which a restart uses again. So it speaks of these two
/// runs only if no other run with the path of either ran beside the other.
bool is_declared_with(const encoder_state& state, const encoder_run& leader, const encoder_run& run) {
  const auto has_rival = [&state](const encoder_run& one, const encoder_run& beside) {
    return std::ranges::any_of(state.runs(), [&](const encoder_run& other) {
      return &other != &one && other.init().path() == one.init().path() &&
             (is_in_order(one) || ran_together(other, beside));
    });
  };
  return (is_in_order(run) || (share_a_master(state, leader, run).value_or(!encoder_of(run).empty()) &&
                               ran_together(leader, run))) &&
         !has_rival(run, leader) && !has_rival(leader, run);
}

bool belongs(encoder_state& state, const encoder_run& leader, const encoder_run& run) {
  const std::vector<encoder_run*> ladder = active_ladder(state);
  const auto is_same_track = [&run](const encoder_run* each) {
    return each->init().path() == run.init().path();
  };
  // A multiplex is a whole ladder by itself.
  if (is_multiplex(leader) || is_multiplex(run) || std::ssize(ladder) >= max_tracks ||
      std::ranges::any_of(ladder, is_same_track) || is_of_another_encoder(state, leader, run)) {
    return false;
  }
  return is_declared_with(state, leader, run) ||
         (keeps_step(run, leader, track_wait_ms) &&
          (!model::is_video(run.init()) || share_a_master(state, leader, run).has_value() ||
           is_new_rendition(ladder, leader, run)));
}

/// Track 0 plays the leader's segment when it has none, so the leader is of its like. If the ladder has none
/// such, track 0 is about to become the ladder's first.
std::vector<encoder_run*> possible_leaders(encoder_state& state) {
  std::vector<encoder_run*> runs = active_ladder(state);
  std::erase_if(runs, [&state](const encoder_run* run) { return !can_lead(state, run->init()); });
  if (runs.size() < 2) {
    return runs;
  }
  model::track first = state.tracks().empty() ? model::track() : state.tracks(0).track();
  const auto is_unlike = [&](const encoder_run* run) {
    return !model::are_like(describe_track(state, run->init()), first);
  };
  if (state.tracks().empty() || std::ranges::all_of(runs, is_unlike)) {
    first = describe_track(state, runs.front()->init());
  }
  std::erase_if(runs, is_unlike);
  return runs;
}

/// Before its first seal a ladder is led by its first video track, unless another has an earlier segment.
void choose_first_leader(encoder_state& state) {
  const encoder_run* best = nullptr;
  millis best_start_ms = 0;
  for (const encoder_run* run : possible_leaders(state)) {
    const std::vector<queued_segment> queue = staged_in(state, *run);
    if (!queue.empty() &&
        (best == nullptr ||
         (!run->joined_midway() && queue.front().span.start_ms() < best_start_ms - media::max_hole_ms))) {
      best = run;
      best_start_ms = queue.front().span.start_ms();
    }
  }
  if (best != nullptr) {
    state.set_active_run(best->id());
  }
}

/// Viewers pay for this wait, so a track's way between the origins is part of it.
millis late_track_wait_ms(const encoder_state& state) {
  return std::max<millis>(tune::late_track_ms(), state.distance_ms());
}

}  // namespace

bool in_one_ladder(const encoder_run& a, const encoder_run& b) {
  return ladder_of(a) == ladder_of(b);
}

bool in_active_ladder(const encoder_state& state, const encoder_run& run) {
  const encoder_run* leader = find_run(state, state.active_run());
  return leader != nullptr && in_one_ladder(*leader, run);
}

bool is_in_use(const encoder_state& state, const encoder_run& run, millis now_ms) {
  return in_active_ladder(state, run) || !has_stopped(run, now_ms);
}

bool is_in_use(const encoder_state& state, const std::string& init_path, millis now_ms) {
  return std::ranges::any_of(state.runs(), [&](const encoder_run& run) {
    return run.init().path() == init_path && is_in_use(state, run, now_ms);
  });
}

std::vector<encoder_run*> active_ladder(encoder_state& state) {
  std::vector<encoder_run*> runs;
  for (encoder_run& run : *state.mutable_runs()) {
    if (in_active_ladder(state, run) && is_carried(state, run.init())) {
      runs.push_back(&run);
    }
  }
  std::ranges::sort(runs, {}, [&state](const encoder_run* run) {
    const auto entries = master_entries(state, run->init());
    return std::tuple(
        !model::is_video(run->init()),
        entries.empty() ? std::numeric_limits<std::uint32_t>::max() : entries.front()->position(),
        run->init().arrived_ms(), run->id());
  });
  return runs;
}

void activate(encoder_state& state, encoder_run& run) {
  run.set_joined_midway(run.joined_midway() || run.standby());
  for (encoder_run* before : active_ladder(state)) {
    before->set_standby(true);
  }
  state.set_active_run(run.id());
}

void gather_ladder(encoder_state& state) {
  const encoder_run* leader = find_run(state, state.active_run());
  if (leader == nullptr) {
    return;
  }
  // What comes before the first seal can still show that a run is a backup's.
  for (encoder_run* run : active_ladder(state)) {
    if (run != leader && !run->has_sealed() && is_of_another_encoder(state, *leader, *run)) {
      state.set_last_run(state.last_run() + 1);
      run->set_ladder(state.last_run());
    }
  }
  for (encoder_run& run : *state.mutable_runs()) {
    if (in_active_ladder(state, run) || belongs(state, *leader, run)) {
      run.set_ladder(ladder_of(*leader));
      run.set_joined_midway(run.joined_midway() || leader->joined_midway());
      run.set_standby(false);
    }
  }
}

void choose_leader(encoder_state& state, millis now_ms) {
  const encoder_run* leader = find_run(state, state.active_run());
  if (leader == nullptr) {
    return;
  }
  if (state.sealed_run() != leader->id()) {
    choose_first_leader(state);
    return;
  }
  const auto next_of = [&](const encoder_run& run) -> const staged_segment* {
    const std::vector<queued_segment> queue = staged_in(state, run);
    const queued_segment* next =
        find_in(queue, [leader](const queued_segment& each) { return adjoins(leader->sealed(), each.span); });
    return next == nullptr ? nullptr : next->segment;
  };
  if (next_of(*leader) != nullptr) {
    return;
  }
  for (encoder_run* run : possible_leaders(state)) {
    const staged_segment* next = next_of(*run);
    if (next != nullptr && (leader->ended() || now_ms - next->staged_ms() >= late_track_wait_ms(state))) {
      *run->mutable_sealed() = leader->sealed();
      state.set_active_run(run->id());
      state.set_sealed_run(run->id());
      return;
    }
  }
}

bool has_waited_for_tracks(const encoder_state& state, const queued_segment& led, millis now_ms) {
  const encoder_run& leader = *find_run(state, state.active_run());
  if (!is_in_order(leader)) {
    return now_ms - led.segment->staged_ms() >= late_track_wait_ms(state);
  }
  millis heard_ms = 0;
  bool another_waits = false;
  for (const encoder_run& run : state.runs()) {
    if (in_active_ladder(state, run)) {
      heard_ms = std::max(heard_ms, run.heard_ms());
    } else {
      another_waits = another_waits || !staged_in(state, run).empty();
    }
  }
  return newest_span(leader).start_ms() > led.span.start_ms() ||
         now_ms - heard_ms > (another_waits ? max_silence_ms(leader) : max_stall_ms);
}

bool is_behind(const media_span& span, millis start_ms) {
  return span.end_ms() <= start_ms + std::min(media::max_hole_ms, duration_ms(span) / 2);
}

millis cut_tolerance_ms(const encoder_run& run) {
  constexpr std::uint64_t longest_sound_frame = 1536;  // AC-3's, in samples
  return model::is_video(run.init())
             ? media::max_hole_ms
             : std::min(media::to_millis(longest_sound_frame, run.init().timescale()), media::max_hole_ms);
}

bool is_passed(const encoder_run& run, const media_span& span, millis start_ms) {
  return is_behind(span, start_ms) && (!run.has_sealed() || !adjoins(run.sealed(), span) ||
                                       span.end_ms() <= start_ms + cut_tolerance_ms(run));
}

}  // namespace touchline::origin::encoder
