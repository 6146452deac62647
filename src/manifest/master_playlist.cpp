#include "manifest/master_playlist.h"

#include <absl/strings/ascii.h>
#include <absl/strings/str_join.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <ranges>

#include "manifest/part_tags.h"
#include "manifest/playlists.h"
#include "manifest/targets.h"
#include "media/fmp4.h"
#include "model/tracks.h"
#include "pixels/layout.h"

namespace touchline::manifest {
namespace {

/// Both emsg boxes, with the largest stats layer.
constexpr std::size_t metadata_bytes = std::size_t{3} << 10;
/// HLS demands a figure even before there is a segment to measure.
constexpr std::uint64_t unmeasured_bits_per_s = 1'000'000;

struct rendition {
  track_id id = 0;
  model::track track;
};

struct ladder {
  std::vector<rendition> variants;
  std::vector<rendition> commentaries;
};

ladder ladder_of(const feed::match& match) {
  const model::seal& newest = match.newest_seal();
  ladder found;
  for (track_id id = 0; id < static_cast<track_id>(newest.tracks_size()); ++id) {
    if (!newest.tracks(id).absent()) {
      (model::is_separate_audio(newest, id) ? found.commentaries : found.variants)
          .push_back({id, newest.tracks(id)});
    }
  }
  if (found.variants.empty()) {
    model::track& only = found.variants.emplace_back().track;
    only.set_peak_bits_per_s(newest.peak_bits_per_s());
    const shared_bytes served = served_init(match.info.choices(), match.newest_init);
    if (const auto init = served ? media::read_init(*served) : std::nullopt) {
      only.set_codecs(init->codecs);
      only.set_width(init->width);
      only.set_height(init->height);
    }
  }
  for (auto& [id, track] : found.variants) {
    if (match.info.choices().pixels() && track.peak_bits_per_s() != 0) {
      track.set_peak_bits_per_s(track.peak_bits_per_s() +
                                pixels::band_bits_per_s(track.width(), newest.duration_ms()));
    }
  }
  return found;
}

/// The media playlists on one machine.
struct playlist_urls {
  std::string session;
  std::string query;

