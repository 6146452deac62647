#include "media/hls_playlist.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <utility>

#include "media/language.h"

namespace touchline::media {
namespace {

constexpr std::size_t max_renditions = 64;

/// Of a quoted attribute.
std::string attribute(std::string_view line, const std::string& name) {
  const std::size_t at = std::min(line.find(':' + name + "=\""), line.find(',' + name + "=\""));
  const std::string_view value = at == std::string_view::npos ? "" : line.substr(at + name.size() + 3);
  return std::string(value.substr(0, value.find('"')));
}

struct dropped_tag {
  std::string_view start;
  std::string_view containing;
  const char* meaning;
};

/// The first that fits counts.
constexpr std::array<dropped_tag, 9> dropped_tags{{{"#EXT-X-CUE", "", "SCTE-35 cues"},
                                                   {"#EXT-X-SCTE35", "", "SCTE-35 cues"},
                                                   {"#EXT-OATCLS-SCTE35", "", "SCTE-35 cues"},
                                                   {"#EXT-X-SPLICEPOINT-SCTE35", "", "SCTE-35 cues"},
                                                   {"#EXT-X-DATERANGE", "SCTE35-", "SCTE-35 cues"},
                                                   {"#EXT-X-DATERANGE", "", "date ranges"},
                                                   {"#EXT-X-MEDIA:", "TYPE=SUBTITLES", "subtitles"},
                                                   {"#EXT-X-I-FRAME-STREAM-INF", "", "I-frame playlists"},
                                                   {"#EXT-X-SESSION-DATA", "", "session data"}}};

void note_dropped_tag(std::string_view line, hls_playlist& playlist) {
  const auto* tag = std::ranges::find_if(dropped_tags, [line](const dropped_tag& each) {
    return line.starts_with(each.start) && line.find(each.containing) != std::string_view::npos;
  });
  if (tag != dropped_tags.end()) {
    playlist.left_out.insert(tag->meaning);
  }
  playlist.encrypted =
      playlist.encrypted || ((line.starts_with("#EXT-X-KEY:") || line.starts_with("#EXT-X-SESSION-KEY:")) &&
                             line.find("METHOD=NONE") == std::string_view::npos);
}

}  // namespace

hls_playlist read_playlist(std::string_view text) {
  hls_playlist playlist;
  bool awaits_segment = false;
  bool awaits_variant = false;
  // ffmpeg lists a commentary twice: as an alternative, and then as a variant.
  const auto add_rendition = [&listed = playlist.renditions](hls_rendition rendition) {
    if (listed.size() < max_renditions &&
        std::ranges::count(listed, rendition.uri, &hls_rendition::uri) == 0) {
      listed.push_back(std::move(rendition));
    }
  };
  for (const absl::string_view raw : absl::StrSplit(absl::string_view(text.data(), text.size()), '\n')) {
    const std::string line(absl::StripAsciiWhitespace(raw));
    const bool is_uri = !line.empty() && line.front() != '#';
    note_dropped_tag(line, playlist);
    if (line.starts_with("#EXT-X-STREAM-INF:")) {
      awaits_variant = true;
    } else if (line.starts_with("#EXT-X-MEDIA:") && !attribute(line, "URI").empty()) {
      add_rendition({attribute(line, "URI"), canonical_language(attribute(line, "LANGUAGE"))});
    } else if (is_uri && std::exchange(awaits_variant, false)) {
      add_rendition({.uri = line});
    } else if (line.starts_with("#EXT-X-MAP:")) {
      playlist.init_uri = attribute(line, "URI");
      playlist.segment_uris.clear();
    } else if (line.starts_with("#EXTINF:")) {
      awaits_segment = true;
    } else if (line == "#EXT-X-ENDLIST") {
      playlist.ended = true;
    } else if (awaits_segment && is_uri) {
      playlist.segment_uris.push_back(line);
      awaits_segment = false;
    }
  }
  return playlist;
}

}  // namespace touchline::media
