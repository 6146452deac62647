#include "origin/encoder/twins.h"

#include <numeric>
#include <set>
#include <tuple>

#include "origin/encoder/description.h"
#include "origin/encoder/identity.h"
#include "origin/encoder/inits.h"
#include "origin/encoder/ladder.h"
#include "origin/encoder/staging.h"
#include "origin/encoder/tracks.h"
#include "util/assert.h"

namespace touchline::origin::encoder {
namespace {

/// Spans are rounded to milliseconds. This is less than half of the shortest frame.
constexpr millis rounding_ms = 5;
/// A run still knows its segments after a hole of this length, however its pace has changed.
constexpr millis max_unrecorded_ms = 10'000;

/// Whether both have since brought one stretch of picture, under different names.
bool have_parted(const encoder_run& live, const encoder_run& run, const media_span& last_shared,
                 millis offset_ms) {
  return std::ranges::any_of(run.spans(), [&](const media_span& own) {
    return std::ranges::any_of(live.spans(), [&](const media_span& other) {
      const millis other_start_ms = other.start_ms() + offset_ms;
      return own.source_frame() != 0 && other.source_frame() != 0 &&
             own.source_frame() != other.source_frame() &&
             std::min(own.start_ms(), other_start_ms) > last_shared.start_ms() &&
             std::min(own.end_ms(), other.end_ms() + offset_ms) - std::max(own.start_ms(), other_start_ms) >
                 media::max_hole_ms;
    });
  });
}

/// From the times of `live` to those of `run`, at the latest frame that both have named. A source that is
/// played again has the same frames, so the two must have brought it at about the same time. Two sources can
/// share a frame, such as a black one, so it counts only until they differ.
std::optional<millis> offset_ms(const encoder_run& live, const encoder_run& run) {
  for (const media_span& own : run.spans() | std::views::reverse) {
    for (const media_span& other : live.spans() | std::views::reverse) {
      if (own.source_frame() != 0 && own.source_frame() == other.source_frame() &&
          std::abs(own.arrived_ms() - other.arrived_ms()) <= max_stall_ms) {
        const millis offset = own.start_ms() - other.start_ms();
        return have_parted(live, run, own, offset) ? std::nullopt : std::optional(offset);
      }
    }
  }
  return std::nullopt;
}

/// Whether most of the run's segments are longer, and none has followed it.
bool may_be_cut_off(const encoder_run& run, const media_span& span) {
  const auto is_longer = [&span](const media_span& each) {
    return duration_ms(each) > duration_ms(span) + rounding_ms;
  };
  return newest_span(run).start_ms() == span.start_ms() &&
         2 * std::ranges::count_if(run.spans(), is_longer) > run.spans_size();
}

/// Of those that are still heard. The predicate also gets the offset from the twin's times to the run's.
template <class Predicate>
bool any_twin(const encoder_state& state, const encoder_run& run, millis now_ms, const Predicate& holds) {
  return !encoder_of(run).empty() && std::ranges::any_of(state.runs(), [&](const encoder_run& twin) {
    const bool is_comparable = !encoder_of(twin).empty() && encoder_of(twin) != encoder_of(run) &&
                               can_lead(state, twin.init()) &&
                               now_ms - twin.heard_ms() <= max_silence_ms(twin);
    const auto offset = is_comparable ? offset_ms(twin, run) : std::nullopt;
    return offset && holds(twin, *offset);
  });
}

/// A twin's copy that has not taken over within a period lacks a track, and never will.
bool may_yet_win(const encoder_state& state, const encoder_run& twin, const staged_segment& copy,
                 const staged_segment& rival, millis now_ms) {
  return now_ms - std::max(copy.staged_ms(), rival.staged_ms()) <= period_ms(twin) + state.distance_ms();
}

/// Another encoder marks a track of sound as it would one of pictures.
bool is_muted(const staged_segment& sound) {
  return sound.has_filler() || sound.muted_tracks() > 0;
}

/// Its encoder's separate tracks of sound. One that stands by has no ladder yet.
std::vector<const encoder_run*> sound_of(const encoder_state& state, const encoder_run& leader) {
  std::vector<const encoder_run*> runs;
  for (const encoder_run& run : state.runs()) {
    if (run.id() != leader.id() && encoder_of(run) == encoder_of(leader) && ran_together(leader, run) &&
        !model::is_video(run.init())) {
      runs.push_back(&run);
    }
  }
  return runs;
}

millis middle_ms(const media_span& span) {
  return std::midpoint(span.start_ms(), span.end_ms());
}

/// One encoder's copy of a segment, with its sound.
struct ladder_copy : queued_segment {
  int muted_tracks = 0;
  std::vector<const encoder_run*> muted_runs;  // those of them that are separate
};

ladder_copy with_sound(const encoder_state& state, const encoder_run& leader, const queued_segment& led) {
  const auto is_muted_beside = [&led](const queued_segment& sound) {
    return is_muted(*sound.segment) && led.span.start_ms() <= middle_ms(sound.span) &&
           middle_ms(sound.span) < led.span.end_ms();
  };
  std::vector<const encoder_run*> muted = sound_of(state, leader);
  std::erase_if(muted, [&](const encoder_run* run) {
    return std::ranges::none_of(staged_in(state, *run), is_muted_beside);
  });
  return {led, led.segment->muted_tracks() + static_cast<int>(muted.size()), muted};
}

int lately_muted_tracks(const encoder_state& state, const encoder_run& leader) {
  return leader.newest().muted_tracks() +
         static_cast<int>(std::ranges::count_if(
             sound_of(state, leader), [](const encoder_run* run) { return is_muted(run->newest()); }));
}

/// The twin's run of the same commentary in the same format. Null if either has two that might be taken for
/// it.
const encoder_run* counterpart_of(const encoder_state& state, const encoder_run& sound,
                                  const encoder_run& leader, const encoder_run& twin) {
  const auto label = [&state](const encoder_run& run) {
    const model::track track = describe_track(state, run.init());
    return std::tuple(run.init().format(), track.language(), track.name(),
                      model::is_for_accessibility(track));
  };
  const auto only_one_beside = [&](const encoder_run& picture) {
    std::vector<const encoder_run*> runs = sound_of(state, picture);
    std::erase_if(runs, [&](const encoder_run* run) { return label(*run) != label(sound); });
    return model::is_video(picture.init()) && runs.size() == 1 ? runs.front() : nullptr;
  };
  return !sound.init().format().empty() && only_one_beside(leader) == &sound ? only_one_beside(twin)
                                                                             : nullptr;
}

/// Whether the twin's segment can be played in the other's place, with nothing changed but its timestamps.
bool can_replace(const staged_segment& other, const staged_segment& own, std::uint64_t late_start) {
  if (is_muted(other) || other.tracks_size() != 1 || own.tracks_size() != 1) {
    return false;
  }
  const auto shape = [](const encoder_track& track) {
    return std::tuple(track.samples(), track.duration(), track.untimed_samples(),
                      track.presentation_time() - track.decode_time());
  };
  // They are moved in place, and small ones may have been written in 32 bits.
  const std::uint64_t start = other.tracks(0).decode_time();
  return shape(other.tracks(0)) == shape(own.tracks(0)) &&
         (start > UINT32_MAX || start + late_start + other.tracks(0).duration() <= UINT32_MAX);
}

bool is_better(const ladder_copy& copy, const ladder_copy& than) {
  const auto flaws = [](const ladder_copy& each) {
    return std::pair(each.segment->has_filler(), each.muted_tracks);
  };
  const millis longer_ms = duration_ms(copy.span) - duration_ms(than.span);
  return longer_ms > rounding_ms || (longer_ms >= -rounding_ms && flaws(copy) < flaws(than));
}

/// `start_ms` is where the flawed copy starts on the twin's timeline.
bool may_bring_better(const encoder_state& state, const encoder_run& twin, const ladder_copy& flawed,
                      millis start_ms, millis now_ms) {
  const millis ahead_ms = newest_span(twin).start_ms() - start_ms;
  if (ahead_ms < -rounding_ms || (ahead_ms <= rounding_ms && state.open_run() == twin.id())) {
    return !twin.ended();
  }
  return std::ranges::any_of(staged_in(state, twin), [&](const queued_segment& copy) {
    return std::abs(copy.span.start_ms() - start_ms) <= rounding_ms &&
           is_better(with_sound(state, twin, copy), flawed) &&
           may_yet_win(state, twin, *copy.segment, *flawed.segment, now_ms);
  });
}

using format_and_language = std::pair<std::string, std::string>;

format_and_language format_of(const encoder_state& state, const encoder_run& run) {
  return {run.init().format(), describe_track(state, run.init()).language()};
}

/// The wait of an unfinished copy is counted in parts, by may_open(). That of a whole one began when its
/// encoder had made it, since it may have been held up by the very fault that took the live encoder.
bool has_waited(const encoder_state& state, const staged_segment& copy, millis now_ms) {
  return copy.unfinished() ||
         now_ms - copy.arrived_ms() + copy.age_ms() >= twin_wait_ms + state.distance_ms();
}

/// Whether the twin has yet to send a commentary that this copy lacks, and had it when it last did. That is
/// waited for even if its picture is the worse, but not for long once the picture has come.
bool may_lend_sound(const encoder_state& state, const encoder_run& leader, const encoder_run& twin,
                    const ladder_copy& copy, millis offset, millis now_ms) {
  const auto is_to_come = [&](const encoder_run* muted) {
    const encoder_run* other = counterpart_of(state, *muted, leader, twin);
    return other != nullptr && !other->ended() && !is_muted(other->newest()) &&
           newest_span(*other).end_ms() + offset <= middle_ms(copy.span);
  };
  const auto has_just_come = [&](const queued_segment& picture) {
    return std::abs(picture.span.start_ms() + offset - copy.span.start_ms()) <= rounding_ms &&
           !has_waited(state, *picture.segment, now_ms);
  };
  const bool lags = newest_span(twin).start_ms() + offset < copy.span.start_ms() - rounding_ms;
  return std::ranges::any_of(copy.muted_runs, is_to_come) &&
         (lags ? !twin.ended() : std::ranges::any_of(staged_in(state, twin), has_just_come));
}

/// Whether the active ladder has had the segment that comes next for long enough, in each of these formats.
bool has_waited_with(encoder_state& state, const std::multiset<format_and_language>& wanted, millis now_ms) {
  std::multiset<format_and_language> offered;
  for (const encoder_run* run : active_ladder(state)) {
    const std::vector<queued_segment> queue = staged_in(state, *run);
    if (!queue.empty() && has_waited(state, *queue.front().segment, now_ms)) {
      offered.insert(format_of(state, *run));
    }
  }
  return std::ranges::includes(offered, wanted) &&
         followers_are_ready(state, staged_in(state, *find_run(state, state.active_run())).front().span);
}

}  // namespace

std::optional<millis> shown_until_ms(const encoder_state& state, const encoder_run& run) {
  const encoder_run* sealed = find_run(state, state.sealed_run());
  if (sealed == nullptr || encoder_of(run).empty() || encoder_of(*sealed).empty() ||
      encoder_of(run) == encoder_of(*sealed)) {
    return std::nullopt;
  }
  for (const encoder_run& live : state.runs()) {
    const bool is_comparable = in_one_ladder(live, *sealed) && ran_together(live, run) &&
                               model::is_video(live.init()) == model::is_video(run.init());
    if (const auto offset = is_comparable ? offset_ms(live, run) : std::nullopt) {
      return sealed->sealed().end_ms() + *offset;
    }
  }
  return std::nullopt;
}

bool starts_before(const media_span& span, millis until_ms) {
  return span.start_ms() < until_ms - rounding_ms;
}

bool leaves_no_hole(const media_span& span, millis until_ms) {
  return span.start_ms() <= until_ms + rounding_ms;
}

bool is_spent(const encoder_run& run, const queued_segment& offered, millis until_ms) {
  if (!model::is_video(run.init())) {
    return is_behind(offered.span, until_ms);  // any frame of sound can be cut
  }
  return offered.segment->parts_stand_alone() ? offered.span.end_ms() <= until_ms + rounding_ms
                                              : starts_before(offered.span, until_ms);
}

bool needs_no_record(const encoder_state& state, const encoder_run& run, const staged_segment& spent,
                     millis now_ms) {
  const auto span = span_of(spent, run.init());
  const bool next_is_made = spent.age_ms() >= period_ms(run);
  if (!span || !next_is_made || now_ms - run.heard_ms() >= period_ms(run) ||
      span->end_ms() - newest_span(run).end_ms() > max_unrecorded_ms) {
    return false;
  }
  encoder_run recorded = run;
  *recorded.add_spans() = *span;
  const auto until_ms = shown_until_ms(state, run);
  return until_ms && until_ms == shown_until_ms(state, recorded);
}

bool awaits_better_copy(const encoder_state& state, const encoder_run& run, const queued_segment& offered,
                        millis now_ms) {
  const ladder_copy copy = with_sound(state, run, offered);
  const bool lacks_picture = offered.segment->has_filler() || may_be_cut_off(run, offered.span);
  if (!lacks_picture && copy.muted_tracks == 0) {
    return false;
  }
  // Sound that a twin lacks too may be missing from the source, and for hours.
  return any_twin(state, run, now_ms, [&](const encoder_run& twin, millis offset) {
    return ((lacks_picture || lately_muted_tracks(state, twin) < copy.muted_tracks) &&
            may_bring_better(state, twin, copy, offered.span.start_ms() - offset, now_ms)) ||
           may_lend_sound(state, run, twin, copy, offset, now_ms);
  });
}

std::optional<lent_sound> borrow_sound(const encoder_state& state, const encoder_run& leader,
                                       const queued_segment& own, millis now_ms) {
  const encoder_run& run = *find_run(state, own.segment->run());
  // A segment that follows a new init may have another format than its run.
  if (!is_muted(*own.segment) || unclaimed_init_before(state, run, *own.segment) != nullptr) {
    return std::nullopt;
  }
  std::optional<lent_sound> lent;
  any_twin(state, leader, now_ms, [&](const encoder_run& twin, millis offset) {
    const encoder_run* other = counterpart_of(state, run, leader, twin);
    if (other == nullptr) {
      return false;
    }
    for (const auto& [segment, span] : staged_in(state, *other)) {
      const std::uint64_t late_start =
          own.segment->tracks(0).decode_time() + run.init().late_start() - segment->tracks(0).decode_time();
      if (std::abs(span.start_ms() + offset - own.span.start_ms()) <= rounding_ms &&
          can_replace(*segment, *own.segment, late_start) &&
          unclaimed_init_before(state, *other, *segment) == nullptr) {
        lent = {*own.segment, late_start};
        lent->segment.set_hash(segment->hash());
        lent->segment.set_size(segment->size());
      }
    }
    return lent.has_value();
  });
  return lent;
}

bool twin_may_fill_hole(const encoder_state& state, const encoder_run& run, const staged_segment& after_hole,
                        millis now_ms) {
  // What cut this encoder off may have cut off a twin that was heard until then, and will be back in a
  // moment.
  const bool has_just_returned = now_ms - after_hole.arrived_ms() <= period_ms(run) + state.distance_ms();
  const millis heard_by_ms = has_just_returned ? run.sealed().arrived_ms() : now_ms;
  return any_twin(state, run, heard_by_ms, [&](const encoder_run& twin, millis offset) {
    const millis hole_ms = run.sealed().end_ms() - offset;
    if (newest_span(twin).end_ms() <= hole_ms + rounding_ms) {
      return !twin.ended();
    }
    return std::ranges::any_of(staged_in(state, twin), [&](const queued_segment& copy) {
      return leaves_no_hole(copy.span, hole_ms) &&
             may_yet_win(state, twin, *copy.segment, after_hole, now_ms);
    });
  });
}

bool give_way_to_twin(encoder_state& state, millis now_ms) {
  for (const encoder_run& run : state.runs()) {
    const std::vector<queued_segment> queue = staged_in(state, run);
    if (queue.empty() || !has_waited(state, *queue.front().segment, now_ms) || in_active_ladder(state, run) ||
        !can_lead(state, run.init())) {
      continue;
    }
    if (const auto until_ms = shown_until_ms(state, run);
        !until_ms || !leaves_no_hole(queue.front().span, *until_ms) ||
        (!queue.front().segment->unfinished() && awaits_better_copy(state, run, queue.front(), now_ms))) {
      continue;
    }
    std::multiset<format_and_language> wanted;
    for (const encoder_run* live : active_ladder(state)) {
      wanted.insert(format_of(state, *live));
    }
    encoder_state trial = state;
    activate(trial, *find_run(trial, run.id()));
    gather_ladder(trial);
    if (has_waited_with(trial, wanted, now_ms)) {
      choose_leader(trial, now_ms);
      state = std::move(trial);
      return true;
    }
  }
  return false;
}

std::size_t count_shown(const encoder_state& state, const staged_segment& segment,
                        std::span<const std::string_view> parts) {
  const encoder_run& run = *find_run(state, segment.run());
  const auto until_ms = shown_until_ms(state, run);
  const auto is_new = [&](std::string_view part) {
    const auto span = span_of(describe_segment({}, part), run.init());
    return span && until_ms && !starts_before(*span, *until_ms);
  };
  return static_cast<std::size_t>(std::ranges::find_if(parts, is_new) - parts.begin());
}

void drop_shown(encoder_state& state, std::uint64_t staged_id, std::size_t shown, std::string hash,
                std::string_view rest) {
  staged_segment* segment = find_in(
      *state.mutable_staged(), [staged_id](const staged_segment& each) { return each.id() == staged_id; });
  TOUCHLINE_ASSERT(segment != nullptr && shown < segment->planned_parts());
  const encoder_init& init = find_run(state, segment->run())->init();
  const auto start_ms = [&] { return span_of(*segment, init).value_or(media_span()).start_ms(); };
  const millis whole_start_ms = start_ms();
  segment->clear_tracks();
  segment->MergeFrom(describe_segment(std::move(hash), rest));
  segment->set_planned_parts(std::max<std::uint32_t>(segment->planned_parts() - shown, 2));
  if (segment->has_captured_ms()) {
    segment->set_captured_ms(segment->captured_ms() + start_ms() - whole_start_ms);
  }
  if (segment->has_received_ms()) {
    segment->set_received_ms(segment->received_ms() + start_ms() - whole_start_ms);
  }
}

}  // namespace touchline::origin::encoder
