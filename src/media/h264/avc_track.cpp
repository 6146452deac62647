#include "media/h264/avc_track.h"

#include <array>
#include <vector>

#include "media/box_writer.h"
#include "media/fmp4.h"
#include "media/unsupported.h"
#include "media/video_track.h"

namespace touchline::media::h264 {
namespace {

constexpr std::size_t level_at = 3;  // in both `avcC` and an SPS
constexpr std::size_t sps_length_at = 6;

std::string_view avc_configuration(std::string_view init, std::string_view entry_type = "avc1") {
  const located_track track = locate_video_track(init);
  require(track.entry.type == entry_type, "it is not H.264 in an avc1 track");
  return track.configuration;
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
  avc_track track{.configuration = std::string(avc_configuration(init))};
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
  return read_configuration(avc_configuration(init)).front();
}

std::vector<std::string_view> parameter_sets_in(std::string_view init) {
  const bool in_band = read_init(init).value_or(init_info{}).codecs.starts_with("avc3");
  auto [units, pictures] = split_configuration(avc_configuration(init, in_band ? "avc3" : "avc1"));
  units.insert(units.end(), pictures.begin(), pictures.end());
  return units;
}

std::string parameter_set_units(std::string_view init) {
  std::string units;
  for (const auto& of_a_kind : split_configuration(avc_configuration(init))) {
    for (const std::string_view nal : of_a_kind) {
      append_number(units, nal.size(), 4);
      units += nal;
    }
  }
  return units;
}

std::string resize_init(std::string_view init, std::uint32_t rows, std::uint32_t crop_bottom) {
  avc_track track = read_avc_track(init);
  const std::string sps = resize_sps(track.sps, rows, crop_bottom);
  std::string& configuration = track.configuration;
  configuration.at(level_at) = sps.at(level_at);
  set_number(configuration, sps_length_at, sps.size(), 2);
  configuration.replace(sps_length_at + 2, track.sps.size(), sps);
  return with_configuration(init, configuration, (rows * macroblock_pixels) - crop_bottom);
}

}  // namespace touchline::media::h264
