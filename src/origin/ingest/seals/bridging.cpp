#include "origin/ingest/seals/bridging.h"

#include <algorithm>

#include "media/retiming.h"
#include "media/silence.h"
#include "model/timeline.h"
#include "model/tracks.h"
#include "util/assert.h"

namespace touchline::origin {
namespace {

using media::rescale;
using retimings = google::protobuf::RepeatedPtrField<model::retiming>;

// Timestamps are the publisher's, and may be anything, so sums of them wrap round.
std::int64_t plus(std::uint64_t a, std::uint64_t b) {
  return static_cast<std::int64_t>(a + b);
}

std::int64_t minus(std::uint64_t a, std::uint64_t b) {
  return static_cast<std::int64_t>(a - b);
}

bool is_within(std::int64_t ticks, std::int64_t limit) {
  return ticks >= -limit && ticks <= limit;
}

/// From the times at which the source presents its samples to those of the match.
struct source_offset {
  std::int64_t ticks = 0;
  std::uint32_t timescale = 1;

  static source_offset of(const timeline_stream& stream, std::int64_t shift) {
    return {minus(shift, minus(stream.edit(), stream.served_edit())), stream.timescale()};
  }
  /// The shift that keeps a stream exactly in step.
  [[nodiscard]] std::int64_t shift_for(const timeline_stream& stream) const {
    return plus(rescale(ticks, timescale, stream.timescale()), minus(stream.edit(), stream.served_edit()));
  }
};

retimings& retimings_of(model::seal& sealed, track_id id) {
  return id == 0 ? *sealed.mutable_retimings()
                 : *sealed.mutable_tracks(id)->mutable_media()->mutable_retimings();
}

void serve_with(model::seal& sealed, track_id id, const std::string& init) {
  if (id == 0) {
    sealed.set_init_hash(init);
  }
  if (!sealed.tracks().empty()) {
    sealed.mutable_tracks(id)->mutable_media()->set_init_hash(init);
  }
}

/// Silence stands in too, but goes with the track's own init.
bool is_borrowed(const model::seal& sealed, track_id id) {
  return !sealed.tracks().empty() && sealed.tracks(id).substituted() &&
         std::ranges::any_of(sealed.tracks(), [&](const model::track& each) {
           return !each.substituted() &&
                  std::ranges::equal(each.media().hashes(), sealed.tracks(id).media().hashes());
         });
}

const timeline_stream* find_stream(const match_timeline& timeline, track_id id, int index) {
  return id < timeline.size() && index < timeline[id].streams_size() ? &timeline[id].streams(index) : nullptr;
}

std::optional<media::segment_timing> timing_of(const segment_position& place, track_id id,
                                               const timeline_stream& stream) {
  const std::vector<media::track_samples>& all = place.samples.at(id);
  const auto own = std::ranges::find(all, stream.track_id(), &media::track_samples::track_id);
  return own == all.end()
             ? std::nullopt
             : media::timing_of(*own, {.timescale = stream.timescale(),
                                       .default_sample_duration = stream.default_sample_duration()});
}

void set_source(timeline_track& track, const std::string& init, const media::init_format& format) {
  track.set_source_init(init);
  track.set_source_format(format.digest);
  track.clear_streams();
  for (const media::stream_format& each : format.streams) {
    timeline_stream& stream = *track.add_streams();
    stream.set_track_id(each.track_id);
    stream.set_timescale(each.timescale);
    stream.set_default_sample_duration(each.default_sample_duration);
    stream.set_sound(each.sound);
    stream.set_aac_channels(each.aac_channels);
    stream.set_edit(each.edit);
  }
}

void serve_source_init(timeline_track& track) {
  track.set_served_init(track.source_init());
  track.set_served_format(track.source_format());
  track.clear_served_edits();
  for (const timeline_stream& stream : track.streams()) {
    track.add_served_edits(stream.edit());
  }
}

/// Gives each track the init that its viewers already have, if that will do. True if any format changes.
bool choose_inits(model::seal& sealed, match_timeline& timeline, const init_formats& formats) {
  bool changes = false;
  for (track_id id = 0; model::has_track(sealed, id); ++id) {
    timeline_track& track = id < timeline.size() ? timeline[id] : *timeline.Add();
    const std::string init = model::init_hash(sealed, id);
    const bool gap = model::is_gap(sealed, id);
    if (!gap && !init.empty() && init != track.source_init()) {
      set_source(track, init, formats.at(init));
    }
    if (!gap && !is_borrowed(sealed, id) && track.source_format() != track.served_format()) {
      changes = changes || !track.served_init().empty();
      serve_source_init(track);
    }
    const bool keeps_init =
        !track.served_init().empty() && (gap || track.source_format() == track.served_format());
    serve_with(sealed, id, keeps_init ? track.served_init() : init);
    for (int index = 0; timeline_stream & stream : *track.mutable_streams()) {
      stream.set_served_edit(keeps_init && !gap && index < track.served_edits_size()
                                 ? track.served_edits(index)
                                 : stream.edit());
      ++index;
    }
  }
  return changes;
}

/// By how much a stream that has this shift would start before the end of the last segment's.
std::int64_t overlap(const timeline_stream& before, const timeline_stream& stream,
                     const media::segment_timing& timing, std::int64_t shift) {
  return minus(rescale(static_cast<std::int64_t>(before.end()), before.timescale(), stream.timescale()),
               plus(timing.decode_time, shift));
}

/// How much sound a track may lose and gain at its start, and still fit its playlist's targets.
struct lead_limits {
  std::int64_t cut_us = 0;
  std::int64_t silence_us = 0;
};

lead_limits limits_of(const model::seal& sealed, track_id id, const media::segment_timing& timing) {
  // A playlist's durations are rounded to the nearest second before they are compared with its target.
  lead_limits limits{timing.duration_ms * 1000,
                     ((millis{sealed.target_duration_s()} * 1000) + 499 - timing.duration_ms) * 1000};
  if (!sealed.parts().empty()) {
    limits.cut_us =
        std::min(limits.cut_us, model::duration_us(sealed.parts(0), model::id_in_multiplex(sealed, id)));
    if (sealed.part_target_ms() != 0 && model::id_in_multiplex(sealed, id) != 0) {
      limits.silence_us = (std::int64_t{sealed.part_target_ms()} * 1000) - limits.cut_us;
    }
  }
  return limits;
}

std::int64_t frame_duration(const timeline_stream& stream, const media::segment_timing& timing) {
  return static_cast<std::int64_t>(
      stream.aac_channels() != 0
          ? media::aac_frame_samples
          : std::clamp<std::uint64_t>(timing.duration / std::max<std::uint64_t>(timing.samples, 1), 1,
                                      INT32_MAX));
}

/// The whole frames that come nearest to undoing an overlap or a hole. At least one frame is left.
std::int32_t lead_for(std::int64_t overlap, const timeline_stream& stream, std::int64_t frame,
                      const lead_limits& limits) {
  const auto frames_in = [&](std::int64_t span_us) {
    return std::clamp<std::int64_t>(rescale(span_us, 1'000'000, stream.timescale()), 0, INT32_MAX) / frame;
  };
  const std::int64_t most_silent =
      media::silent_frame(stream.aac_channels()).empty() ? 0 : frames_in(limits.silence_us);
  const std::int64_t cut = std::clamp(rescale(overlap, static_cast<std::uint32_t>(frame), 1), -most_silent,
                                      std::max<std::int64_t>(frames_in(limits.cut_us) - 1, 0));
  return static_cast<std::int32_t>(-cut * frame);
}

/// DASH players count ticks in doubles, which a timeline from 1970 outgrows above 5 MHz. Such a match is
/// moved by whole seconds, which are exact in every timescale, to begin at one hour.
source_offset opening_offset(const match_timeline& timeline, const segment_position& place) {
  constexpr std::uint64_t max_ticks = std::uint64_t{1} << 52;
  constexpr std::uint64_t start_s = 3600;
  const timeline_stream& first = timeline[0].streams(0);
  const std::uint64_t ticks = timing_of(place, 0, first).value_or(media::segment_timing{}).decode_time;
  const bool is_before_zero = ticks > INT64_MAX;
  const std::uint64_t source_s = is_before_zero ? 0 : ticks / std::max(first.timescale(), 1U);
  const auto overflows = [source_s](const timeline_track& track) {
    return std::ranges::any_of(track.streams(), [source_s](const timeline_stream& stream) {
      return source_s > max_ticks / std::max(stream.timescale(), 1U);
    });
  };
  return {std::ranges::any_of(timeline, overflows) ? minus(start_s, source_s) : 0, 1};
}

/// Places the streams of one segment after those of the last.
class track_placement {
 public:
  track_placement(const model::seal& sealed, const segment_position& place, const match_timeline& before,
                  const match_timeline& now)
      : sealed_(sealed), place_(place), before_(before) {
    const timeline_stream* last = find_stream(before, 0, 0);
    const timeline_stream* first = find_stream(now, 0, 0);
    const auto timing = first == nullptr ? std::nullopt : timing_of(place, 0, *first);
    if (last != nullptr && place.break_cause.empty()) {
      offset_ = source_offset::of(*last, last->shift());
    } else if (last != nullptr && last->has_end() && timing) {
      offset_ = source_offset::of(*first, overlap(*last, *first, *timing, 0));
      bridges_ = true;
    } else if (sealed.number() == 0 && first != nullptr) {
      offset_ = opening_offset(now, place);
    }
  }

