#include "media/hls_playlist.h"

#include <absl/strings/ascii.h>

#include <algorithm>
#include <map>

#include "media/hls_attributes.h"

namespace touchline::media {
namespace {

/// By KEYFORMAT.
using keys_in_force = std::map<std::string, std::string>;

/// A relative URI would lead viewers to an edge, and whole-file encryption would hide the boxes.
void note_key(std::string_view line, keys_in_force& keys, hls_playlist& playlist) {
  constexpr std::size_t max_tag_bytes = 8192;
  constexpr std::size_t max_key_formats = 8;
  const std::string method = attribute_of(line, "METHOD");
  const std::string uri = attribute_of(line, "URI");
  const std::string format = attribute_of(line, "KEYFORMAT");
  if (method == "NONE") {
    keys.clear();
  } else if (method != "SAMPLE-AES" || uri.find(':') >= uri.find('/') || line.size() > max_tag_bytes ||
             keys.size() > max_key_formats || !std::ranges::all_of(line, absl::ascii_isprint)) {
    playlist.has_unusable_key = true;
  } else {
    keys[format.empty() ? "identity" : format] = line.substr(line.find(':') + 1);
  }
}

}  // namespace

hls_playlist read_playlist(std::string_view text) {
  hls_playlist playlist;
  bool awaits_segment = false;
  const std::vector<std::string_view> lines = lines_of(text);
  playlist.renditions = read_renditions(lines);
  for (const hls_rendition& each : playlist.renditions) {
    playlist.left_out.insert(each.listed.left_out_as);
  }
  playlist.left_out.erase("");
  playlist.cues = read_cue_tags(lines, playlist.left_out);
  keys_in_force keys;
  for (const std::string_view line : lines) {
    if (line == "#EXT-X-I-FRAMES-ONLY" || line == "#EXT-X-IMAGES-ONLY") {
      playlist.left_out_as = line == "#EXT-X-IMAGES-ONLY" ? "thumbnails" : "I-frame playlists";
      playlist.left_out.insert(playlist.left_out_as);
    } else if (line.starts_with("#EXT-X-MAP:")) {
      playlist.init_uri = attribute_of(line, "URI");
      playlist.segment_uris.clear();
    } else if (line.starts_with("#EXT-X-KEY:") || line.starts_with("#EXT-X-SESSION-KEY:")) {
      note_key(line, keys, playlist);
    } else if (line.starts_with("#EXT-X-SESSION-DATA")) {
      playlist.left_out.insert("session data");
    } else if (line.starts_with("#EXTINF:")) {
      awaits_segment = true;
    } else if (line == "#EXT-X-ENDLIST") {
      playlist.ended = true;
    } else if (awaits_segment && !line.starts_with('#')) {
      playlist.segment_uris.emplace_back(line);
      awaits_segment = false;
    }
  }
  for (auto& [format, attributes] : keys) {
    playlist.key_tags.push_back(std::move(attributes));
  }
  return playlist;
}

}  // namespace touchline::media
