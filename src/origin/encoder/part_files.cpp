#include "origin/encoder/part_files.h"

#include "model/types.h"
#include "origin/encoder/inits.h"
#include "origin/encoder/listings.h"
#include "origin/encoder/runs.h"

namespace touchline::origin::encoder {
namespace {

constexpr millis min_segment_ms = 1000;
constexpr int max_folders = 3 * max_tracks;

auto beside(const staged_segment& file) {
  return [folder = folder_of(file.path())](const part_folder& each) { return each.path() == folder; };
}

/// 0 if the file's folder is not known to get parts.
millis longest_part_ms(const encoder_state& state, const staged_segment& file) {
  const part_folder* known = find_in(state.part_folders(), beside(file));
  return known == nullptr ? 0 : known->part_ms() + media::max_hole_ms;
}

/// Nothing if it has no init yet, or is beyond doubt a segment.
std::optional<millis> length_in_doubt_ms(const encoder_state& state, const staged_segment& file) {
  const encoder_run* run = find_run(state, file.run());
  if (file.planned_parts() != 0 || (run != nullptr && run->has_sealed())) {
    return std::nullopt;
  }
  const encoder_init* init = run != nullptr ? &run->init() : choose_init(state, file).init;
  const auto span = init == nullptr ? std::nullopt : span_of(file, *init);
  return span ? std::optional(duration_ms(*span)) : std::nullopt;
}

/// An encoder's last segment can be as short as a part.
bool is_named_as_segment(const encoder_state& state, const staged_segment& file) {
  const auto is_whole = [least_ms = std::max(longest_part_ms(state, file) + 1, min_segment_ms)](
                            const media_span& span) { return duration_ms(span) >= least_ms; };
  return std::ranges::any_of(state.runs(), [&](const encoder_run& run) {
    const std::string& newest = run.newest().path();
    return (newest == file.path() || counts_on(newest, file.path(), 1)) &&
           std::ranges::any_of(run.spans(), is_whole);
  });
}

bool proves_to_be_part(const encoder_state& state, const staged_segment& file, millis length_ms) {
  const auto begins_with_it = [&file](const staged_segment& whole) {
    return file.first_samples() != 0 && whole.first_samples() == file.first_samples() &&
           whole.first_sequence() == file.first_sequence() &&
           whole.tracks(0).samples() > file.tracks(0).samples() &&
           folder_of(whole.path()) == folder_of(file.path());
  };
  const bool is_no_segment = length_ms < min_segment_ms &&
                             std::ranges::any_of(file.tracks(), &encoder_track::starts_with_delta_frame);
  return std::ranges::any_of(state.staged(), begins_with_it) ||
         (is_no_segment && !is_named_as_segment(state, file));
}

/// An encoder that starts again may have other settings.
void forget_at_restart(encoder_state& state, const staged_segment& file) {
  const part_folder* known = find_in(state.part_folders(), beside(file));
  if (known != nullptr && file.first_sequence() <= 1 &&
      file.arrived_ms() > known->since_ms() + max_segment_ms + reorder_window_ms &&
      choose_init(state, file).announces_start) {
    erase_from(*state.mutable_part_folders(), beside(file));
  }
}

void note_part(encoder_state& state, const staged_segment& file, millis length_ms, millis now_ms) {
  part_folder* known = find_in(*state.mutable_part_folders(), beside(file));
  if (known == nullptr) {
    keep_best(*state.mutable_part_folders(), max_folders - 1, [&](const part_folder& each) {
      return std::ranges::any_of(state.runs(), [&](const encoder_run& run) {
        return beside(run.newest())(each) && !has_stopped(run, now_ms);
      });
    });
    known = state.add_part_folders();
    known->set_path(std::string(folder_of(file.path())));
    known->set_since_ms(now_ms);
  }
  known->set_part_ms(std::max(known->part_ms(), length_ms));
  add_left_out(state, {"low-latency parts that come as files"});
}

}  // namespace

bool is_known_part(const encoder_state& state, const staged_segment& file) {
  const millis longest_ms = longest_part_ms(state, file);
  const auto length_ms = longest_ms == 0 ? std::nullopt : length_in_doubt_ms(state, file);
  return length_ms && *length_ms <= longest_ms && !is_named_as_segment(state, file);
}

std::vector<staged_segment> take_part_files(encoder_state& state, millis now_ms) {
  for (const staged_segment& file : state.staged()) {
    forget_at_restart(state, file);
    if (const auto length_ms = length_in_doubt_ms(state, file);
        length_ms && proves_to_be_part(state, file, *length_ms)) {
      note_part(state, file, *length_ms, now_ms);
    }
  }
  std::vector<staged_segment> parts;
  std::ranges::copy_if(state.staged(), std::back_inserter(parts),
                       [&state](const staged_segment& file) { return is_known_part(state, file); });
  for (const staged_segment& part : parts) {
    erase_from(*state.mutable_staged(),
               [&part](const staged_segment& each) { return each.id() == part.id(); });
    if (const encoder_run* run = find_run(state, part.run())) {
      dissolve(state, *run);
    }
  }
  return parts;
}

bool may_be_of_parts(const encoder_state& state, const encoder_run& run, millis now_ms) {
  if (run.ended() || is_in_order(run) || run.newest().planned_parts() != 0 ||
      now_ms - run.created_ms() > max_segment_ms + jitter_ms) {
    return false;
  }
  const auto is_listed_whole = [&](const queued_segment& file) {
    return listed_init_path(state, *file.segment) != nullptr;
  };
  const auto looks_like_part = [](const queued_segment& file) {
    return duration_ms(file.span) < segment_period_ms - jitter_ms ||
           std::ranges::any_of(file.segment->tracks(), &encoder_track::starts_with_delta_frame);
  };
  const std::vector<queued_segment> files = staged_in(state, run);
  return std::ranges::none_of(files, is_listed_whole) && std::ranges::any_of(files, looks_like_part);
}

}  // namespace touchline::origin::encoder
