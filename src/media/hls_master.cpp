#include "media/hls_master.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>

#include <algorithm>
#include <utility>

#include "media/hls_attributes.h"
#include "media/language.h"
#include "model/tracks.h"

namespace touchline::media {
namespace {

constexpr std::size_t max_renditions = 64;
/// A variant is listed once for each group of sound.
constexpr std::size_t max_tags = 4 * max_renditions;
constexpr int max_characteristics = 4;

/// An EXT-X-MEDIA tag. One with no URI describes what is in the variants themselves.
struct alternative {
  std::string group;
  hls_rendition rendition;
};

/// An EXT-X-STREAM-INF tag.
struct variant {
  std::string_view tag;
  std::string_view uri;
};

/// ffmpeg's and Shaka Packager's own names say less than the language does.
bool is_automatic(std::string_view name) {
  const std::string_view stem = name.substr(0, name.find_last_not_of("0123456789") + 1);
  return stem == "audio_" || stem == "stream_" || stem == "subtitle_";
}

alternative read_alternative(std::string_view tag) {
  alternative read{.group = attribute_of(tag, "GROUP-ID"), .rendition = {.uri = attribute_of(tag, "URI")}};
  model::track& track = read.rendition.listed.track;
  if (const std::string type = attribute_of(tag, "TYPE"); type == "VIDEO") {
    track.set_kind(model::video_track);
  } else if (type == "SUBTITLES" || type == "CLOSED-CAPTIONS") {
    track.set_kind(model::subtitle_track);
    track.set_role(attribute_of(tag, "FORCED") == "YES" ? model::forced_role : model::main_role);
  } else if (attribute_of(tag, "AUTOSELECT") == "NO") {
    track.set_role(model::alternate_role);
  }
  track.set_language(canonical_language(attribute_of(tag, "LANGUAGE")));
  track.set_preferred(attribute_of(tag, "DEFAULT") == "YES");
  if (const std::string name = attribute_of(tag, "NAME"); !model::is_video(track) && !is_automatic(name)) {
    track.set_name(quotable(name));
  }
  const std::vector<std::string> characteristics = absl::StrSplit(attribute_of(tag, "CHARACTERISTICS"), ',');
  for (const std::string& each : characteristics) {
    if (const auto role = role_of_characteristic(quotable(each))) {
      add_role(track, *role);
    } else if (track.characteristics_size() < max_characteristics) {
      track.add_characteristics(quotable(each));
    }
  }
  return read;
}

/// The members of a group of video are angles. The main one is its default, or else a variant.
void mark_other_angles(std::vector<alternative>& alternatives, const std::vector<variant>& variants) {
  const auto rank = [&variants](const alternative& each) {
    const std::string& uri = each.rendition.uri;
    const auto place = std::ranges::find(variants, uri, &variant::uri) - variants.begin();
    return std::tuple(!each.rendition.listed.track.preferred(), uri.empty() ? 0 : place, &each);
  };
  for (alternative& one : alternatives) {
    const auto outranks_it = [&](const alternative& other) {
      return model::is_video(other.rendition.listed.track) && other.group == one.group &&
             rank(other) < rank(one);
    };
    const std::string& uri = one.rendition.uri;
    const bool is_extra = !uri.empty() && !one.rendition.listed.track.preferred() &&
                          std::ranges::count(variants, uri, &variant::uri) == 0;
    if (model::is_video(one.rendition.listed.track) &&
        (is_extra || std::ranges::any_of(alternatives, outranks_it))) {
      add_role(one.rendition.listed.track, model::alternate_role);
    }
  }
}

std::uint32_t rate_in(std::string_view tag, std::string_view name) {
  std::uint32_t bits_per_s = 0;
  return absl::SimpleAtoi(attribute_of(tag, name), &bits_per_s) ? bits_per_s : 0;
}

/// Of a variant that is listed with several groups of sound, the lightest counts.
void describe_variant(track_listing& listed, std::string_view tag,
                      const std::vector<alternative>& alternatives) {
  model::track& track = listed.track;
  if (track.stated_peak_bits_per_s() != 0 && track.stated_peak_bits_per_s() <= rate_in(tag, "BANDWIDTH")) {
    return;
  }
  track.set_stated_peak_bits_per_s(rate_in(tag, "BANDWIDTH"));
  track.set_stated_mean_bits_per_s(rate_in(tag, "AVERAGE-BANDWIDTH"));
  if (const std::string range = attribute_of(tag, "VIDEO-RANGE"); range == "PQ" || range == "HLG") {
    track.set_range(range == "PQ" ? model::pq_range : model::hlg_range);
  }
  const std::string sound = attribute_of(tag, "AUDIO");
  for (const auto& [group, rendition] : alternatives) {
    if (group == sound && model::is_audio(rendition.listed.track) && rendition.uri.empty()) {
      track.set_language(rendition.listed.track.language());
    }
  }
  listed.rates_include_sound = !sound.empty();
  // A player must pass over a variant with such an attribute that it does not know.
  for (const auto& [name, value] : attributes_of(tag)) {
    if (name.starts_with("REQ-") && value != "CH-MONO") {
      add_role(track, model::alternate_role);
    }
  }
  if (const std::string codecs = attribute_of(tag, "CODECS");
      codecs.starts_with("mp4a") && codecs.find(',') == std::string::npos) {
    track.set_kind(model::audio_track);
  }
}

}  // namespace

model::track read_media_tag(std::string_view tag) {
  return read_alternative(tag).rendition.listed.track;
}

bool are_media_attributes(std::string_view attributes) {
  constexpr auto names = std::to_array<std::string_view>(
      {"TYPE", "URI", "GROUP-ID", "LANGUAGE", "ASSOC-LANGUAGE", "NAME", "STABLE-RENDITION-ID", "DEFAULT",
       "AUTOSELECT", "FORCED", "CHARACTERISTICS"});
  const std::string tag = std::string(":").append(attributes);
  return attributes.find('=') != std::string_view::npos &&
         std::ranges::all_of(attributes_of(tag), [&](const hls_attribute& each) {
           return each.name.empty() || std::ranges::count(names, each.name) > 0;
         });
}

model::track read_subtitle_attributes(std::string_view attributes) {
  return read_media_tag(std::string("#EXT-X-MEDIA:TYPE=SUBTITLES,").append(attributes));
}

std::vector<hls_rendition> read_renditions(const std::vector<std::string_view>& lines) {
  std::vector<hls_rendition> found;
  // ffmpeg lists a commentary twice: as an alternative, and then as a variant.
  const auto add = [&found](std::string_view uri, const char* left_out_as = "") {
    if (!uri.empty() && found.size() < max_renditions &&
        std::ranges::count(found, uri, &hls_rendition::uri) == 0) {
      found.push_back({std::string(uri), {.left_out_as = left_out_as}});
      found.back().listed.track.set_kind(model::video_track);
    }
  };
  std::vector<alternative> alternatives;
  std::vector<variant> variants;
  std::string_view variant_tag;
  for (const std::string_view line : lines) {
    if (line.starts_with("#EXT-X-MEDIA:") && alternatives.size() < max_tags) {
      add(alternatives.emplace_back(read_alternative(line)).rendition.uri);
    } else if (line.starts_with("#EXT-X-STREAM-INF:") && variants.size() < max_tags) {
      variant_tag = line;
    } else if (!line.starts_with('#') && !variant_tag.empty()) {
      variants.push_back({std::exchange(variant_tag, {}), line});
      add(line);
    }
  }
  for (const std::string_view line : lines) {
    if (line.starts_with("#EXT-X-I-FRAME-STREAM-INF:")) {
      add(attribute_of(line, "URI"), "I-frame playlists");
    } else if (line.starts_with("#EXT-X-IMAGE-STREAM-INF:")) {
      add(attribute_of(line, "URI"), "thumbnails");
    }
  }
  mark_other_angles(alternatives, variants);
  std::vector<track_listing*> all;
  for (hls_rendition& one : found) {
    const auto stated = std::ranges::find_if(
        alternatives, [&one](const alternative& each) { return each.rendition.uri == one.uri; });
    if (stated != alternatives.end()) {
      one.listed = stated->rendition.listed;
    }
    for (const variant& each : variants) {
      if (each.uri == one.uri && model::is_video(one.listed.track)) {
        describe_variant(one.listed, each.tag, alternatives);
      }
    }
    all.push_back(&one.listed);
  }
  leave_out_other_pictures(all);
  return found;
}

}  // namespace touchline::media
