#include "origin/ingest/seals/timeline.h"

#include <algorithm>
#include <cstdlib>

#include "media/captions.h"
#include "media/multiplex.h"
#include "media/scte35.h"
#include "util/bytes.h"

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

/// What is left of a base's streams once the track has been taken out of it.
stream_samples separate(stream_samples streams, const model::track_media& media) {
  if (media.id_in_multiplex() != 0) {
    std::erase_if(streams, [&](const auto& each) { return each.track_id != media.id_in_multiplex(); });
    std::ranges::for_each(streams, [](auto& each) { each.track_id = media::separate_track_id; });
  }
  return media.hashes().empty() ? stream_samples() : streams;
}

/// Adds a segment that follows those in `streams`.
void append_samples(stream_samples& streams, const encoder::taken_segment& taken) {
  for (const encoder_track& next : taken.segment.tracks()) {
    const std::uint64_t start = next.decode_time() + taken.init.late_start();
    auto stream = std::ranges::find(streams, next.track_id(), &media::track_samples::track_id);
    if (stream == streams.end()) {
      stream = streams.insert(stream, {.track_id = next.track_id(), .decode_time = start});
    }
    stream->duration = start - stream->decode_time + next.duration();
    stream->untimed_samples = next.untimed_samples();
    stream->samples += next.samples();
  }
}

std::vector<stream_samples> samples_of(const encoder::track_set& set) {
  std::vector<stream_samples> all;
  for (const model::track& track : set.tracks) {
    stream_samples streams;
    for (const std::string& hash : track.media().hashes()) {
      const auto is_its = [&](const encoder::taken_segment& each) {
        return each.segment.hash() == hash && each.init.hash() == track.media().init_hash();
      };
      const auto has_hash = [&hash](const std::string& bytes) { return util::sha256(bytes) == hash; };
      if (const encoder::taken_segment* taken = encoder::find_in(set.taken, is_its)) {
        append_samples(streams, *taken);
      } else if (const std::string* silence = encoder::find_in(set.silences, has_hash)) {
        streams = media::read_fragments(*silence).tracks;
      }
    }
    all.push_back(separate(std::move(streams), track.media()));
  }
  if (all.empty()) {
    append_samples(all.emplace_back(), set.first);
  }
  return all;
}

}  // namespace

void set_init(video_head& head, const std::string& hash, const media::init_info& info) {
  init_record& init = *head.mutable_init();
  init.set_count(init.count() + (init.hash() == hash ? 0 : 1));
  init.set_hash(hash);
  init.clear_key_tags();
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
          .caption_channels = media::caption_channels(bytes),
          .samples = {media::read_fragments(bytes).tracks},
          .cue_boxes = media::cue_boxes_of(bytes)};
}

segment_position place_uploaded(const video_head& head, const encoder::due_segment& due) {
  segment_position place{.time_ms = due.own_time_ms,
                         .timing = due.timing,
                         .caption_channels = due.segment.caption_channels(),
                         .samples = samples_of(due.tracks),
                         .stated_target_s = due.segment.target_duration_s(),
                         .cue_boxes = due.segment.cue_boxes()};
  if (head.next() != 0) {
    // Own times only rise. After a correction they creep, and show no new event, until the picture has caught
    // up.
    place.time_ms = std::max(due.own_time_ms, head.previous().time_ms() + 1);
    place.break_cause = encoder_break(head, due);
  }
  return place;
}

void divide_among(segment_position& place, const std::vector<model::track>& tracks) {
  place.samples.resize(std::max<std::size_t>(tracks.size(), 1), stream_samples(place.samples.front()));
  for (std::size_t id = 0; id < tracks.size(); ++id) {
    place.samples[id] = separate(std::move(place.samples[id]), tracks[id].media());
  }
}

}  // namespace touchline::origin
