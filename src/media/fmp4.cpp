#include "media/fmp4.h"

#include <absl/strings/str_join.h>

#include <algorithm>
#include <vector>

#include "media/boxes.h"
#include "media/cenc/encrypted_input.h"
#include "media/codecs.h"
#include "media/fragment_flags.h"
#include "media/language.h"

namespace touchline::media {
namespace {

constexpr std::uint64_t longest_segment_s = 3600;

/// Of a sample's flags (8.8.3).
constexpr std::uint64_t is_non_sync = 0x10000;

/// Three letters of five bits each, after the duration.
std::string language_in(std::string_view mdhd) {
  field_reader fields(mdhd);
  const bool wide = fields.number(1) == 1;
  const std::uint64_t packed = fields.skip(wide ? 31 : 19).number(2);
  std::string code;
  for (const int shift : {10, 5, 0}) {
    code += static_cast<char>(0x60 + (packed >> shift & 0x1f));
  }
  return canonical_language(code);
}

model::track_kind kind_of(std::string_view hdlr) {
  const std::string_view handler = field_reader(hdlr).skip(8).rest().substr(0, 4);
  if (handler == "vide" || handler == "soun") {
    return handler == "vide" ? model::video_track : model::audio_track;
  }
  return handler == "text" || handler == "subt" || handler == "sbtl" ? model::subtitle_track
                                                                     : model::data_track;
}

init_info read_track(std::string_view trak) {
  init_info track;
  track.track_id = field_after_dates(find_box(trak, {"tkhd"}));
  track.timescale = field_after_dates(find_box(trak, {"mdia", "mdhd"}));
  track.language = language_in(find_box(trak, {"mdia", "mdhd"}));
  track.kind = kind_of(find_box(trak, {"mdia", "hdlr"}));
  std::string_view entries = field_reader(find_box(trak, {"mdia", "minf", "stbl", "stsd"})).skip(8).rest();
  if (const auto entry = take_box(entries)) {
    // A player that was told of a track of data would refuse the picture beside it.
    if (track.kind == model::video_track || track.kind == model::audio_track) {
      track.codecs = codec_string(cenc::unprotected(*entry));
    }
    if (track.kind == model::video_track) {
      field_reader fields(entry->content);
      track.width = static_cast<std::uint16_t>(fields.skip(24).number(2));
      track.height = static_cast<std::uint16_t>(fields.number(2));
    }
  }
  return track;
}

/// Calls `visit` with the content of each child of this type.
template <class Visit>
void for_each_box(std::string_view bytes, std::string_view type, const Visit& visit) {
  while (const auto child = take_box(bytes)) {
    if (child->type == type) {
      visit(child->content);
    }
  }
}

bool is_empty(const track_samples& track) {
  return track.duration == 0 && track.untimed_samples == 0;
}

/// Adds up each track's samples over the fragments of a segment.
class fragment_reader {
 public:
  void read_moof(std::string_view moof) {
    found_.last_sequence = field_reader(find_box(moof, {"mfhd"})).skip(4).u32();
    if (found_.tracks.empty()) {
      found_.first_sequence = found_.last_sequence;
    }
    for_each_box(moof, "traf", [this](std::string_view traf) { read_traf(traf); });
  }

  void read_sidx(std::string_view sidx) {
    field_reader fields(sidx);
    const auto track = std::ranges::find(found_.tracks, fields.skip(4).u32(), &track_samples::track_id);
    if (track != found_.tracks.end()) {
      track->timescale = fields.u32();
    }
  }

  fragments result() {
    std::erase_if(found_.tracks, [this](const track_samples& track) { return damaged_ || is_empty(track); });
    return std::move(found_);
  }

 private:
  struct sample_defaults {
    std::uint64_t duration = 0;
    std::uint64_t size = 0;
    std::uint64_t flags = 0;
  };

  void read_traf(std::string_view traf) {
    field_reader header(find_box(traf, {"tfhd"}));
    const std::uint64_t flags = header.skip(1).number(3);
    const std::uint32_t id = header.u32();
    auto track = std::ranges::find(found_.tracks, id, &track_samples::track_id);
    if (track == found_.tracks.end()) {
      if (found_.tracks.size() == max_tracks) {
        damaged_ = true;
        return;
      }
      track = found_.tracks.insert(track, {.track_id = id});
    } else if (is_empty(*track)) {  // tracks are in the order of their first samples
      track = std::rotate(track, track + 1, found_.tracks.end());
    }
    found_.absolute_offsets = found_.absolute_offsets || (flags & has_base_offset) != 0;
    header.skip(width_if(flags & has_base_offset, 8) + width_if(flags & has_description_index));
    const sample_defaults defaults{.duration = header.number(width_if(flags & has_default_duration)),
                                   .size = header.number(width_if(flags & has_default_size)),
                                   .flags = header.number(width_if(flags & has_default_flags))};
    note_flags(*track, defaults.flags);
    if (is_empty(*track)) {
      field_reader start(find_box(traf, {"tfdt"}));
      const bool wide = start.number(1) == 1;
      track->decode_time = start.skip(3).number(wide ? 8 : 4);
      damaged_ = damaged_ || start.overran();
    }
    for_each_box(traf, "trun", [&](std::string_view trun) { read_trun(trun, defaults, *track); });
  }