  [[nodiscard]] bool bridges() const { return bridges_; }

  [[nodiscard]] model::retiming of(track_id id, int index, const timeline_stream& stream) const {
    model::retiming moved;
    moved.set_track_id(stream.track_id());
    moved.set_shift(offset_.shift_for(stream));
    const timeline_stream* last = find_stream(before_, id, index);
    const auto timing = timing_of(place_, id, stream);
    if (last == nullptr || !last->has_end() || !timing || (!bridges_ && !place_.break_cause.empty())) {
      return moved;
    }
    const std::int64_t frame = frame_duration(stream, *timing);
    if (const std::int64_t kept = source_offset::of(*last, last->shift()).shift_for(stream);
        !bridges_ && is_within(minus(kept, moved.shift()), frame)) {
      moved.set_shift(kept);
      return moved;
    }
    std::int64_t left = overlap(*last, stream, *timing, moved.shift());
    if (const std::int32_t lead =
            stream.sound() ? lead_for(left, stream, frame, limits_of(sealed_, id, *timing)) : 0) {
      moved.set_lead(lead);
      moved.set_frame_duration(static_cast<std::uint32_t>(frame));
      moved.set_aac_channels(stream.aac_channels());
      left = plus(left, lead);
    }
    // Sound that could not be cut enough is late, until the next segment loses the rest.
    if (is_within(left, frame / 2) || (stream.sound() && left > 0)) {
      moved.set_shift(plus(moved.shift(), left));
    }
    return moved;
  }

