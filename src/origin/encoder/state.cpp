#include "origin/encoder/state.h"

#include <absl/strings/str_split.h>

#include <cmath>

#include "media/codecs.h"
#include "model/types.h"
#include "origin/encoder/description.h"
#include "origin/metadata/fingerprints.h"
#include "overlay/input/event_time.h"

namespace touchline::origin::encoder {
namespace {

bool is_of_kind(const staged_segment& segment, const encoder_track& track, const encoder_init& init) {
  if (track.has_delta_frames() || segment.has_pictures()) {
    return model::is_video(init);
  }
  // Pictures in a codec that is not known cannot be recognised. Such a codec's name has no parameters.
  const std::vector<std::string> codecs = absl::StrSplit(init.codecs(), ',');
  return !segment.lacks_pictures() || !model::is_video(init) ||
         std::ranges::any_of(codecs, [](const std::string& name) {
           return name.find('.') == std::string::npos && !media::is_sound_codec(name);
         });
}

}  // namespace

const encoder_run* find_run(const encoder_state& state, std::uint32_t id) {
  return find_in(state.runs(), [id](const encoder_run& run) { return run.id() == id; });
}

encoder_run* find_run(encoder_state& state, std::uint32_t id) {
  return find_in(*state.mutable_runs(), [id](const encoder_run& run) { return run.id() == id; });
}

std::string_view folder_of(std::string_view path) {
  return path.substr(0, path.rfind('/') + 1);
}

std::optional<media::segment_timing> timing_of(const staged_segment& segment, const encoder_init& init) {
  const auto is_foreign = [&init](const encoder_track& track) {
    return !init.track_ids().empty() && std::ranges::count(init.track_ids(), track.track_id()) == 0;
  };
  const encoder_track* track = find_in(
      segment.tracks(), [&init](const encoder_track& each) { return each.track_id() == init.track_id(); });
  if (track == nullptr || std::ranges::any_of(segment.tracks(), is_foreign) ||
      (track->timescale() != 0 && track->timescale() != init.timescale()) ||
      !is_of_kind(segment, *track, init)) {
    return std::nullopt;
  }
  return media::timing_of(
      {.decode_time = track->decode_time() + init.late_start(),
       .presentation_time = track->presentation_time() + init.late_start(),
       .duration = track->duration(),
       .untimed_samples = track->untimed_samples(),
       .samples = track->samples(),
       .independent = track->independent()},
      {.timescale = init.timescale(), .default_sample_duration = init.default_sample_duration()});
}

std::optional<media_span> span_of(const staged_segment& segment, const encoder_init& init) {
  const auto timing = timing_of(segment, init);
  if (!timing) {
    return std::nullopt;
  }
  media_span span;
  span.set_start_ms(media::to_millis(timing->decode_time, init.timescale()));
  span.set_end_ms(span.start_ms() + std::max<millis>(timing->duration_ms, 1));
  span.set_arrived_ms(segment.arrived_ms());
  span.set_fingerprint(identity_of(segment).substr(0, fingerprint_bytes));
  const bool counts_from_1970 = span.start_ms() >= overlay::min_unix_ms;
  span.set_source_frame(segment.source_frame() == 0 && counts_from_1970 ? span.start_ms()
                                                                        : segment.source_frame());
  return span;
}

std::vector<queued_segment> staged_in(const encoder_state& state, const encoder_run& run) {
  std::vector<queued_segment> queue;
  for (const staged_segment& segment : state.staged()) {
    if (const auto span = segment.run() == run.id() ? span_of(segment, run.init()) : std::nullopt) {
      queue.push_back({&segment, *span});
    }
  }
  std::ranges::stable_sort(queue, {}, [](const queued_segment& each) { return each.span.start_ms(); });
  return queue;
}

bool can_lead(const encoder_state& state, const encoder_init& init) {
  return (model::is_video(init) || std::ranges::none_of(state.inits(), model::is_video<encoder_init>)) &&
         is_carried(state, init);
}

bool adjoins(const media_span& earlier, const media_span& later) {
  return later.start_ms() > earlier.start_ms() &&
         std::abs(later.start_ms() - earlier.end_ms()) <= media::max_hole_ms;
}

bool ran_together(const encoder_run& a, const encoder_run& b) {
  return std::min(a.heard_ms(), b.heard_ms()) >= std::max(a.created_ms(), b.created_ms());
}

millis period_ms(const encoder_run& run) {
  millis longest_ms = segment_period_ms;
  for (const media_span& span : recent_spans(run)) {
    longest_ms = std::max(longest_ms, duration_ms(span));
  }
  return longest_ms;
}

millis due_after_ms(const encoder_run& run) {
  millis burst_ms = duration_ms(newest_span(run));
  for (int index = run.spans_size() - 1; index > 0 && burst_ms < max_burst_ms; --index) {
    const media_span& earlier = run.spans(index - 1);
    if (2 * (run.spans(index).arrived_ms() - earlier.arrived_ms()) > duration_ms(earlier)) {
      break;
    }
    burst_ms += duration_ms(earlier);
  }
  return std::max(burst_ms, period_ms(run)) + jitter_ms;
}

millis max_silence_ms(const encoder_run& run) {
  return due_after_ms(run) + period_ms(run);
}

bool has_stopped(const encoder_run& run, millis now_ms) {
  return run.ended() || now_ms - run.heard_ms() > max_silence_ms(run);
}

}  // namespace touchline::origin::encoder
