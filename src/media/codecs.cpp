#include "media/codecs.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>

#include "media/transfer_characteristics.h"

namespace touchline::media {
namespace {

/// The fixed fields of a sample entry, before its child boxes.
constexpr std::size_t visual_entry_bytes = 78;
constexpr std::size_t audio_entry_bytes = 28;

/// ISO 14496-15, E.2.
std::string avc_parameters(field_reader& fields) {
  return fmt::format("{:06x}", fields.skip(1).number(3));
}

/// ISO 14496-15, E.3.
std::string hevc_parameters(field_reader& fields) {
  constexpr std::array profile_spaces{"", "A", "B", "C"};
  const std::uint64_t profile = fields.skip(1).number(1);
  const std::uint32_t compatibility = fields.u32();
  std::uint64_t constraints = fields.number(6);
  std::uint32_t reversed = 0;
  for (unsigned bit = 0; bit < 32; ++bit) {
    reversed = reversed << 1 | (compatibility >> bit & 1);
  }
  std::string text = fmt::format("{}{}.{:X}.{}{}", profile_spaces.at(profile >> 6), profile & 0x1f, reversed,
                                 (profile & 0x20) != 0 ? 'H' : 'L', fields.number(1));
  for (; constraints != 0; constraints = constraints << 8 & 0xffff'ffff'ffff) {
    text += fmt::format(".{:02X}", constraints >> 40);
  }
  return text;
}

/// AV1 Codec ISO Media File Format Binding, 5.
std::string av1_parameters(field_reader& fields) {
  const std::uint64_t profile_and_level = fields.skip(1).number(1);
  const std::uint64_t flags = fields.number(1);
  const int bit_depth = 8 + ((flags & 0x40) != 0 ? 2 : 0) + ((flags & 0x20) != 0 ? 2 : 0);
  return fmt::format("{}.{:02}{}.{:02}", profile_and_level >> 5, profile_and_level & 0x1f,
                     (flags & 0x80) != 0 ? 'H' : 'M', bit_depth);
}

std::string vp9_parameters(field_reader& fields) {
  const std::uint64_t profile = fields.skip(4).number(1);
  const std::uint64_t level = fields.number(1);
  return fmt::format("{:02}.{:02}.{:02}", profile, level, fields.number(1) >> 4);
}

/// Dolby Vision's profile and level.
std::string dolby_vision_parameters(field_reader& fields) {
  const std::uint64_t bits = fields.skip(2).number(2);
  return fmt::format("{:02}.{:02}", bits >> 9, bits >> 3 & 0x3f);
}

/// ETSI TS 103 190-2, annex E: the bitstream's version, and the first presentation's version and level.
std::string ac4_parameters(field_reader& fields) {
  constexpr std::size_t bit_rate_bytes = 9;
  constexpr std::size_t short_id_bytes = 2;
  constexpr std::size_t uuid_bytes = 16;
  const std::uint64_t bitstream_version = fields.number(3) >> 14 & 0x7f;
  // A programme's ids lie between these and the bit rate, and are not aligned.
  const std::uint64_t flags = field_reader(fields.rest()).number(3);
  const bool has_id = bitstream_version > 1 && (flags >> 23 & 1) != 0;
  const bool has_uuid = has_id && (flags >> 6 & 1) != 0;
  fields.skip(bit_rate_bytes + (has_id ? short_id_bytes : 0) + (has_uuid ? uuid_bytes : 0));
  const std::uint64_t presentation_version = fields.number(1);
  fields.skip(fields.number(1) == 0xff ? 2 : 0);  // its length
  return fmt::format("{:02x}.{:02x}.{:02x}", bitstream_version, presentation_version, fields.number(1) & 7);
}

/// MPEG-H's profile and level.
std::string mpeg_h_parameters(field_reader& fields) {
  return fmt::format("0x{:02X}", fields.skip(1).number(1));
}

/// Steps into an MPEG-4 descriptor: a tag, then a length of seven bits to a byte.
bool enter_descriptor(field_reader& fields, std::uint64_t tag) {
  const bool found = fields.number(1) == tag;
  while ((fields.number(1) & 0x80) != 0) {
  }
  return found;
}

/// RFC 6381, 3.3.
std::string mpeg4_audio_parameters(field_reader& fields) {
  constexpr std::uint64_t mpeg4_audio = 0x40;
  constexpr std::uint64_t escaped_type = 31;
  if (!enter_descriptor(fields.skip(4), 3) || !enter_descriptor(fields.skip(3), 4)) {
    return {};
  }
  const std::uint64_t object_type = fields.number(1);
  if (object_type == 0x69 || object_type == 0x6b) {
    return "40.34";  // MP3, as HLS spells it
  }
  if (object_type != mpeg4_audio) {
    return fmt::format("{:02x}", object_type);
  }
  if (!enter_descriptor(fields.skip(12), 5)) {
    return {};
  }
  const std::uint64_t bits = fields.number(2);
  return fmt::format("40.{}", bits >> 11 == escaped_type ? 32 + (bits >> 5 & 0x3f) : bits >> 11);
}

struct codec {
  std::string_view entry_type;
  std::size_t entry_bytes = 0;
  std::string_view configuration_type;
  std::string (*parameters)(field_reader&) = nullptr;  // null if the entry's type says it all
};

/// A type has a row for each box that may configure it.
constexpr auto codecs = std::to_array<codec>({{"avc1", visual_entry_bytes, "avcC", avc_parameters},
                                              {"avc3", visual_entry_bytes, "avcC", avc_parameters},
                                              {"hvc1", visual_entry_bytes, "hvcC", hevc_parameters},
                                              {"hev1", visual_entry_bytes, "hvcC", hevc_parameters},
                                              {"av01", visual_entry_bytes, "av1C", av1_parameters},
                                              {"vp09", visual_entry_bytes, "vpcC", vp9_parameters},
                                              {"mp4a", audio_entry_bytes, "esds", mpeg4_audio_parameters},
                                              {"ac-3", audio_entry_bytes},
                                              {"ec-3", audio_entry_bytes},
                                              {"Opus", audio_entry_bytes},
                                              {"fLaC", audio_entry_bytes},
                                              {"dvh1", visual_entry_bytes, "dvcC", dolby_vision_parameters},
                                              {"dvh1", visual_entry_bytes, "dvvC", dolby_vision_parameters},
                                              {"dvhe", visual_entry_bytes, "dvcC", dolby_vision_parameters},
                                              {"dvhe", visual_entry_bytes, "dvvC", dolby_vision_parameters},
                                              {"dav1", visual_entry_bytes, "dvvC", dolby_vision_parameters},
                                              {"ac-4", audio_entry_bytes, "dac4", ac4_parameters},
                                              {"mha1", audio_entry_bytes, "mhaC", mpeg_h_parameters},
                                              {"mhm1", audio_entry_bytes, "mhaC", mpeg_h_parameters},
                                              {"mhm1", audio_entry_bytes},
                                              {"dtsc", audio_entry_bytes},
                                              {"dtse", audio_entry_bytes},
                                              {"dtsh", audio_entry_bytes},
                                              {"dtsl", audio_entry_bytes},
                                              {"dtsx", audio_entry_bytes},
                                              {"alac", audio_entry_bytes}});

/// The first two bytes of an AudioSpecificConfig (ISO 14496-3, 1.6.2.1), or 0 if it is not of AAC.
std::uint32_t aac_configuration(std::string_view esds) {
  field_reader fields(esds);
  const std::string type = mpeg4_audio_parameters(fields);
  if ((type != "40.2" && type != "40.5" && type != "40.29") || fields.overran()) {
    return 0;
  }
  return static_cast<std::uint32_t>(
      field_reader(esds).skip(esds.size() - fields.rest().size() - 2).number(2));
}

/// By `acmod` and then `lfeon` (ETSI TS 102 366, 4.4.2).
std::uint32_t dolby_channels(std::uint64_t four_bits) {
  constexpr std::array<std::uint32_t, 8> full_channels{2, 1, 2, 3, 3, 4, 4, 5};
  return full_channels.at(four_bits >> 1 & 7) + (four_bits & 1);
}

}  // namespace

std::uint32_t aac_channels(std::string_view init, std::uint32_t timescale) {
  constexpr std::array<std::uint32_t, 12> sample_rates{96000, 88200, 64000, 48000, 44100, 32000,
                                                       24000, 22050, 16000, 12000, 11025, 8000};
  const std::string_view entries =
      field_reader(find_box(init, {"moov", "trak", "mdia", "minf", "stbl", "stsd"})).skip(8).rest();
  const std::string_view esds =
      find_box(field_reader(find_box(entries, {"mp4a"})).skip(audio_entry_bytes).rest(), {"esds"});
  constexpr std::uint32_t low_complexity = 2;
  const std::uint32_t bits = aac_configuration(esds);
  if (bits >> 11 != low_complexity) {
    return 0;
  }
  const std::size_t rate = bits >> 7 & 0xf;
  return rate < sample_rates.size() && sample_rates.at(rate) == timescale ? bits >> 3 & 0xf : 0;
}

std::string_view children_of(const box& sample_entry) {
  const auto* known = std::ranges::find(codecs, sample_entry.type, &codec::entry_type);
  return known == codecs.end() ? "" : field_reader(sample_entry.content).skip(known->entry_bytes).rest();
}

// The entry's own field is often left at 2, so the codec's configuration comes first.
std::uint32_t channel_count(const box& sample_entry) {
  constexpr std::array<std::uint32_t, 16> aac_layouts{0, 1, 2, 3, 4, 5, 6, 8, 0, 0, 0, 7, 8, 24, 8, 0};
  constexpr std::uint32_t parametric_stereo = 29;
  constexpr std::uint64_t locations_of_pairs = 0b110011100;
  const std::string_view children = children_of(sample_entry);
  if (const std::uint32_t bits = aac_configuration(find_box(children, {"esds"})); bits != 0) {
    return bits >> 11 == parametric_stereo ? 2 : aac_layouts.at(bits >> 3 & 0xf);
  }
  if (sample_entry.type == "ac-3") {
    return dolby_channels(field_reader(find_box(children, {"dac3"})).number(3) >> 10);
  }
  if (sample_entry.type == "ec-3") {
    field_reader fields(find_box(children, {"dec3"}));
    const std::uint64_t first = fields.skip(2).number(3);
    const std::uint64_t more = (first >> 1 & 0xf) == 0 ? 0 : (first & 1) << 8 | fields.number(1);
    return dolby_channels(first >> 8) + std::popcount(more) + std::popcount(more & locations_of_pairs);
  }
  if (sample_entry.type == "Opus") {
    return static_cast<std::uint32_t>(field_reader(find_box(children, {"dOps"})).skip(1).number(1));
  }
  return children.empty() ? 0
                          : static_cast<std::uint32_t>(field_reader(sample_entry.content).skip(16).number(2));
}

model::video_range range_of(const box& sample_entry) {
  constexpr std::uint64_t pq_transfer = 16;  // ITU-T H.273
  constexpr std::uint64_t hlg_transfer = 18;
  const std::string_view colr = find_box(children_of(sample_entry), {"colr"});
  const std::uint64_t stated =
      colr.starts_with("ncl") ? field_reader(colr).skip(6).number(2) : unspecified_transfer;
  switch (stated == unspecified_transfer ? sps_transfer(children_of(sample_entry)) : stated) {
    case pq_transfer:
      return model::pq_range;
    case hlg_transfer:
      return model::hlg_range;
    default:  // Dolby Vision with no base layer for other devices states no transfer of its own
      return find_box(children_of(sample_entry), {"dvcC"}).empty() || !sample_entry.type.starts_with("dv")
                 ? model::sdr_range
                 : model::pq_range;
  }
}

std::string codec_string(const box& sample_entry) {
  for (const codec& known : codecs) {
    if (known.entry_type != sample_entry.type) {
      continue;
    }
    if (known.parameters == nullptr) {
      return std::string(known.entry_type);
    }
    field_reader fields(find_box(children_of(sample_entry), {known.configuration_type}));
    const std::string parameters = known.parameters(fields);
    if (!parameters.empty() && !fields.overran()) {
      return fmt::format("{}.{}", known.entry_type, parameters);
    }
  }
  const auto is_plain = [](unsigned char each) { return absl::ascii_isalnum(each) || each == '-'; };
  const bool is_known = std::ranges::count(codecs, sample_entry.type, &codec::entry_type) > 0;
  return !is_known && std::ranges::all_of(sample_entry.type, is_plain) ? std::string(sample_entry.type) : "";
}

bool is_sound_codec(std::string_view name) {
  const auto* known = std::ranges::find(codecs, name.substr(0, name.find('.')), &codec::entry_type);
  return known != codecs.end() && known->entry_bytes == audio_entry_bytes;
}

std::string decoder_configuration(const box& sample_entry) {
  std::string_view children = children_of(sample_entry);
  if (children.empty()) {
    return std::string(sample_entry.content);
  }
  // The picture's size and the sample rate have the same place in their entries.
  std::string essence(field_reader(sample_entry.content).skip(24).rest().substr(0, 4));
  while (const auto child = take_box(children)) {
    field_reader fields(child->content);
    if (child->type == "esds" && enter_descriptor(fields.skip(4), 3) && enter_descriptor(fields.skip(3), 4)) {
      essence += static_cast<char>(fields.number(1));
      enter_descriptor(fields.skip(12), 5);  // past the buffer's size and the bit rates
      essence += fields.rest();
    } else if (const std::uint32_t across = fields.u32();
               child->type != "btrt" && (child->type != "pasp" || across != fields.u32())) {
      essence += child->whole;
    }
  }
  return essence;
}

}  // namespace touchline::media
