#include "media/hls_playlist.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

namespace touchline::media {
namespace {

std::string uri_attribute(std::string_view line) {
  constexpr std::string_view key = "URI=\"";
  const std::size_t at = line.find(key);
  const std::string_view value = at == std::string_view::npos ? "" : line.substr(at + key.size());
  return std::string(value.substr(0, value.find('"')));
}

}  // namespace

hls_playlist read_playlist(std::string_view text) {
  hls_playlist playlist;
  bool awaits_segment = false;
  for (const absl::string_view raw : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    const std::string line(absl::StripAsciiWhitespace(raw));
    if (line.starts_with("#EXT-X-STREAM-INF:") ||
        (line.starts_with("#EXT-X-MEDIA:") && !uri_attribute(line).empty())) {
      ++playlist.renditions;
    } else if (line.starts_with("#EXT-X-MAP:")) {
      playlist.init_uri = uri_attribute(line);
      playlist.segment_uris.clear();
    } else if (line.starts_with("#EXTINF:")) {
      awaits_segment = true;
    } else if (line == "#EXT-X-ENDLIST") {
      playlist.ended = true;
    } else if (awaits_segment && !line.empty() && line.front() != '#') {
      playlist.segment_uris.push_back(line);
      awaits_segment = false;
    }
  }
  return playlist;
}

}  // namespace touchline::media
