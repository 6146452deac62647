#include "origin/ingest/seals/timeline.h"

#include <algorithm>
#include <cstdlib>

#include "media/captions.h"

namespace touchline::origin {
namespace {

std::string_view media_break(const video_head& head, const std::optional<media::segment_timing>& timing) {
  const previous_segment& previous = head.previous();
  if (head.next() == 0) {
    return {};
  }
  if (head.init().hash() != previous.init_hash()) {
    return "new_init";
  }
  const std::uint32_t timescale = head.init().timescale();
  if (timing && previous.has_decode_start() &&
      std::abs(media::to_millis(timing->decode_time, timescale) -
               media::to_millis(previous.decode_end(), timescale)) > media::max_hole_ms) {
    return "timestamps_jumped";
  }
  return {};
}

std::string_view encoder_break(const video_head& head, const encoder::due_segment& due) {
  if (!due.break_cause.empty()) {
    return due.break_cause;
  }
  // ffmpeg stretches a segment over a gap in its input.
  const millis usual_ms = std::max<millis>(head.previous().duration_ms(), segment_period_ms);
  if (due.timing.duration_ms > usual_ms * 3 / 2) {
    return "long_segment";
  }
  return due.tracks.changes_source ? "" : media_break(head, due.timing);
}

}  // namespace

void set_init(video_head& head, const std::string& hash, const media::init_info& info) {
  init_record& init = *head.mutable_init();
  init.set_count(init.count() + (init.hash() == hash ? 0 : 1));
  init.set_hash(hash);
  init.set_timescale(info.timescale);
  init.set_track_id(info.track_id);
  init.set_default_sample_duration(info.default_sample_duration);
}

segment_position place_published(const video_head& head, std::string_view bytes, millis time_ms) {
  const auto timing =
      media::read_segment(bytes, {.track_id = head.init().track_id(),
                                  .timescale = head.init().timescale(),
                                  .default_sample_duration = head.init().default_sample_duration()});
  return {.time_ms = time_ms,
          .timing = timing,
          .break_cause = media_break(head, timing),
          .caption_channels = media::caption_channels(bytes)};
}

segment_position place_uploaded(const video_head& head, const encoder::due_segment& due) {
  if (head.next() == 0) {
    return {
        .time_ms = due.own_time_ms, .timing = due.timing, .caption_channels = due.segment.caption_channels()};
  }
  // Own times only rise. After a correction they creep, and show no new event, until the picture has caught
  // up.
  return {.time_ms = std::max(due.own_time_ms, head.previous().time_ms() + 1),
          .timing = due.timing,
          .break_cause = encoder_break(head, due),
          .caption_channels = due.segment.caption_channels()};
}

}  // namespace touchline::origin
