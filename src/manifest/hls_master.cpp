// The master playlist.
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "manifest/hls.h"
#include "media/codecs.h"
#include "media/track_listing.h"
#include "model/tracks.h"

namespace touchline::manifest {
namespace {

/// An attribute with its comma, or nothing for an empty value.
std::string quoted_attribute(std::string_view name, std::string_view value) {
  return value.empty() ? "" : fmt::format(",{}=\"{}\"", name, value);
}

/// The media playlists on one machine.
struct route {
  const playlist_urls& urls;
  std::size_t index = 0;

  [[nodiscard]] std::string url_of(track_id id, bool alternative = false) const {
    return url_of(folder_of(id) + "live.m3u8", alternative);
  }

  [[nodiscard]] std::string url_of(std::string_view path, bool alternative = false) const {
    std::string query = urls.from == 0 ? "" : fmt::format("&from={}", urls.from);
    query += urls.start ? fmt::format("&start={}", *urls.start) : "";
    query += urls.until ? fmt::format("&until={}", *urls.until) : "";
    query += alternative && urls.marks_alternatives ? "&alternative=1" : "";
    query += urls.asks_for_clear_key ? "&keys=clearkey" : "";
    return fmt::format("{}/{}{}", urls.sessions[index], path, query.empty() ? "" : query.replace(0, 1, "?"));
  }
};

/// No two in a group may have the same.
std::string name_of(const model::track& track, std::set<std::string>& taken) {
  const char* const unnamed = model::is_audio(track) ? "Commentary" : "Subtitles";
  std::string label = track.language().empty() ? unnamed : track.language();
  if (const std::string_view role = media::label_of(track.role()); !role.empty()) {
    label = track.language().empty() ? std::string(role) : fmt::format("{} ({})", label, role);
  }
  label = track.name().empty() ? label : track.name();
  std::string name = label;
  for (int count = 2; !taken.insert(name).second; ++count) {
    name = fmt::format("{} {}", label, count);
  }
  return name;
}

std::string characteristics_of(const model::track& track) {
  std::vector<std::string> tags(track.characteristics().begin(), track.characteristics().end());
  if (const std::string_view of_role = media::characteristic_of(track.role()); !of_role.empty()) {
    tags.emplace(tags.begin(), of_role);
  }
  return absl::StrJoin(tags, ",");
}

void append_commentaries(std::string& text, const sound_set& set, const std::string& group, const route& at) {
  std::set<std::string> names;
  std::set<std::pair<std::string, std::string>> automatic;  // a player must be able to tell these apart
  for (const auto& [id, track, is_default] : set.commentaries) {
    const std::string characteristics = characteristics_of(track);
    const bool suits_some_device = is_default || track.role() == model::main_role ||
                                   track.role() == model::dub_role || model::is_for_accessibility(track);
    const bool autoselect = suits_some_device && automatic.emplace(track.language(), characteristics).second;
    text += fmt::format(
        "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"{}\",NAME=\"{}\"{},DEFAULT={},AUTOSELECT={}{}{}{}\n", group,
        name_of(track, names), quoted_attribute("LANGUAGE", language_of(track)), is_default ? "YES" : "NO",
        autoselect ? "YES" : "NO", quoted_attribute("CHARACTERISTICS", characteristics),
        quoted_attribute("CHANNELS", track.channels() == 0 ? "" : std::to_string(track.channels())),
        quoted_attribute("URI", id ? at.url_of(*id, !is_default) : ""));
  }
}

std::string subtitles_group(const presentation& offered, const route& at) {
  return offered.subtitles.empty() ? "" : fmt::format("subtitles-{}", at.index + 1);
}

void append_subtitles(std::string& text, const presentation& offered, const route& at) {
  std::set<std::string> names;
  std::set<std::tuple<std::string, std::string, bool>> automatic;
  for (const auto& [index, track, is_default] : offered.subtitles) {
    const std::string characteristics = characteristics_of(track);
    const bool forced = track.role() == model::forced_role;
    const bool autoselect = automatic.emplace(track.language(), characteristics, forced).second;
    text += fmt::format(
        "#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID=\"{}\",NAME=\"{}\",LANGUAGE=\"{}\",DEFAULT={},AUTOSELECT={}{}{}"
        ",URI=\"{}\",STABLE-RENDITION-ID=\"{}.{}\"\n",
        subtitles_group(offered, at), name_of(track, names), language_of(track), is_default ? "YES" : "NO",
        autoselect ? "YES" : "NO", forced ? ",FORCED=YES" : "",
        quoted_attribute("CHARACTERISTICS", characteristics),
        at.url_of(fmt::format("subtitles/{}/live.m3u8", index)),
        // hls.js drops its cues when it changes site, and fetches them again only if the tracks differ.
        subtitles_group(offered, at), index);
  }
}

void append_captions(std::string& text, std::uint32_t channels) {
  for (int channel = 1; channel <= 4; ++channel) {
    if ((channels >> (channel - 1) & 1) != 0) {
      text += fmt::format(
          "#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=\"captions\",NAME=\"CC{0}\",INSTREAM-ID=\"CC{0}\","
          "LANGUAGE=\"und\"\n",
          channel);
    }
  }
}

/// Those of a variant and of all that may be played with it. Empty if any is unknown.
std::string codecs_of(const model::track& variant, const sound_set& sound) {
  std::vector<std::string> codecs = absl::StrSplit(variant.codecs(), ',');
  for (const commentary& each : sound.commentaries) {
    if (each.id && std::ranges::count(codecs, each.track.codecs()) == 0) {
      codecs.push_back(each.track.codecs());
    }
  }
  return std::ranges::count(codecs, "") == 0 ? absl::StrJoin(codecs, ",") : "";
}

std::string picture_codec_of(const model::track& track) {
  std::vector<std::string> codecs = absl::StrSplit(track.codecs(), ',');
  std::erase_if(codecs, media::is_sound_codec);
  return absl::StrJoin(codecs, ",");
}

std::string resolution_of(const model::track& track) {
  return track.width() == 0 ? "" : fmt::format(",RESOLUTION={}x{}", track.width(), track.height());
}

std::string attributes_of(const rendition& variant, const sound_set& sound) {
  const auto& [id, track, rates] = variant;
  std::string text = fmt::format("BANDWIDTH={},AVERAGE-BANDWIDTH={}{}{}", rates.peak + sound.rates.peak,
                                 rates.mean + sound.rates.mean,
                                 quoted_attribute("CODECS", codecs_of(track, sound)), resolution_of(track));
  if (const std::uint32_t frames = track.frames_per_1000_s(); frames != 0 && model::is_video(track)) {
    text += fmt::format(",FRAME-RATE={}.{:03}", frames / 1000, frames % 1000);
  }
  return text;
}

const char* range_of(const model::track& track, const presentation& among) {
  if (std::ranges::all_of(among.renditions,
                          [](const rendition& each) { return each.track.range() == model::sdr_range; })) {
    return "";
  }
  switch (track.range()) {
    case model::pq_range:
      return ",VIDEO-RANGE=PQ";
    case model::hlg_range:
      return ",VIDEO-RANGE=HLG";
    default:
      return ",VIDEO-RANGE=SDR";
  }
}

void append_variants(std::string& text, const presentation& offered, const sound_set& sound,
                     const std::string& group, const route& at) {
  for (const rendition& each : offered.renditions) {
    text += fmt::format("#EXT-X-STREAM-INF:{}{}{}{}{}\n{}\n", attributes_of(each, sound),
                        range_of(each.track, offered),
                        quoted_attribute("CLOSED-CAPTIONS", offered.caption_channels == 0 ? "" : "captions"),
                        quoted_attribute("AUDIO", group),
                        quoted_attribute("SUBTITLES", subtitles_group(offered, at)), at.url_of(each.id));
  }
}

/// Of a still picture the key frame is nearly all, so the rates are the rendition's.
void append_key_frames(std::string& text, const presentation& offered, const route& at) {
  for (const auto& [id, track, rates] : offered.renditions) {
    if (model::is_video(track)) {
      text += fmt::format("#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH={},AVERAGE-BANDWIDTH={}{}{}{},URI=\"{}\"\n",
                          rates.peak, rates.mean, quoted_attribute("CODECS", picture_codec_of(track)),
                          resolution_of(track), range_of(track, offered),
                          at.url_of(folder_of(id) + "iframes.m3u8"));
    }
  }
}

}  // namespace

std::string master_playlist(const presentation& offered, const playlist_urls& urls) {
  std::string text = "#EXTM3U\n#EXT-X-VERSION:6\n";
  if (std::ranges::all_of(offered.renditions, &model::track::independent, &rendition::track)) {
    text += "#EXT-X-INDEPENDENT-SEGMENTS\n";
  }
  if (offered.drm_key) {
    for (const std::string& attributes : key_attributes(*offered.drm_key, key_tags::drm_systems, "")) {
      text += fmt::format("#EXT-X-SESSION-KEY:{}\n", attributes);
    }
  }
  append_captions(text, offered.caption_channels);
  for (route at{urls}; at.index < urls.sessions.size(); ++at.index) {
    append_subtitles(text, offered, at);
    if (offered.sounds.empty()) {
      append_variants(text, offered, {}, "", at);
    }
    for (std::size_t set = 0; set < offered.sounds.size(); ++set) {
      const std::string group =
          fmt::format("audio-{}{}", at.index + 1, set == 0 ? "" : fmt::format("-{}", set + 1));
      append_commentaries(text, offered.sounds[set], group, at);
      append_variants(text, offered, offered.sounds[set], group, at);
    }
  }
  for (route at{urls}; at.index < urls.sessions.size(); ++at.index) {
    append_key_frames(text, offered, at);
  }
  return text;
}

}  // namespace touchline::manifest
