#include "ads/ffmpeg.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <chrono>
#include <thread>

#include "ctl/child_process.h"
#include "media/colour.h"
#include "media/unsupported.h"
#include "util/bytes.h"
#include "util/files.h"
#include "util/json.h"

namespace touchline::ads {
namespace {

namespace fs = std::filesystem;

/// Playlists are left out, since they make ffmpeg open whatever files they name.
constexpr const char* containers = "mov,matroska,mpegts,mpeg,mxf,avi,flv";
/// The meter reports -70 for silence.
constexpr double quietest_lufs = -60;

/// Matroska has only a tag for when a stream ends, and FLV has only the file's.
double duration_of(util::json& stream, util::json& file) {
  absl::Time tagged;
  if (const util::json& tag = stream["tags"]["DURATION"];
      tag.is_string() && absl::ParseTime("%H:%M:%E*S", tag.get<std::string>(), &tagged, nullptr)) {
    double start_s = 0;
    const bool has_start = absl::SimpleAtod(stream.value("start_time", ""), &start_s);
    return absl::ToDoubleSeconds(tagged - absl::UnixEpoch()) - (has_start ? start_s : 0);
  }
  const util::json& stated = stream.contains("duration") ? stream["duration"] : file["duration"];
  double seconds = 0;
  media::require(stated.is_string() && absl::SimpleAtod(stated.get<std::string>(), &seconds),
                 "it does not say how long it is");
  return seconds;
}

colour_facts colour_of(const util::json& stream) {
  return {media::matrix_of(stream.value("color_space", ""), stream.value("height", 0)),
          stream.value("color_range", "") == "pc"};
}

/// By the rules of `ingest` (tools/transcoder/downmix.h): every channel is heard, and those with no labels
/// are pairs of left and right. Broadcasters' files have a stream for each channel.
std::string stereo_mix(const std::vector<util::json>& streams) {
  const auto mono_streams =
      std::ranges::find_if(streams, [](const util::json& each) { return each.value("channels", 0) != 1; }) -
      streams.begin();
  const auto channels = std::max<std::ptrdiff_t>(mono_streams, streams.front().value("channels", 0));
  std::string graph;
  for (int stream = 0; stream < mono_streams; ++stream) {
    graph += fmt::format("[0:a:{}]", stream);
  }
  graph = mono_streams < 2 ? "[0:a:0]" : fmt::format("{}amerge=inputs={},", graph, mono_streams);
  if (channels < 2 || streams.front().value("channel_layout", "mono") != "mono") {
    return graph + "aresample=lfe_mix_level=0.707,aformat=fltp:channel_layouts=stereo";
  }
  std::array<std::vector<std::string>, 2> sides;
  for (int channel = 0; channel < channels / 2 * 2; ++channel) {
    sides.at(channel % 2).push_back(fmt::format("c{}", channel));
  }
  for (std::vector<std::string>& side : sides) {
    side.resize((channels + 1) / 2, fmt::format("0.707*c{}", channels - 1));
  }
  return fmt::format("{}aformat=fltp,pan=stereo|c0={}|c1={}", graph, fmt::join(sides[0], "+"),
                     fmt::join(sides[1], "+"));
}

}  // namespace

ffmpeg::ffmpeg(std::function<bool()> wanted)
    : wanted_(std::move(wanted)),
      folder_(fs::temp_directory_path() / ("touchline-creative-" + util::to_hex(util::random_bytes(8)))) {
  if (!ctl::find_program("ffmpeg") || !ctl::find_program("ffprobe")) {
    throw std::runtime_error("ffmpeg is not installed");
  }
  fs::create_directory(folder_);
}

ffmpeg::~ffmpeg() {
  std::error_code ignored;
  fs::remove_all(folder_, ignored);
}

fs::path ffmpeg::keep(const char* name, std::string_view bytes) const {
  util::write_file(folder_ / name, bytes);
  return folder_ / name;
}

void ffmpeg::run(std::vector<std::string> command, const fs::path& input,
                 const std::vector<std::string>& options) const {
  command.insert(command.begin(), "nice");
  command.insert(command.end(),
                 {"-protocol_whitelist", "file", "-format_whitelist", containers, "-i", input});
  command.insert(command.end(), options.begin(), options.end());
  const fs::path log = keep("log", "");
  ctl::child_process child({.argv = command, .log = log});
  while (child.running()) {
    if (!wanted_()) {
      throw std::runtime_error("the request has ended");
    }
    std::this_thread::sleep_for(std::chrono::milliseconds(10));
  }
  if (child.wait() != 0) {
    const std::vector<std::string> lines = absl::StrSplit(util::read_file(log), '\n', absl::SkipWhitespace());
    throw media::unsupported(
        fmt::format("it is not a whole video file in MP4, MOV, MXF, MPEG-TS, Matroska, WebM, AVI or FLV ({})",
                    lines.empty() ? "ffmpeg was killed"
                                  : absl::StrReplaceAll(lines.back(), {{input.string() + ": ", ""}})));
  }
}

std::string ffmpeg::describe(const fs::path& input) const {
  constexpr const char* entries =
      "stream=codec_type,channels,channel_layout,start_time,duration,height,color_transfer,color_space,"
      "color_range:stream_tags=DURATION:stream_disposition=attached_pic:format=duration";
  run({"ffprobe", "-v", "error", "-of", "json", "-o", folder_ / "facts", "-show_entries", entries}, input,
      {});
  return util::read_file(folder_ / "facts");
}

colour_facts ffmpeg::probe_colour(const fs::path& input) const {
  util::json found = util::parse_json(describe(input)).value_or(nullptr);
  for (util::json& stream : found["streams"]) {
    if (stream["codec_type"] == "video") {
      return colour_of(stream);
    }
  }
  throw media::unsupported("the match has no picture");
}

file_facts ffmpeg::probe(const fs::path& input) const {
  util::json found = util::parse_json(describe(input)).value_or(nullptr);
  file_facts facts;
  std::vector<util::json> sounds;
  for (util::json& stream : found["streams"]) {
    if (stream["codec_type"] == "audio") {
      sounds.push_back(stream);
    }
    if (stream["codec_type"] == "video" && stream["disposition"]["attached_pic"] != 1 &&
        facts.duration_s == 0) {
      media::require(stream["color_transfer"] != "smpte2084" && stream["color_transfer"] != "arib-std-b67",
                     "it is HDR, and ads must be SDR");
      facts.duration_s = duration_of(stream, found["format"]);
      facts.colour = colour_of(stream);
    }
  }
  media::require(facts.duration_s > 0, "it has no picture");
  facts.sound = sounds.empty() ? "" : stereo_mix(sounds);
  if (!sounds.empty() && sounds.front().value("channels", 0) > 2 &&
      sounds.front().contains("channel_layout")) {
    facts.surround = "[0:a:0]aformat=fltp";
  }
  return facts;
}

std::optional<double> ffmpeg::loudness(const fs::path& input, const std::string& sound) const {
  run({"ffmpeg", "-nostdin", "-nostats"}, input,
      {"-filter_complex", sound + ",loudnorm=print_format=json", "-vn", "-sn", "-f", "null", "-"});
  const std::string printed = util::read_file(folder_ / "log");
  const std::size_t start = std::min(printed.rfind('{'), printed.size());
  util::json summary =
      util::parse_json(printed.substr(start, printed.rfind('}') + 1 - start)).value_or(nullptr);
  double lufs = 0;
  return summary["input_i"].is_string() && absl::SimpleAtod(summary["input_i"].get<std::string>(), &lufs) &&
                 lufs > quietest_lufs
             ? std::optional(lufs)
             : std::nullopt;
}

std::string ffmpeg::encode(const fs::path& input, std::vector<std::string> options) const {
  options.insert(options.end(),
                 {"-map_metadata", "-1", "-map_chapters", "-1", "-f", "mp4", "-movflags",
                  "frag_keyframe+empty_moov+delay_moov+default_base_moof", folder_ / "output"});
  run({"ffmpeg", "-nostdin", "-y", "-xerror", "-v", "error"}, input, options);
  return util::read_file(folder_ / "output");
}

}  // namespace touchline::ads
