#include "ads/ffmpeg.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_replace.h>
#include <absl/strings/str_split.h>
#include <absl/time/time.h>
#include <fmt/format.h>

#include <chrono>
#include <thread>

#include "ctl/child_process.h"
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

/// Matroska has a stream's only in a tag, and FLV has only the file's.
double duration_of(util::json& stream, util::json& file) {
  absl::Time tagged;
  if (const util::json& tag = stream["tags"]["DURATION"];
      tag.is_string() && absl::ParseTime("%H:%M:%E*S", tag.get<std::string>(), &tagged, nullptr)) {
    return absl::ToDoubleSeconds(tagged - absl::UnixEpoch());
  }
  const util::json& stated = stream.contains("duration") ? stream["duration"] : file["duration"];
  double seconds = 0;
  media::require(stated.is_string() && absl::SimpleAtod(stated.get<std::string>(), &seconds),
                 "it does not say how long it is");
  return seconds;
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

file_facts ffmpeg::probe(const fs::path& input) const {
  constexpr const char* entries =
      "stream=codec_type,channels,duration,color_transfer:stream_tags=DURATION:"
      "stream_disposition=attached_pic:format=duration";
  run({"ffprobe", "-v", "error", "-of", "json", "-o", folder_ / "facts", "-show_entries", entries}, input,
      {});
  util::json found = util::parse_json(util::read_file(folder_ / "facts")).value_or(nullptr);
  file_facts facts;
  std::vector<util::json> channels;
  for (util::json& stream : found["streams"]) {
    if (stream["codec_type"] == "audio") {
      channels.push_back(stream["channels"]);
    }
    if (stream["codec_type"] == "video" && stream["disposition"]["attached_pic"] != 1 &&
        facts.duration_s == 0) {
      media::require(stream["color_transfer"] != "smpte2084" && stream["color_transfer"] != "arib-std-b67",
                     "it is HDR, and ads must be SDR");
      facts.duration_s = duration_of(stream, found["format"]);
    }
  }
  media::require(facts.duration_s > 0, "it has no picture");
  if (!channels.empty()) {  // broadcasters' files have left and right in a stream each
    const bool is_pair = channels.size() > 1 && channels[0] == 1 && channels[1] == 1;
    facts.sound = is_pair ? "[0:a:0][0:a:1]join=inputs=2:channel_layout=stereo" : first_sound;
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
  options.insert(options.end(), {"-map_metadata", "-1", "-map_chapters", "-1", "-f", "mp4", "-movflags",
                                 "frag_keyframe+empty_moov+default_base_moof", folder_ / "output"});
  run({"ffmpeg", "-nostdin", "-y", "-xerror", "-v", "error"}, input, options);
  return util::read_file(folder_ / "output");
}

}  // namespace touchline::ads
