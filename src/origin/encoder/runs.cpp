#include "origin/encoder/runs.h"

#include <absl/strings/ascii.h>

#include <cmath>
#include <set>
#include <tuple>

#include "origin/encoder/anchor.h"
#include "origin/encoder/inits.h"
#include "origin/encoder/ladder.h"
#include "origin/encoder/listings.h"

namespace touchline::origin::encoder {
namespace {

/// How far back a run knows a duplicate. One that was never sealed needs only its place on the timeline.
constexpr int max_spans = 64;
constexpr int max_unsealed_spans = 8;
/// How far ahead of its run's pace a segment may be, having overtaken others.
constexpr millis max_lead_ms = 20'000;

bool has_bytes(const encoder_run& run, const staged_segment& segment) {
  return std::ranges::any_of(run.spans(), [&segment](const media_span& span) {
    return identity_of(segment).starts_with(span.fingerprint());
  });
}

bool overlaps(const media_span& a, const media_span& b) {
  const millis shared_ms = std::min(a.end_ms(), b.end_ms()) - std::max(a.start_ms(), b.start_ms());
  return shared_ms > std::min({media::max_hole_ms, duration_ms(a) / 2, duration_ms(b) / 2});
}

std::string without_digits(std::string name) {
  std::erase_if(name, absl::ascii_isdigit);
  return name;
}

bool has_like_name(const encoder_run& run, const staged_segment& segment) {
  return without_digits(run.newest().path()) == without_digits(segment.path());
}

bool follows_in_sequence(const encoder_run& run, const staged_segment& segment) {
  return segment.first_sequence() == run.newest().last_sequence() + 1;
}

/// Whether the run's count of fragments was already higher before this segment's place on the timeline.
bool has_counted_past(const encoder_run& run, const staged_segment& segment) {
  const auto span = span_of(segment, run.init());
  return span && span->start_ms() > newest_span(run).start_ms() &&
         run.newest().last_sequence() > segment.first_sequence();
}

/// The same encoder, going by its count of fragments, but somewhere else on the timeline.
bool has_jumped(const encoder_run& run, const staged_segment& segment) {
  const auto span = span_of(segment, run.init());
  return span && !run.ended() && follows_in_sequence(run, segment) &&
         counts_on(run.newest().path(), segment.path(), 1) && !adjoins(newest_span(run), *span) &&
         (span->start_ms() < newest_span(run).end_ms() ||
          std::abs(transit_ms(*span) - run.anchor_ms() - run.lag_ms()) > jitter_ms);
}

/// Whether the segment has the name that the run would give to that place on its timeline.
bool has_expected_name(const encoder_run& run, const staged_segment& segment) {
  const auto span = span_of(segment, run.init());
  const auto step = span ? std::llround(static_cast<double>(span->start_ms() - newest_span(run).start_ms()) /
                                        static_cast<double>(duration_ms(newest_span(run))))
                         : 0;
  return span && counts_on(run.newest().path(), segment.path(), step);
}

/// In a folder with several tracks, boxes and sizes prove nothing: two commentaries can be the same bytes.
bool may_be_of(const encoder_state& state, const encoder_run& run, const staged_segment& segment) {
  if (segment.init_path().empty() && !shares_folder(state, segment.path())) {
    return true;
  }
  if (listed_init_path(state, segment) != nullptr) {
    return is_listed(state, segment, run.init());
  }
  const std::int64_t fragments = std::int64_t{segment.first_sequence()} - run.newest().last_sequence();
  return has_expected_name(run, segment) || counts_on(run.newest().path(), segment.path(), fragments);
}

/// How much later than the run's latest segments this one has come.
millis stray_ms(const encoder_run& run, const media_span& span) {
  return transit_ms(span) - run.anchor_ms() - run.lag_ms();
}

/// Nothing if the run cannot take the segment.
std::optional<media_span> free_place(const encoder_run& run, const staged_segment& segment, bool listed) {
  auto span = span_of(segment, run.init());
  if (!span || folder_of(run.newest().path()) != folder_of(segment.path()) ||
      segment.arrived_ms() < run.started_ms() - reorder_window_ms ||
      (run.has_sealed() && span->start_ms() < run.spans(0).start_ms()) ||
      std::ranges::any_of(run.spans(), [&](const media_span& known) { return overlaps(known, *span); })) {
    return std::nullopt;
  }
  const bool adjoining = std::ranges::any_of(
      run.spans(), [&](const media_span& known) { return adjoins(known, *span) || adjoins(*span, known); });
  const bool far_behind = span->start_ms() < run.spans(0).start_ms() && stray_ms(run, *span) > max_lead_ms;
  if (!adjoining && (stray_ms(run, *span) < -max_lead_ms || far_behind || has_jumped(run, segment) ||
                     (!listed && !has_like_name(run, segment)))) {
    return std::nullopt;
  }
  return span;
}

/// A restarted encoder comes to the very names and times at which its last start stopped. So a segment is of
/// the latest start, unless it is on time for another.
template <class Predicate>
encoder_run* run_that_expects(encoder_state& state, const staged_segment& segment,
                              const Predicate& eligible) {
  encoder_run* best = nullptr;
  std::tuple<bool, bool, millis> best_misfit;
  for (encoder_run& run : *state.mutable_runs()) {
    if (const auto span =
            eligible(run) ? free_place(run, segment, is_listed(state, segment, run.init())) : std::nullopt) {
      const std::tuple misfit(!has_expected_name(run, segment), !has_like_name(run, segment),
                              std::min(std::abs(stray_ms(run, *span)), jitter_ms));
      if (best == nullptr || misfit <= best_misfit) {
        best = &run;
        best_misfit = misfit;
      }
    }
  }
  return best;
}

encoder_run& begin_run(encoder_state& state, const encoder_init& init, millis now_ms) {
  state.set_last_run(state.last_run() + 1);
  encoder_run& run = *state.add_runs();
  run.set_id(state.last_run());
  run.set_created_ms(now_ms);
  claim_init(state, run, init);
  return run;
}

encoder_run& begin_run_after_jump(encoder_state& state, encoder_run& before, millis now_ms) {
  encoder_run& run = begin_run(state, before.init(), now_ms);
  before.set_ended(true);
  run.set_after_jump(true);
  run.set_joined_midway(true);
  run.set_resends_init(before.resends_init());
  run.set_standby(before.standby() && !in_active_ladder(state, before));
  run.set_delay_corrected(before.delay_corrected());
  return run;
}

void join(encoder_state& state, encoder_run& run, staged_segment& segment, const media_span& span,
          millis now_ms) {
  const bool carries_on = !run.spans().empty() && span.start_ms() > newest_span(run).start_ms();
  segment.set_run(run.id());
  segment.set_duplicate(false);
  if (carries_on || run.spans().empty()) {
    *run.mutable_newest() = segment;
    run.mutable_newest()->clear_tracks();
    run.mutable_newest()->clear_unfinished();
    run.set_ended(false);
  }
  if (carries_on) {
    claim_resent_init(state, run);
  }
  if (segment.has_delay_ms() && !run.delay_corrected()) {
    run.set_delay_ms(segment.delay_ms());
  }
  if (segment.has_captured_ms() && run.newest().id() == segment.id()) {
    note_capture(run, span, segment.captured_ms());
  }
  run.set_heard_ms(now_ms);
  auto& spans = *run.mutable_spans();
  *spans.Add() = span;
  std::ranges::sort(spans, {}, &media_span::start_ms);
  update_anchor(run, span);
  // A twin is known by those that the live encoder has brought too, however far ahead it is.
  const auto ahead = static_cast<int>(std::ranges::count(state.staged(), run.id(), &staged_segment::run)) - 1;
  keep_last(spans, run.standby() && !run.has_sealed() ? max_unsealed_spans + ahead : max_spans);
}

/// How many tracks have an eligible run with a place for the segment. One that stopped long before that place
/// does not count, or it would put every later segment in doubt.
template <class Predicate>
std::size_t tracks_with_place(const encoder_state& state, const staged_segment& segment,
                              const Predicate& eligible) {
  std::set<std::string> init_paths;
  for (const encoder_run& run : state.runs()) {
    if (const auto span = eligible(run) ? free_place(run, segment, false) : std::nullopt;
        span && (adjoins(newest_span(run), *span) || !has_stopped(run, segment.staged_ms()))) {
      init_paths.insert(run.init().path());
    }
  }
  return init_paths.size();
}

/// Its name fits no track of its folder, or more than one.
bool needs_listing(const encoder_state& state, const staged_segment& segment) {
  const auto is_possible = [&](const encoder_run& run) { return may_be_of(state, run, segment); };
  return segment.first_sequence() > 1 && listed_init_path(state, segment) == nullptr &&
         shares_folder(state, segment.path()) &&
         (std::ranges::none_of(state.runs(), is_possible) ||
          tracks_with_place(state, segment, is_possible) > 1);
}

/// No playlist has named it, and neither its content nor the letters of its name single out a track.
bool is_ambiguous(const encoder_state& state, const staged_segment& segment) {
  return tracks_with_place(state, segment, [](const encoder_run&) { return true; }) > 1 &&
         tracks_with_place(state, segment,
                           [&](const encoder_run& run) { return has_like_name(run, segment); }) != 1;
}

/// A test pattern, or a file played twice, gives the same bytes after a restart. But the init that follows a
/// mere repeat may be the next track's.
bool may_start_again(const encoder_state& state, const encoder_run& original, const staged_segment& copy,
                     const encoder_init& init) {
  const std::string* listed = listed_init_path(state, copy);
  const bool has_same_name = original.newest().path() == copy.path();
  return init.hash() == original.init().hash() &&
         (listed != nullptr ? *listed == init.path()
                            : !has_same_name || init.path() == original.init().path());
}

encoder_run* choose_run(encoder_state& state, staged_segment& segment, millis now_ms) {
  const init_choice choice = choose_init(state, segment);
  const encoder_run* original = run_with(state, segment);
  const bool duplicate = original != nullptr;
  const bool restarts = segment.first_sequence() <= 1 && choice.announces_start &&
                        (!duplicate || may_start_again(state, *original, segment, *choice.init));
  const auto is_possible = [&](const encoder_run& each) { return may_be_of(state, each, segment); };
  const bool unidentified = !duplicate && needs_listing(state, segment);
  segment.set_awaits_listing(unidentified && now_ms - segment.staged_ms() < reorder_window_ms);
  if (segment.awaits_listing() || (unidentified && is_ambiguous(state, segment))) {
    return nullptr;
  }
  encoder_run* run = run_that_expects(state, segment, [&](const encoder_run& each) {
    const bool takes_these_bytes = duplicate ? each.replay() && !has_bytes(each, segment)
                                             : !each.replay() || in_active_ladder(state, each);
    return takes_these_bytes && (unidentified || is_possible(each)) &&
           !(restarts && has_counted_past(each, segment));
  });
  if (run != nullptr || (duplicate && !restarts)) {
    return run;
  }
  if (encoder_run* before = find_in(*state.mutable_runs(), [&](const encoder_run& each) {
        return has_jumped(each, segment) && is_possible(each);
      })) {
    return &begin_run_after_jump(state, *before, now_ms);
  }
  // An init that came much later may be a restarted encoder's. If it was resent, a later segment begins the
  // run.
  if (choice.init == nullptr || choice.init->arrived_ms() > segment.arrived_ms() + reorder_window_ms) {
    return nullptr;
  }
  run = &begin_run(state, *choice.init, now_ms);
  run->set_init_guessed(!choice.announces_start);
  run->set_replay(duplicate);
  run->set_started_ms(restarts ? segment.arrived_ms() : 0);
  return run;
}

}  // namespace

const encoder_run* run_with(const encoder_state& state, const staged_segment& segment) {
  return find_in(state.runs(), [&](const encoder_run& run) {
    return folder_of(run.newest().path()) == folder_of(segment.path()) && has_bytes(run, segment) &&
           may_be_of(state, run, segment);
  });
}

void assign_run(encoder_state& state, staged_segment& segment, millis now_ms) {
  encoder_run* run = choose_run(state, segment, now_ms);
  if (const auto span = run == nullptr ? std::nullopt : span_of(segment, run->init())) {
    join(state, *run, segment, *span, now_ms);
  } else {
    segment.set_duplicate(run_with(state, segment) != nullptr);
  }
}

void dissolve(encoder_state& state, const encoder_run& run) {
  release_init(state, run);
  const std::uint32_t id = run.id();
  for (staged_segment& segment : *state.mutable_staged()) {
    segment.set_run(segment.run() == id ? 0 : segment.run());
  }
  erase_from(*state.mutable_runs(), [id](const encoder_run& each) { return each.id() == id; });
}

void revise_init(encoder_state& state, const staged_segment& segment) {
  encoder_run* run = find_run(state, segment.run());
  if (run == nullptr || run->has_sealed() || !identity_of(segment).starts_with(run->spans(0).fingerprint())) {
    return;
  }
  if (is_listed_otherwise(state, segment, run->init())) {
    dissolve(state, *run);
    return;
  }
  const auto is_named = [&](const encoder_init& init) {
    return is_listed(state, segment, init) && timing_of(segment, init);
  };
  const init_choice choice = choose_init(state, segment);
  if (run->init_guessed() && choice.announces_start) {
    claim_init(state, *run, *choice.init);
    run->set_init_guessed(false);
  } else if (!is_named(run->init())) {
    // Another run that started with this one may have claimed it.
    const encoder_init* named = find_in(state.inits(), [&](const encoder_init& init) {
      return is_named(init) && std::abs(init.arrived_ms() - run->init().arrived_ms()) <= reorder_window_ms;
    });
    if (named != nullptr) {
      claim_init(state, *run, *named);
    }
  }
}

}  // namespace touchline::origin::encoder
