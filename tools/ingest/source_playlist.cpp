#include "ingest/source_playlist.h"

#include <absl/strings/ascii.h>
#include <absl/strings/match.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <array>
#include <cmath>
#include <stdexcept>
#include <utility>

#include "media/hls_attributes.h"
#include "media/hls_master.h"
#include "media/hls_playlist.h"
#include "util/bytes.h"

namespace touchline::ingest {
namespace {

using media::attribute_of;
using media::split_at;

constexpr std::size_t iv_digits = 32;
/// So that no sum of them overflows.
constexpr std::int64_t max_number = std::int64_t{1} << 61;
constexpr std::array sound_codecs{"mp4a", "ac-3", "ec-3", "opus", "flac"};

std::int64_t number_of(const std::string& text) {
  std::int64_t number = 0;
  return absl::SimpleAtoi(text, &number) ? std::clamp<std::int64_t>(number, 0, max_number) : 0;
}

/// Without an offset, it follows `before`.
std::optional<byte_range> range_of(const std::string& text, byte_range before) {
  const auto [length, offset] = split_at(text, '@');
  if (length.empty()) {
    return std::nullopt;
  }
  return byte_range{offset.empty() ? std::min(before.offset + before.length, max_number) : number_of(offset),
                    number_of(length)};
}

/// The tags that apply to the next segment.
class segment_tags {
 public:
  void read(std::string_view line) {
    const auto [tag, value] = split_at(line, ':');
    if (tag == "#EXTINF") {
      next_.duration_us = std::llround(media::seconds_in(value) * 1e6);
      is_announced_ = true;
    } else if (tag == "#EXT-X-BYTERANGE") {
      next_.media.range = range_of(value, last_range_);
    } else if (tag == "#EXT-X-MAP") {
      next_.init = std::make_shared<const hls_resource>(hls_resource{
          attribute_of(line, "URI"), range_of(attribute_of(line, "BYTERANGE"), {}), next_.media.key});
    } else if (tag == "#EXT-X-KEY") {
      read_key(line);
    }
    next_.discontinuity |= tag == "#EXT-X-DISCONTINUITY";
    next_.gap |= tag == "#EXT-X-GAP";
  }

  [[nodiscard]] bool is_announced() const { return is_announced_; }

  listed_segment take(std::string_view uri) {
    if (has_drm_ && !next_.media.key) {
      throw std::runtime_error("the input has DRM or SAMPLE-AES. Of HLS's encryption, only AES-128 is read");
    }
    is_announced_ = false;
    next_.media.uri = uri;
    last_range_ = next_.media.range.value_or(byte_range{});
    return std::exchange(next_, {.media = {.key = next_.media.key}, .init = next_.init});
  }

 private:
  void read_key(std::string_view line) {
    const std::string method = attribute_of(line, "METHOD");
    const std::string format = attribute_of(line, "KEYFORMAT");
    has_drm_ = method != "NONE";
    if (method != "AES-128") {
      next_.media.key.reset();
    } else if (format.empty() || format == "identity") {  // one key may be offered in several formats
      std::string iv = split_at(absl::AsciiStrToLower(attribute_of(line, "IV")), 'x').second;
      if (!iv.empty()) {
        iv = util::from_hex((std::string(iv_digits, '0') + iv).substr(iv.size())).value_or("");
      }
      next_.media.key = std::make_shared<const hls_key>(hls_key{attribute_of(line, "URI"), iv});
    }
  }

  listed_segment next_;
  byte_range last_range_;
  bool is_announced_ = false;
  bool has_drm_ = false;  // unless there is a key
};

/// A splice goes with the segment in which it falls. If its tag comes later, it goes with the segment there.
void share_out(const media::hls_cues& cues, std::vector<listed_segment>& segments) {
  const std::vector<millis>& ends_ms = cues.segment_ends_ms;
  for (const media::splice& what : cues.splices) {
    const auto index = static_cast<std::size_t>(
        std::ranges::upper_bound(ends_ms, media::listed_until_ms(what)) - ends_ms.begin());
    if (index < segments.size()) {
      segments[index].splices.emplace_back(what).set_time_ms(what.time_ms() -
                                                             (index == 0 ? 0 : ends_ms[index - 1]));
    }
  }
}

struct variant {
  std::string tag;
  std::string uri;

