#include "ingest/callers.h"

#include <absl/strings/str_split.h>

#include <map>

#include "cluster/config/settings_file.h"
#include "io/socket.h"

namespace touchline::ingest {
namespace {

using text_pair = std::pair<std::string, std::string>;

/// FFmpeg takes them as options or in the URL's query, which wins. One that is empty or 0 is left out.
std::map<std::string, std::string> settings_of(const input_options& input, const std::string& query) {
  std::vector<std::string> given = absl::StrSplit(query, '&');
  given.insert(given.end(), input.ffmpeg.rbegin(), input.ffmpeg.rend());
  std::map<std::string, std::string> settings;
  for (const std::string& each : given) {
    settings.insert(text_pair(absl::StrSplit(each, absl::MaxSplits('=', 1))));
  }
  std::erase_if(settings, [](const auto& each) {
    return each.second == "0" || (each.second.empty() && each.first != "listen");
  });
  return settings;
}

}  // namespace

std::string loopback_host(const input_options& input) {
  const std::string scheme = input.scheme();
  const std::string host =
      scheme.empty() ? "" : io::split_endpoint(input.shown().substr(scheme.size() + 3)).host;
  return cluster::is_loopback(host) ? host : "";
}

bool takes_any_caller(const input_options& input) {
  const std::string scheme = input.scheme();
  const auto [path, query] = text_pair(absl::StrSplit(input.url, absl::MaxSplits('?', 1)));
  std::map<std::string, std::string> settings = settings_of(input, query);
  if (!loopback_host(input).empty() || scheme == "unix") {
    return false;
  }
  if (scheme == "rtmp" && input.listen) {
    const std::vector<std::string> parts = absl::StrSplit(path, '/', absl::SkipEmpty());
    const bool has_key = parts.size() >= 4;  // the scheme, the host, the application and the key
    return !has_key && settings_of({}, query).empty();
  }
  if (scheme == "srt") {
    return (input.listen || settings["mode"] == "listener") && !settings.contains("passphrase");
  }
  if (scheme == "rist") {
    return path.starts_with("rist://@");  // with a `secret`, librist still takes packets in the clear
  }
  if (input.is_datagrams()) {
    return !settings.contains("sources");
  }
  return input.listen || settings.contains("listen") || settings.contains("rtmp_listen") ||
         settings["rtsp_flags"].find("listen") != std::string::npos ||
         (scheme.empty() && path.ends_with(".sdp"));
}

}  // namespace touchline::ingest