  void read_trun(std::string_view trun, const sample_defaults& defaults, track_samples& track) {
    field_reader fields(trun);
    const std::uint64_t flags = fields.skip(1).number(3);
    const std::uint64_t samples = fields.u32();
    fields.skip(width_if(flags & has_data_offset));
    const std::uint64_t first_flags = (flags & has_first_flags) != 0 ? fields.u32() : defaults.flags;
    const bool first_run = is_empty(track);
    const bool has_entries =
        (flags & (has_durations | has_sizes | has_sample_flags | has_composition_offsets)) != 0;
    const std::uint64_t entries = has_entries ? samples : std::min<std::uint64_t>(samples, 1);
    for (std::uint64_t index = 0; index < entries && !fields.overran(); ++index) {
      const std::uint64_t decode_time =
          track.decode_time + track.duration + ((flags & has_durations) == 0 ? index * defaults.duration : 0);
      track.duration += fields.number(width_if(flags & has_durations));
      track.bytes += fields.number(width_if(flags & has_sizes));
      const std::uint64_t own_flags = fields.number(width_if(flags & has_sample_flags));
      note_flags(track, own_flags);
      const auto offset = static_cast<std::int32_t>(fields.number(width_if(flags & has_composition_offsets)));
      if (first_run && index == 0) {
        track.presentation_time = track.decode_time + static_cast<std::uint64_t>(std::max(offset, 0));
        track.starts_with_key_frame =
            (((flags & has_sample_flags) != 0 ? own_flags : first_flags) & is_non_sync) == 0;
        track.independent = track.starts_with_key_frame;
      } else if (decode_time > track.decode_time &&
                 static_cast<std::int64_t>(decode_time + static_cast<std::uint64_t>(offset) -
                                           track.presentation_time) <= 0) {
        track.independent = false;
      }
    }
    track.samples += samples;
    track.bytes += (flags & has_sizes) == 0 ? samples * defaults.size : 0;
    if ((flags & has_durations) == 0) {
      track.duration += samples * defaults.duration;
      track.untimed_samples += defaults.duration == 0 ? samples : 0;
    }
    damaged_ = damaged_ || fields.overran();
  }

  static void note_flags(track_samples& track, std::uint64_t sample_flags) {
    track.has_delta_frames = track.has_delta_frames || (sample_flags & is_non_sync) != 0;
  }

  fragments found_;
  bool damaged_ = false;
};

}  // namespace

std::optional<init_info> read_init(std::string_view bytes) {
  const std::string_view moov = find_box(bytes, {"moov"});
  std::optional<init_info> chosen;
  std::vector<std::string> codecs;
  std::vector<std::uint32_t> track_ids;
  const auto rank = [](const init_info& each) {
    return std::pair(each.kind != model::video_track, each.kind != model::audio_track);
  };
  for_each_box(moov, "trak", [&](std::string_view trak) {
    init_info track = read_track(trak);
    track_ids.push_back(track.track_id);
    if (std::ranges::count(codecs, track.codecs) == 0 && track_ids.size() <= max_tracks) {
      codecs.push_back(track.codecs);
    }
    if (track.timescale != 0 && (!chosen || rank(track) < rank(*chosen))) {
      chosen = std::move(track);
    }
  });
  if (!chosen || track_ids.size() > max_tracks) {
    return std::nullopt;
  }
  init_info& info = *chosen;
  info.codecs = std::ranges::count(codecs, "") == 0 ? absl::StrJoin(codecs, ",") : "";
  info.track_ids = std::move(track_ids);
  for_each_box(find_box(moov, {"mvex"}), "trex", [&info](std::string_view trex) {
    field_reader fields(trex);
    if (fields.skip(4).u32() == info.track_id) {
      info.default_sample_duration = fields.skip(4).u32();
    }
  });
  return chosen;
}

millis to_millis(std::uint64_t ticks, std::uint32_t timescale) {
  constexpr std::uint64_t max_seconds = std::uint64_t{1} << 40;
  return static_cast<millis>(std::min(ticks / timescale, max_seconds) * 1000 +
                             (ticks % timescale * 1000 + timescale / 2) / timescale);
}

fragments read_fragments(std::string_view bytes) {
  fragment_reader reader;
  for_each_box(bytes, "moof", [&reader](std::string_view moof) { reader.read_moof(moof); });
  for_each_box(bytes, "sidx", [&reader](std::string_view sidx) { reader.read_sidx(sidx); });
  return reader.result();
}

std::optional<segment_timing> timing_of(const track_samples& samples, const init_info& init) {
  const std::uint64_t duration = samples.duration + samples.untimed_samples * init.default_sample_duration;
  if (init.timescale == 0 || duration == 0 || duration / init.timescale >= longest_segment_s) {
    return std::nullopt;
  }
  return segment_timing{.decode_time = samples.decode_time,
                        .presentation_time = samples.presentation_time,
                        .duration = duration,
                        .duration_ms = to_millis(duration, init.timescale),
                        .samples = samples.samples,
                        .independent = samples.independent};
}

std::optional<segment_timing> read_segment(std::string_view bytes, const init_info& init) {
  const fragments found = read_fragments(bytes);
  const auto track = std::ranges::find(found.tracks, init.track_id, &track_samples::track_id);
  return track == found.tracks.end() ? std::nullopt : timing_of(*track, init);
}

}  // namespace touchline::media