 private:
  const model::seal& sealed_;
  const segment_position& place_;
  const match_timeline& before_;
  source_offset offset_;
  bool bridges_ = false;
};

void place_anew(model::seal& sealed, match_timeline& timeline, const previous_segment& previous,
                const segment_position& place, const init_formats& formats) {
  const bool changes_format = choose_inits(sealed, timeline, formats);
  const track_placement placed(sealed, place, previous.timeline(), timeline);
  for (track_id id = 0; model::has_track(sealed, id); ++id) {
    retimings& streams = retimings_of(sealed, id);
    for (const timeline_stream& stream : timeline[id].streams()) {
      streams.Add(placed.of(id, streams.size(), stream));
    }
    if (std::ranges::all_of(streams,
                            [](const auto& each) { return each.shift() == 0 && each.lead() == 0; })) {
      streams.Clear();
    }
  }
  sealed.set_source_discontinuities(previous.source_discontinuities() +
                                    (changes_format || !place.break_cause.empty() ? 1 : 0));
  sealed.set_bridged_discontinuities(previous.bridged_discontinuities() +
                                     (placed.bridges() && !changes_format ? 1 : 0));
}

void place_as_opened(model::seal& sealed, const model::seal& open) {
  for (track_id id = 0; model::has_track(sealed, id) && model::has_track(open, id); ++id) {
    serve_with(sealed, id, model::init_hash(open, id));
    retimings_of(sealed, id) = model::retimings(open, id);
  }
  sealed.set_source_discontinuities(open.source_discontinuities());
  sealed.set_bridged_discontinuities(open.bridged_discontinuities());
}

void note_ends(timeline_track& track, track_id id, const retimings& moved, const segment_position& place) {
  for (int index = 0; timeline_stream & stream : *track.mutable_streams()) {
    stream.set_shift(index < moved.size() ? moved[index].shift() : 0);
    stream.clear_end();
    if (const auto timing = timing_of(place, id, stream)) {
      stream.set_end(plus(timing->decode_time + timing->duration, stream.shift()));
    }
    ++index;
  }
}

/// Makes what playlists say of a track true of it once it is retimed.
void restate_times(model::seal& sealed, track_id id, const std::optional<media::segment_timing>& timing) {
  const auto first = [&sealed](track_id of) {
    const retimings& streams = model::retimings(sealed, of);
    return streams.empty() ? model::retiming() : streams[0];
  };
  model::track_media& media = *sealed.mutable_tracks(id)->mutable_media();
  const std::int64_t lead = first(id).lead();
  const std::int64_t later =
      minus(minus(first(id).shift(), lead), rescale(first(0).shift(), sealed.timescale(), media.timescale()));
  media.set_offset_ms(
      static_cast<std::int32_t>(plus(media.offset_ms(), rescale(later, media.timescale(), 1000))));
  media.set_duration_ms(
      static_cast<std::uint32_t>(media.duration_ms() + rescale(lead, media.timescale(), 1000)));
  media.set_duration_ticks(timing ? plus(timing->duration, lead)
                                  : rescale(media.duration_ms(), 1000, media.timescale()));
  if (lead != 0 && !sealed.parts().empty() && media.id_in_multiplex() != 0 && !is_borrowed(sealed, id) &&
      !model::is_gap(sealed, id, 1)) {
    (*sealed.mutable_parts(0)->mutable_durations_us())[media.id_in_multiplex()] +=
        static_cast<std::uint32_t>(rescale(lead, media.timescale(), 1'000'000));
  }
}

}  // namespace

std::vector<std::string> new_inits(const video_head& head, const std::vector<model::track>& tracks) {
  const match_timeline& known = head.previous().timeline();
  std::vector<std::string> hashes;
  for (int id = 0; id == 0 || id < std::ssize(tracks); ++id) {
    const std::string& hash = id == 0 ? head.init().hash() : tracks[id].media().init_hash();
    if (!hash.empty() && (id == 0 || !tracks[id].media().hashes().empty()) &&
        (id >= known.size() || hash != known[id].source_init())) {
      hashes.push_back(hash);
    }
  }
  return hashes;
}

match_timeline put_on_timeline(model::seal& sealed, const video_head& head, const segment_position& place,
                               const init_formats& formats) {
  TOUCHLINE_ASSERT(std::ssize(place.samples) == std::max(sealed.tracks_size(), 1));
  match_timeline timeline = head.previous().timeline();
  if (head.has_open()) {
    place_as_opened(sealed, head.open());
  } else {
    place_anew(sealed, timeline, head.previous(), place, formats);
  }
  for (track_id id = 0; model::has_track(sealed, id) && id < timeline.size(); ++id) {
    note_ends(timeline[id], id, model::retimings(sealed, id), place);
    if (id != 0 && !model::is_gap(sealed, id)) {
      const timeline_stream* first = find_stream(timeline, id, 0);
      restate_times(sealed, id, first == nullptr ? std::nullopt : timing_of(place, id, *first));
    }
  }
  if (!sealed.tracks().empty()) {
    *sealed.mutable_tracks(0)->mutable_media()->mutable_retimings() = sealed.retimings();
  }
  return timeline;
}

}  // namespace touchline::origin
