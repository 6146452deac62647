#include "media/fmp4.h"

#include <absl/strings/str_join.h>
#include <fmt/format.h>

#include <algorithm>
#include <vector>

#include "media/boxes.h"

namespace touchline::media {
namespace {

constexpr std::size_t visual_entry_bytes = 78;
constexpr std::size_t audio_entry_bytes = 28;
constexpr std::uint64_t longest_segment_s = 3600;

// Flags of `tfhd` and of `trun` (ISO 14496-12, 8.8.7 and 8.8.8).
constexpr std::uint64_t has_base_offset = 0x1;
constexpr std::uint64_t has_description_index = 0x2;
constexpr std::uint64_t has_default_duration = 0x8;
constexpr std::uint64_t has_data_offset = 0x1;
constexpr std::uint64_t has_first_flags = 0x4;
constexpr std::uint64_t has_durations = 0x100;
constexpr std::uint64_t has_sizes = 0x200;
constexpr std::uint64_t has_sample_flags = 0x400;
constexpr std::uint64_t has_composition_offsets = 0x800;

constexpr std::size_t width_if(std::uint64_t flag, std::size_t width_bytes = 4) {
  return flag != 0 ? width_bytes : 0;
}

/// In both `tkhd` and `mdhd` the field that we want follows two dates, whose width depends on the version.
std::uint32_t field_after_dates(std::string_view content) {
  field_reader fields(content);
  const bool wide = fields.number(1) == 1;
  return fields.skip(wide ? 19 : 11).u32();
}

/// Steps into an MPEG-4 descriptor: a tag, then a length of seven bits to a byte.
bool enter_descriptor(field_reader& fields, std::uint64_t tag) {
  const bool found = fields.number(1) == tag;
  while ((fields.number(1) & 0x80) != 0) {
  }
  return found;
}

std::string aac_codec(std::string_view esds) {
  field_reader fields(esds);
  const bool aac = enter_descriptor(fields.skip(4), 3) && enter_descriptor(fields.skip(3), 4) &&
                   fields.number(1) == 0x40 && enter_descriptor(fields.skip(12), 5);
  return aac ? fmt::format("mp4a.40.{}", fields.number(1) >> 3) : "";
}

std::string codec_of(const box& entry) {
  field_reader fields(entry.content);
  if (entry.type == "avc1" || entry.type == "avc3") {
    field_reader configuration(find_box(fields.skip(visual_entry_bytes).rest(), {"avcC"}));
    const std::uint64_t profile_and_level = configuration.skip(1).number(3);
    return configuration.overran() ? "" : fmt::format("{}.{:06x}", entry.type, profile_and_level);
  }
  return entry.type == "mp4a" ? aac_codec(find_box(fields.skip(audio_entry_bytes).rest(), {"esds"})) : "";
}

struct track {
  init_info info;
  bool video = false;
};

track read_track(std::string_view trak) {
  track found;
  found.info.track_id = field_after_dates(find_box(trak, {"tkhd"}));
  found.info.timescale = field_after_dates(find_box(trak, {"mdia", "mdhd"}));
  found.video = field_reader(find_box(trak, {"mdia", "hdlr"})).skip(8).rest().starts_with("vide");
  std::string_view entries = field_reader(find_box(trak, {"mdia", "minf", "stbl", "stsd"})).skip(8).rest();
  if (const auto entry = take_box(entries)) {
    found.info.codecs = codec_of(*entry);
    if (found.video) {
      field_reader fields(entry->content);
      found.info.width = static_cast<std::uint16_t>(fields.skip(24).number(2));
      found.info.height = static_cast<std::uint16_t>(fields.number(2));
    }
  }
  return found;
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

/// Adds up one track's samples over the fragments of a segment.
class timing_reader {
 public:
  explicit timing_reader(const init_info& init) : init_(init) {}

  void read_fragment(std::string_view traf) {
    field_reader header(find_box(traf, {"tfhd"}));
    const std::uint64_t flags = header.skip(1).number(3);
    if (header.u32() != init_.track_id) {
      return;
    }
    header.skip(width_if(flags & has_base_offset, 8) + width_if(flags & has_description_index));
    const std::uint32_t usual_duration =
        (flags & has_default_duration) != 0 ? header.u32() : init_.default_sample_duration;
    if (timing_.duration == 0) {
      field_reader start(find_box(traf, {"tfdt"}));
      const bool wide = start.number(1) == 1;
      timing_.decode_time = start.skip(3).number(wide ? 8 : 4);
      damaged_ = damaged_ || start.overran();
    }
    for_each_box(traf, "trun", [&](std::string_view trun) { read_run(trun, usual_duration); });
  }

  std::optional<segment_timing> result() {
    if (damaged_ || timing_.duration == 0 || timing_.duration / init_.timescale >= longest_segment_s) {
      return std::nullopt;
    }
    timing_.duration_ms =
        static_cast<millis>((timing_.duration * 1000 + init_.timescale / 2) / init_.timescale);
    return timing_;
  }

 private:
  void read_run(std::string_view trun, std::uint32_t usual_duration) {
    field_reader fields(trun);
    const std::uint64_t flags = fields.skip(1).number(3);
    const std::uint64_t samples = fields.u32();
    fields.skip(width_if(flags & has_data_offset) + width_if(flags & has_first_flags));
    // Without durations of their own, only the first sample has anything to tell.
    const std::uint64_t to_read =
        (flags & has_durations) != 0 ? samples : std::min<std::uint64_t>(samples, 1);
    for (std::uint64_t index = 0; index < to_read && !fields.overran(); ++index) {
      const std::uint32_t duration = (flags & has_durations) != 0 ? fields.u32() : usual_duration;
      fields.skip(width_if(flags & has_sizes) + width_if(flags & has_sample_flags));
      const auto offset = static_cast<std::int32_t>(fields.number(width_if(flags & has_composition_offsets)));
      if (timing_.duration == 0) {
        timing_.presentation_time = timing_.decode_time + static_cast<std::uint64_t>(std::max(offset, 0));
      }
      timing_.duration += duration;
    }
    timing_.duration += (samples - to_read) * usual_duration;
    damaged_ = damaged_ || fields.overran();
  }

  const init_info& init_;
  segment_timing timing_;
  bool damaged_ = false;
};

}  // namespace

std::optional<init_info> read_init(std::string_view bytes) {
  const std::string_view moov = find_box(bytes, {"moov"});
  std::optional<track> chosen;
  std::vector<std::string> codecs;
  for_each_box(moov, "trak", [&](std::string_view trak) {
    track found = read_track(trak);
    codecs.push_back(found.info.codecs);
    if (found.info.timescale != 0 && (!chosen || (found.video && !chosen->video))) {
      chosen = std::move(found);
    }
  });
  if (!chosen) {
    return std::nullopt;
  }
  init_info& info = chosen->info;
  info.codecs = std::ranges::count(codecs, "") == 0 ? absl::StrJoin(codecs, ",") : "";
  for_each_box(find_box(moov, {"mvex"}), "trex", [&info](std::string_view trex) {
    field_reader fields(trex);
    if (fields.skip(4).u32() == info.track_id) {
      info.default_sample_duration = fields.skip(4).u32();
    }
  });
  return info;
}

std::optional<segment_timing> read_segment(std::string_view bytes, const init_info& init) {
  if (init.timescale == 0) {
    return std::nullopt;
  }
  timing_reader reader(init);
  for_each_box(bytes, "moof", [&reader](std::string_view moof) {
    for_each_box(moof, "traf", [&reader](std::string_view traf) { reader.read_fragment(traf); });
  });
  return reader.result();
}

}  // namespace touchline::media
