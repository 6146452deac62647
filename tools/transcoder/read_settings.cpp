#include "transcoder/read_settings.h"

extern "C" {
#include <libavdevice/avdevice.h>
#include <libavutil/parseutils.h>
}

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <filesystem>

#include "ingest/callers.h"

namespace touchline::ingest {
namespace {

/// How much of the input may be read to find its streams.
constexpr std::int64_t max_probe_us = 5'000'000;
constexpr std::int64_t no_limit_us = std::int64_t{365} * 86'400 * AV_TIME_BASE;
/// The short names of ffmpeg's command line.
const std::map<std::string, std::string> option_aliases{{"r", "framerate"},
                                                        {"s", "video_size"},
                                                        {"pix_fmt", "pixel_format"},
                                                        {"ar", "sample_rate"},
                                                        {"ac", "channels"}};

std::string location_of(const input_options& input) {
  if (input.url == "-") {
    return "pipe:";
  }
  // What comes before a colon in a file's name would be taken for a protocol.
  std::error_code not_a_file;
  return std::filesystem::exists(input.url, not_a_file) ? "file:" + input.url : input.url;
}

/// Gives an error of FFmpeg's, or 0.
int apply(const std::string& name, const std::string& value, read_settings& settings) {
  const auto read_number = [&value](std::int64_t& number) {
    return absl::SimpleAtoi(value, &number) ? 0 : AVERROR(EINVAL);
  };
  if (name == "f") {
    settings.format = av_find_input_format(value.c_str());
    return settings.format == nullptr ? AVERROR_DEMUXER_NOT_FOUND : 0;
  }
  if (name == "ss" || name == "t") {
    return av_parse_time(name == "t" ? &settings.length_us.emplace() : &settings.skip_us, value.c_str(), 1);
  }
  if (name == "stream_loop") {
    return read_number(settings.loops);
  }
  if (name == "live_start_index") {
    return read_number(settings.live_start_index);
  }
  if (name == "tls_verify") {
    return absl::SimpleAtob(value, &settings.verifies_tls) ? 0 : AVERROR(EINVAL);
  }
  if (name == "rw_timeout") {
    return read_number(settings.max_silence_us);
  }
  settings.library_options[option_aliases.contains(name) ? option_aliases.at(name) : name] = value;
  return 0;
}

}  // namespace

read_settings read_settings::of(const input_options& input) {
  avdevice_register_all();
  read_settings settings{input, location_of(input), {{"analyzeduration", std::to_string(max_probe_us)}}};
  settings.verifies_tls = !input.listen;
  // FFmpeg would take datagrams at every address, whichever the URL names.
  if (const std::string host = loopback_host(input); !host.empty() && input.is_datagrams()) {
    settings.library_options["localaddr"] = host;
  }
  for (const std::string& option : input.ffmpeg) {
    const std::pair<std::string, std::string> fields = absl::StrSplit(option, absl::MaxSplits('=', 1));
    av::check(apply(fields.first, fields.second, settings), "read --input-option " + option);
  }
  if (settings.max_silence_us <= 0) {  // as in FFmpeg
    settings.max_silence_us = no_limit_us;
  }
  return settings;
}

}  // namespace touchline::ingest