  [[nodiscard]] std::int64_t height() const {
    return number_of(split_at(attribute_of(tag, "RESOLUTION"), 'x').second);
  }

  [[nodiscard]] bool is_sound_only() const {
    const std::vector<std::string> codecs = absl::StrSplit(attribute_of(tag, "CODECS"), ',');
    return height() == 0 && std::ranges::all_of(codecs, [](const std::string& codec) {
             return std::ranges::count(sound_codecs, absl::AsciiStrToLower(codec.substr(0, 4))) > 0;
           });
  }

  [[nodiscard]] auto rank() const {
    return std::tuple(!is_sound_only(), height(), number_of(attribute_of(tag, "BANDWIDTH")));
  }
};

/// Other variants' groups usually have the same sound at other rates, which is no loss.
void add_alternatives(const std::vector<std::string>& tags, const variant& best, chosen_variant& chosen) {
  std::set<std::string> languages;
  std::set<std::string> elsewhere;
  const std::string sound_group = attribute_of(best.tag, "AUDIO");
  const std::string video_group = attribute_of(best.tag, "VIDEO");
  for (const std::string& tag : tags) {
    const std::string type = attribute_of(tag, "TYPE");
    const std::string group = attribute_of(tag, "GROUP-ID");
    const std::string language = attribute_of(tag, "LANGUAGE");
    const std::string uri = attribute_of(tag, "URI") == best.uri ? "" : attribute_of(tag, "URI");
    if (type == "AUDIO" && group == sound_group) {
      chosen.sounds.push_back({uri, {stated_language(language), media::read_media_tag(tag).role()}});
      languages.insert(language);
    } else if (type == "AUDIO") {
      elsewhere.insert(language);
    } else if (type == "SUBTITLES" && group == attribute_of(best.tag, "SUBTITLES") && !uri.empty()) {
      chosen.subtitle_tags.push_back(tag);
    } else if (type == "SUBTITLES" && attribute_of(best.tag, "SUBTITLES").empty()) {
      chosen.left_out.insert("subtitles of other variants");
    } else if (type == "VIDEO" && group == video_group && !uri.empty()) {
      chosen.left_out.insert(further_video);
    }
  }
  if (!std::ranges::includes(languages, elsewhere)) {
    chosen.left_out.insert(further_sound);
  }
}

}  // namespace

media_playlist read_media_playlist(std::string_view text) {
  media_playlist playlist;
  segment_tags tags;
  std::int64_t number = 0;
  for (const std::string_view line : media::lines_of(text)) {
    if (line.starts_with("#EXT-X-MEDIA-SEQUENCE:")) {
      number = number_of(split_at(line, ':').second);
    } else if (line.starts_with('#')) {
      playlist.ended |= line == "#EXT-X-ENDLIST";
      tags.read(line);
    } else if (tags.is_announced()) {
      playlist.segments.push_back(tags.take(line));
    }
  }
  for (listed_segment& each : playlist.segments) {
    each.number = number++;
  }
  media::hls_playlist whole = media::read_playlist(text);
  share_out(whole.cues, playlist.segments);
  playlist.left_out = std::move(whole.left_out);
  return playlist;
}

std::optional<chosen_variant> choose_variant(std::string_view text) {
  std::vector<variant> variants;
  std::vector<std::string> alternatives;
  std::string tag;
  for (const std::string_view line : media::lines_of(text)) {
    if (line.starts_with("#EXT-X-MEDIA:")) {
      alternatives.emplace_back(line);
    } else if (line.starts_with("#EXT-X-STREAM-INF:")) {
      tag = line;
    } else if (!line.starts_with('#') && !tag.empty()) {
      variants.push_back({std::exchange(tag, {}), std::string(line)});
    }
  }
  if (variants.empty()) {
    return std::nullopt;
  }
  const variant& best = *std::ranges::max_element(variants, {}, &variant::rank);
  chosen_variant chosen{.uri = best.uri};
  add_alternatives(alternatives, best, chosen);
  for (const variant& each : variants) {
    if (each.is_sound_only()) {
      chosen.sound_only_uris.push_back(each.uri);
    }
  }
  return chosen;
}

}  // namespace touchline::ingest
