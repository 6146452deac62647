#include "media/h264/avc_track.h"

#include <array>
#include <vector>

#include "media/box_writer.h"
#include "media/fmp4.h"
#include "media/unsupported.h"

namespace touchline::media::h264 {
namespace {

constexpr std::size_t entry_list_header_bytes = 8;
constexpr std::size_t visual_entry_bytes = 78;
constexpr std::size_t entry_height_at = 26;
constexpr std::size_t level_at = 3;  // in both `avcC` and an SPS
constexpr std::size_t sps_length_at = 6;

/// Views into an initialisation segment.
struct located_track {
  std::string_view header;  // tkhd
  std::string_view entry;   // avc1
  std::string_view configuration;
  /// Each box that holds the configuration, itself included.
  std::vector<std::string_view> ancestors;
};

located_track locate_track(std::string_view init, std::string_view entry_type = "avc1") {
  const std::string_view moov = find_box(init, {"moov"});
  std::vector<std::string_view> video;
  for (std::string_view rest = moov; const auto child = take_box(rest);) {
    if (child->type == "trak" &&
        field_reader(find_box(child->content, {"mdia", "hdlr"})).skip(8).rest().starts_with("vide")) {
      video.push_back(child->content);
    }
  }
  require(video.size() == 1, "it is not fragmented MP4 with one video track");
  located_track track{.header = find_box(video[0], {"tkhd"}), .ancestors = {moov, video[0]}};
  const auto enter = [&track](std::string_view type, std::size_t fields_bytes = 0) {
    const std::string_view children = field_reader(track.ancestors.back()).skip(fields_bytes).rest();
    return track.ancestors.emplace_back(find_box(children, {type}));
  };
  for (const std::string_view type : {"mdia", "minf", "stbl", "stsd"}) {
    enter(type);
  }
  track.entry = enter(entry_type, entry_list_header_bytes);
  track.configuration = enter("avcC", visual_entry_bytes);
  require(!track.configuration.empty() && track.header.size() >= 8, "it is not H.264 in an avc1 track");
  return track;
}

std::vector<std::string_view> take_parameter_sets(field_reader& fields, std::uint64_t count_mask) {
  std::vector<std::string_view> units(fields.number(1) & count_mask);
  for (std::string_view& nal : units) {
    const std::uint64_t size = fields.number(2);
    nal = fields.rest().substr(0, size);
    require(size > 0 && !fields.skip(size).overran(), "its avcC box is damaged");
  }
  return units;
}

/// Its SPS units, and its PPS units.
std::array<std::vector<std::string_view>, 2> split_configuration(std::string_view configuration) {
  field_reader fields(configuration);
  require((fields.skip(4).number(1) & 3) == 3, "its NAL units do not have 4-byte lengths");
  return {take_parameter_sets(fields, 0x1f), take_parameter_sets(fields, 0xff)};
}

}  // namespace

avc_track read_avc_track(std::string_view init) {
  const auto info = read_init(init);
  avc_track track{.configuration = std::string(locate_track(init).configuration)};
  require(info && info->kind == model::video_track, "it is not fragmented MP4 with one video track");
  track.id = info->track_id;
  const auto [sequences, pictures] = split_configuration(track.configuration);
  require(sequences.size() == 1 && pictures.size() == 1, "it does not have one SPS and one PPS");
  track.sps = sequences.front();
  track.pps = pictures.front();
  track.stream = {read_sps(track.sps), read_pps(track.pps)};
  return track;
}

std::vector<parameter_sets> read_configuration(std::string_view configuration) {
  const auto [sequences, pictures] = split_configuration(configuration);
  std::vector<parameter_sets> streams;
  for (const std::string_view sps : sequences) {
    const sequence_parameters sequence = read_sps(sps, accepted::for_headers);
    for (const std::string_view pps : pictures) {
      if (const picture_parameters picture = read_pps(pps, accepted::for_headers);
          picture.sequence_id == sequence.id) {
        streams.push_back({sequence, picture});
      }
    }
  }
  require(!streams.empty(), "its avcC box lacks an SPS or a PPS");
  return streams;
}

parameter_sets read_first_stream(std::string_view init) {
  return read_configuration(locate_track(init).configuration).front();
}

std::vector<std::string_view> parameter_sets_in(std::string_view init) {
  const bool in_band = read_init(init).value_or(init_info{}).codecs.starts_with("avc3");
  auto [units, pictures] = split_configuration(locate_track(init, in_band ? "avc3" : "avc1").configuration);
  units.insert(units.end(), pictures.begin(), pictures.end());
  return units;
}

std::string parameter_set_units(std::string_view init) {
  std::string units;
  for (const auto& of_a_kind : split_configuration(locate_track(init).configuration)) {
    for (const std::string_view nal : of_a_kind) {
      append_number(units, nal.size(), 4);
      units += nal;
    }
  }
  return units;
}

std::string resize_init(std::string_view init, std::uint32_t rows, std::uint32_t crop_bottom) {
  const located_track located = locate_track(init);
  const std::string old_sps = read_avc_track(init).sps;
  const std::string sps = resize_sps(old_sps, rows, crop_bottom);
  const std::uint32_t height = (rows * macroblock_pixels) - crop_bottom;
  const auto offset_of = [init](std::string_view part) {
    return static_cast<std::size_t>(part.data() - init.data());
  };

  std::string out(init);
  set_number(out, offset_of(located.header) + located.header.size() - 4, height << 16, 4);
  set_number(out, offset_of(located.entry) + entry_height_at, height, 2);
  for (const std::string_view content : located.ancestors) {
    const std::size_t size_at = offset_of(content) - 8;
    require(field_reader(init).skip(size_at).u32() == content.size() + 8, "its moov box has 64-bit sizes");
    add_to_u32(out, size_at, sps.size() - old_sps.size());
  }
  const std::size_t configuration_at = offset_of(located.configuration);
  out.at(configuration_at + level_at) = sps.at(level_at);
  set_number(out, configuration_at + sps_length_at, sps.size(), 2);
  return out.replace(configuration_at + sps_length_at + 2, old_sps.size(), sps);
}

}  // namespace touchline::media::h264
