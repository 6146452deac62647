#include "ads/stitching.h"

#include <algorithm>
#include <cmath>

#include "media/fmp4.h"
#include "media/fragment_builder.h"
#include "media/fragment_flags.h"
#include "media/init_format.h"
#include "media/silence.h"
#include "media/unsupported.h"

namespace touchline::ads {
namespace {

using media::require;

constexpr std::size_t page_bytes = std::size_t{1} << 20;
/// Far faster than any screen, yet players that count in microseconds can tell the frames apart.
constexpr std::uint32_t lead_in_frames_a_second = 10'000;

const clip& clip_of(const creative_media& creative, const stitch_order& order, std::uint32_t track_id) {
  const auto found = std::ranges::find_if(creative.clips, [&](const clip& each) {
    return each.track_id() == track_id && each.init_hash() == order.init_hash;
  });
  require(found != creative.clips.end(), "an ad was not encoded for one of its tracks");
  return *found;
}

/// `frame` counts from the segment's first.
std::string_view picture_at(const stitch_order& order, std::uint32_t track_id, std::int64_t frame) {
  const clip* shown = &clip_of(*order.creatives.front(), order, track_id);
  const std::int64_t per_slot = shown->frames_per_slot();
  frame += order.first_slot * per_slot;
  for (const auto& creative : order.creatives) {
    shown = &clip_of(*creative, order, track_id);
    const std::int64_t frames = creative->slots * per_slot;
    require(per_slot > 0 && frame >= 0 && shown->samples_size() == frames + per_slot,
            "an ad's frames do not fit it");
    if (frame < frames) {
      return shown->samples(static_cast<int>(frame));
    }
    frame -= frames;
  }
  return shown->samples(static_cast<int>(shown->samples_size() - per_slot + (frame % per_slot)));
}

std::int64_t frame_samples_of(const clip& sound) {
  return sound.frame_samples() != 0 ? sound.frame_samples()
                                    : static_cast<std::int64_t>(media::aac_frame_samples);
}

/// A segment is no whole number of frames of sound, so sound goes by its time, to the nearest frame. Every
/// frame of an ad is off by the same amount, and so none is skipped or repeated between segments.
std::string_view sound_at(const stitch_order& order, const media::stream_format& stream, double time_s) {
  const clip& first = clip_of(*order.creatives.front(), order, stream.track_id);
  const std::int64_t frame_samples = frame_samples_of(first);
  time_s += order.first_slot * order.slot_s;
  for (const auto& creative : order.creatives) {
    const clip& heard = clip_of(*creative, order, stream.track_id);
    const std::int64_t sample = std::llround(time_s * heard.sample_rate()) + (frame_samples / 2);
    const double length_s = creative->slots * order.slot_s;
    if (sample >= 0 && sample < std::llround(length_s * heard.sample_rate()) &&
        sample / frame_samples < heard.samples_size()) {
      return heard.samples(static_cast<int>(sample / frame_samples));
    }
    time_s -= length_s;
  }
  return first.silence().empty() ? media::silent_frame(stream.aac_channels) : first.silence();
}

/// The lead-in's time is taken from the frames that follow it.
void add_lead_in(media::sample_run& run, const std::vector<std::string_view>& lead_in,
                 std::uint32_t timescale) {
  const std::uint64_t brief = std::max(timescale / lead_in_frames_a_second, 1U);
  const std::uint64_t shown = run.samples.size();
  run.samples.insert(run.samples.begin(), lead_in.begin(), lead_in.end());
  for (std::uint64_t count = 1, start = 0; count <= run.samples.size(); ++count) {
    const std::uint64_t due = count > lead_in.size() ? run.duration * (count - lead_in.size()) / shown : 0;
    start += run.durations.emplace_back(std::min(std::max(due, start + brief), run.duration) - start);
  }
}

media::sample_run run_for(const media::track_samples& replaced, const media::stream_format& stream,
                          const stitch_order& order) {
  const clip& first = clip_of(*order.creatives.front(), order, stream.track_id);
  media::sample_run run{
      .track_id = stream.track_id,
      .decode_time = replaced.decode_time,
      .duration = replaced.duration + (replaced.untimed_samples * stream.default_sample_duration)};
  if (!stream.sound) {
    run.codec = first.hevc() ? media::video_codec::hevc : media::video_codec::h264;
  }
  const double start_s =
      (static_cast<double>(replaced.decode_time) / stream.timescale) + first.lead_s() - order.segment_start_s;
  const std::int64_t first_frame =
      order.starts_segment ? 0 : std::llround(start_s / order.slot_s * first.frames_per_slot());
  run.composition_offset = order.starts_segment
                               ? static_cast<std::int64_t>(replaced.presentation_time - replaced.decode_time)
                               : first.composition_offset();
  require(replaced.samples <= media::max_samples, "it has too many samples");
  for (std::uint64_t index = 0; index < replaced.samples; ++index) {
    run.samples.push_back(
        stream.sound
            ? sound_at(order, stream,
                       start_s + (static_cast<double>(index * frame_samples_of(first)) / first.sample_rate()))
            : picture_at(order, stream.track_id, first_frame + static_cast<std::int64_t>(index)));
  }
  if (order.stands_alone && !stream.sound && !run.samples.empty()) {
    std::vector<std::string_view> lead_in;
    for (std::int64_t back = first_frame % first.frames_per_slot(); back > 0; --back) {
      lead_in.push_back(picture_at(order, stream.track_id, first_frame - back));
    }
    add_lead_in(run, lead_in, stream.timescale);
  }
  return run;
}

}  // namespace

bool creative_media::add_page(std::string_view bytes) {
  clip page;
  if (!page.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return false;
  }
  if (clips.empty() || clips.back().init_hash() != page.init_hash() ||
      clips.back().track_id() != page.track_id()) {
    clips.emplace_back();
  }
  clips.back().MergeFrom(page);
  return true;
}

std::vector<std::string> pages_of(const clip& whole) {
  std::vector<std::string> pages;
  clip page = whole;
  page.clear_samples();
  std::size_t bytes = 0;
  for (const std::string& sample : whole.samples()) {
    page.add_samples(sample);
    bytes += sample.size();
    if (bytes >= page_bytes) {
      pages.push_back(page.SerializeAsString());
      page.clear_samples();
      bytes = 0;
    }
  }
  pages.push_back(page.SerializeAsString());
  return pages;
}

std::string stitch(std::string_view base, const stitch_order& order) {
  const media::init_format format = media::read_format(order.init);
  const media::fragments replaced = media::read_fragments(base);
  require(!replaced.tracks.empty(), "it is not fragmented MP4");
  std::vector<media::sample_run> runs;
  for (const media::track_samples& track : replaced.tracks) {
    const auto stream = std::ranges::find(format.streams, track.track_id, &media::stream_format::track_id);
    require(stream != format.streams.end(), "it has a track that its init lacks");
    runs.push_back(run_for(track, *stream, order));
  }
  return media::build_fragment(replaced.first_sequence, runs);
}

}  // namespace touchline::ads
