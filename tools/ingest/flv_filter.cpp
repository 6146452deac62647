#include "ingest/flv_filter.h"

#include <fmt/format.h>

#include <map>
#include <utility>

#include "media/boxes.h"

namespace touchline::ingest {
namespace {

constexpr std::size_t header_bytes = 11;
constexpr std::size_t trailer_bytes = 4;
constexpr std::uint64_t sound_tag = 8;
constexpr std::uint64_t video_tag = 9;

// From Veovera's Enhanced RTMP, version 2.
constexpr std::uint64_t extended_video_flag = 0x80;
constexpr std::uint64_t extended_sound_format = 9;
constexpr std::uint64_t description_packet = 4;  // of colours or channels
constexpr std::uint64_t multitrack_sound_packet = 5;
constexpr std::uint64_t multitrack_video_packet = 6;
constexpr std::uint64_t modifier_packet = 7;

const std::map<std::string_view, std::string_view> codec_names{
    {"hvc1", "HEVC"},  {"av01", "AV1"},    {"vp09", "VP9"},  {"vp08", "VP8"},
    {"avc1", "H.264"}, {"vvc1", "VVC"},    {"Opus", "Opus"}, {"fLaC", "FLAC"},
    {"ac-3", "AC-3"},  {"ec-3", "E-AC-3"}, {"mp4a", "AAC"},  {".mp3", "MP3"}};

struct extended_header {
  std::uint64_t packet_type = 0;
  std::string_view codec;
  std::uint64_t track = 0;
};

extended_header read_extended_header(std::string_view body, std::uint64_t multitrack_packet) {
  media::field_reader fields(body);
  extended_header header{.packet_type = fields.number(1) & 0xf};
  while (header.packet_type == modifier_packet && !fields.overran()) {
    const std::uint64_t size = fields.number(1);
    header.packet_type = fields.skip((size == 0xff ? fields.number(2) : size) + 1).number(1) & 0xf;
  }
  const bool has_track = header.packet_type == multitrack_packet;
  if (has_track) {
    header.packet_type = fields.number(1) & 0xf;
  }
  const auto name = codec_names.find(fields.rest().substr(0, 4));
  header.codec = name == codec_names.end() ? "unknown" : name->second;
  header.track = has_track ? fields.skip(4).number(1) : 0;
  return header;
}

}  // namespace

std::string flv_filter::pass(std::string_view bytes) {
  unread_ += bytes;
  std::string kept;
  std::string_view rest = unread_;
  while (!is_lost_ && rest.size() >= header_bytes) {
    media::field_reader fields(rest);
    const std::uint64_t type = fields.number(1);
    const std::size_t body_bytes = fields.number(3);
    is_lost_ = fields.skip(4).number(3) != 0;  // the stream's id is always 0
    const std::size_t size = header_bytes + body_bytes + trailer_bytes;
    if (is_lost_ || rest.size() < size) {
      break;
    }
    const std::string_view body = rest.substr(header_bytes, body_bytes);
    if ((type != video_tag || keeps_video(body)) && (type != sound_tag || keeps_sound(body))) {
      kept += rest.substr(0, size);
    }
    rest.remove_prefix(size);
  }
  kept += is_lost_ ? std::exchange(rest, {}) : "";
  unread_.erase(0, unread_.size() - rest.size());
  return kept;
}

bool flv_filter::keeps_video(std::string_view body) {
  if ((media::field_reader(body).number(1) & extended_video_flag) == 0) {
    return true;
  }
  const extended_header header = read_extended_header(body, multitrack_video_packet);
  if (header.track != 0) {
    left_out_.insert("further video tracks (Enhanced RTMP)");
  } else if (header.packet_type != description_packet) {
    refusal_ = fmt::format(
        "the input has {} video by Enhanced RTMP, which cannot be read. Send H.264 by plain RTMP, or use SRT",
        header.codec);
  }
  return false;
}

bool flv_filter::keeps_sound(std::string_view body) {
  if (media::field_reader(body).number(1) >> 4 != extended_sound_format) {
    return true;
  }
  const extended_header header = read_extended_header(body, multitrack_sound_packet);
  if (header.track != 0) {
    left_out_.insert("further audio tracks (Enhanced RTMP)");
  } else if (header.packet_type != description_packet) {
    left_out_.insert(fmt::format("{} sound (Enhanced RTMP)", header.codec));
  }
  return false;
}

}  // namespace touchline::ingest