  [[nodiscard]] std::string of(track_id id) const {
    return fmt::format("{}{}/live.m3u8{}", session, id == 0 ? "" : fmt::format("/tracks/{}", id), query);
  }
};

/// 2 for the same tag, 1 for the same language in another region or script, and otherwise 0.
int likeness(std::string_view a, std::string_view b) {
  const auto same = [](std::string_view x, std::string_view y) {
    return std::ranges::equal(x, y, {}, absl::ascii_tolower, absl::ascii_tolower);
  };
  const auto primary = [](std::string_view tag) { return tag.substr(0, tag.find_first_of("-_")); };
  return static_cast<int>(same(a, b)) + static_cast<int>(same(primary(a), primary(b)));
}

/// The viewer's language comes first, and failing that the encoder's first. Shaka plays the first that is
/// listed, whichever is marked as the default.
void put_default_first(std::vector<rendition>& commentaries, std::string_view language) {
  const auto chosen = std::ranges::max_element(commentaries, {}, [language](const rendition& each) {
    return each.track.language().empty() ? 0 : likeness(each.track.language(), language);
  });
  if (chosen != commentaries.end()) {
    std::rotate(commentaries.begin(), chosen, chosen + 1);
  }
}

void append_commentaries(std::string& text, const ladder& tracks, const playlist_urls& urls,
                         const std::string& group) {
  std::vector<std::string> languages;
  for (const auto& [id, track] : tracks.commentaries) {
    const auto earlier = std::ranges::count(languages, track.language());
    languages.push_back(track.language());
    const std::string label = track.language().empty() ? "Commentary" : track.language();
    fmt::format_to(
        std::back_inserter(text),
        "#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID=\"{}\",NAME=\"{}\",{}DEFAULT={},AUTOSELECT={},URI=\"{}\"\n", group,
        earlier == 0 ? label : fmt::format("{} {}", label, earlier + 1),
        track.language().empty() ? "" : fmt::format("LANGUAGE=\"{}\",", track.language()),
        languages.size() == 1 ? "YES" : "NO", earlier == 0 ? "YES" : "NO", urls.of(id));
  }
}

/// Returns the attribute that refers to them, if there are any.
std::string append_captions(std::string& text, std::uint32_t channels) {
  for (int channel = 1; channel <= 4; ++channel) {
    if ((channels >> (channel - 1) & 1) != 0) {
      fmt::format_to(
          std::back_inserter(text),
          "#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID=\"captions\",NAME=\"CC{0}\",INSTREAM-ID=\"CC{0}\"\n",
          channel);
    }
  }
  return channels == 0 ? "" : ",CLOSED-CAPTIONS=\"captions\"";
}

/// Those of a variant and of all that may be played with it. Empty if any is unknown.
std::string codecs_of(const model::track& variant, const ladder& tracks) {
  std::vector<std::string> codecs = absl::StrSplit(variant.codecs(), ',');
  for (const rendition& each : tracks.commentaries) {
    if (std::ranges::count(codecs, each.track.codecs()) == 0) {
      codecs.push_back(each.track.codecs());
    }
  }
  return std::ranges::count(codecs, "") == 0 ? absl::StrJoin(codecs, ",") : "";
}

std::string attributes_of(const model::track& variant, const ladder& tracks, millis period_ms) {
  std::uint64_t audio_bits_per_s = 0;
  for (const rendition& each : tracks.commentaries) {
    audio_bits_per_s = std::max(audio_bits_per_s, each.track.peak_bits_per_s());
  }
  std::string text = fmt::format("BANDWIDTH={}", variant.peak_bits_per_s() == 0
                                                     ? unmeasured_bits_per_s
                                                     : variant.peak_bits_per_s() + audio_bits_per_s +
                                                           model::bits_per_s(metadata_bytes, period_ms));
  if (const std::string codecs = codecs_of(variant, tracks); !codecs.empty()) {
    text += fmt::format(",CODECS=\"{}\"", codecs);
  }
  if (variant.width() != 0) {
    text += fmt::format(",RESOLUTION={}x{}", variant.width(), variant.height());
  }
  return text;
}

}  // namespace

std::string master_playlist(const feed::match& match, const std::vector<std::string>& session_urls,
                            std::string_view language, const std::function<bool(track_id)>& withdrawn,
                            segment_number first_wanted) {
  ladder tracks = ladder_of(match);
  std::erase_if(tracks.variants, [&](const rendition& each) { return withdrawn && withdrawn(each.id); });
  put_default_first(tracks.commentaries, language);
  const millis period_ms = std::max<millis>(usual_segment_ms(match), 1000);
  std::string text = "#EXTM3U\n#EXT-X-VERSION:6\n";
  std::string query;
  // Left to itself a player starts three target durations behind, which is more than it needs.
  if (match.info.ended_ms() == 0 && target_duration_s(match) > (period_ms + 500) / 1000) {
    if (!is_low_latency(match)) {
      text += fmt::format("#EXT-X-START:TIME-OFFSET=-{}\n", (3 * period_ms + 500) / 1000);
    }
    const segment_number start = match.next() - std::min<segment_number>(match.next(), 3);
    if (const segment_number from = std::min(first_wanted, start); from != 0) {
      query = fmt::format("?from={}", from);
    }
  }
  const std::string captions = append_captions(text, match.newest_seal().caption_channels());
  for (std::size_t route = 0; route < session_urls.size(); ++route) {
    const std::string group = fmt::format("audio-{}", route + 1);
    const playlist_urls urls{session_urls[route], query};
    append_commentaries(text, tracks, urls, group);
    for (const auto& [id, track] : tracks.variants) {
      text +=
          fmt::format("#EXT-X-STREAM-INF:{}{}{}\n{}\n", attributes_of(track, tracks, period_ms), captions,
                      tracks.commentaries.empty() ? "" : fmt::format(",AUDIO=\"{}\"", group), urls.of(id));
    }
  }
  return text;
}

}  // namespace touchline::manifest
