#include "manifest/presentation.h"

#include <absl/strings/ascii.h>
#include <fmt/format.h>

#include <algorithm>
#include <array>

#include "manifest/targets.h"
#include "manifest/track_source.h"
#include "media/fmp4.h"
#include "media/track_details.h"
#include "model/key_schedule.h"
#include "model/tracks.h"
#include "pixels/base_track.h"

namespace touchline::manifest {
namespace {

/// Both emsg boxes, with the largest stats layer.
constexpr std::size_t metadata_bytes = std::size_t{3} << 10;
/// A manifest must have a figure even before there is a segment to measure.
constexpr std::uint64_t unmeasured_bits_per_s = 1'000'000;

std::uint64_t bit_of(std::size_t index) {
  return index < 64 ? std::uint64_t{1} << index : 0;
}

bool is_offered(const model::seal& sealed, track_id id, const viewer_wishes& viewer) {
  return viewer.only ? (viewer.only->tracks & bit_of(id)) != 0 : !sealed.tracks(id).absent();
}

model::track sole_track_of(const feed::match& match, const model::seal& sealed) {
  model::track track = sealed.sole_track();
  const bool had_another_init =
      !track.codecs().empty() && sealed.init_hash() != match.newest_seal().init_hash();
  const shared_bytes served =
      had_another_init ? nullptr : served_init(match.info.choices(), match.newest_init);
  if (const auto init = served ? media::read_init(*served) : std::nullopt) {
    track = media::track_details(*served);
    track.MergeFrom(sealed.sole_track());
    track.set_kind(init->kind);
    track.set_codecs(init->codecs);
    track.set_width(init->width);
    track.set_height(init->height);
  }
  track.set_peak_bits_per_s(sealed.peak_bits_per_s());
  return track;
}

rendition with_overlay(const feed::match& match, track_id id, const model::track& track) {
  const bit_rates own = rates_of(track);
  const std::uint64_t overlay =
      model::bits_per_s(metadata_bytes, usual_segment_ms(match)) +
      (match.info.choices().pixels() && track.without_bands().empty()
           ? pixels::band_bits_per_s(track.width(), match.newest_seal().duration_ms())
           : 0);
  return {id, track,
          own.peak == 0 ? bit_rates{unmeasured_bits_per_s, unmeasured_bits_per_s}
                        : bit_rates{own.peak + overlay, own.mean + overlay}};
}

bool has_own_sound(const model::track& track) {
  return model::is_audio(track) || track.codecs().find(',') != std::string::npos;
}

std::vector<commentary> commentaries_in(const model::seal& sealed, const viewer_wishes& viewer) {
  std::vector<commentary> found;
  for (track_id id = 0; model::has_track(sealed, id); ++id) {
    if (model::is_separate_audio(sealed, id) && is_offered(sealed, id, viewer)) {
      found.push_back({id, sealed.tracks(id)});
    }
  }
  // Once any sound is listed, players ignore sound that is not.
  const auto replaces_own_sound = [&sealed](const commentary& each) {
    const std::string& language = sealed.tracks(0).language();
    return each.track.role() == model::main_role && !model::is_for_accessibility(each.track) &&
           (language.empty() || language == each.track.language());
  };
  if (!found.empty() && has_own_sound(sealed.tracks(0)) && std::ranges::none_of(found, replaces_own_sound)) {
    found.emplace(found.begin())->track.set_language(sealed.tracks(0).language());
  }
  return found;
}

/// 2 for the same tag, 1 for the same language in another region or script, and otherwise 0.
int likeness(std::string_view a, std::string_view b) {
  const auto same = [](std::string_view x, std::string_view y) {
    return !x.empty() && std::ranges::equal(x, y, {}, absl::ascii_tolower, absl::ascii_tolower);
  };
  const auto primary = [](std::string_view tag) { return tag.substr(0, tag.find_first_of("-_")); };
  return static_cast<int>(same(a, b)) + static_cast<int>(same(primary(a), primary(b)));
}

/// Shaka plays the first that is listed, whichever is marked as the default. hls.js takes the first of a
/// language that it is told to change to.
void sort_by_fitness(std::vector<commentary>& commentaries, std::string_view language) {
  std::ranges::stable_sort(commentaries, {}, [language](const commentary& each) {
    return std::tuple(model::is_for_accessibility(each.track), -likeness(each.track.language(), language),
                      !each.track.preferred(), each.track.role());
  });
}

/// In any codec.
bool has_equivalent(const sound_set& set, const commentary& wanted) {
  return std::ranges::any_of(set.commentaries, [&wanted](const commentary& each) {
    return each.track.language() == wanted.track.language() && each.track.role() == wanted.track.role();
  });
}

sound_set set_of(const std::vector<commentary>& commentaries, const std::string& family) {
  sound_set set;
  for (const commentary& each : commentaries) {
    if (!each.id || model::codec_family(each.track) == family) {
      const auto [peak, mean] = rates_of(set.commentaries.emplace_back(each).track);
      set.rates = {std::max(set.rates.peak, peak), std::max(set.rates.mean, mean)};
    }
  }
  set.commentaries.front().is_default = has_equivalent(set, commentaries.front());
  return set;
}

std::vector<sound_set> sounds_of(const model::seal& sealed, const viewer_wishes& viewer) {
  std::vector<commentary> commentaries = commentaries_in(sealed, viewer);
  sort_by_fitness(commentaries, viewer.language);
  std::vector<std::string> families;
  for (const commentary& each : commentaries) {
    if (std::string family = model::codec_family(each.track);
        each.id && std::ranges::count(families, family) == 0) {
      families.insert(family == "aac" ? families.begin() : families.end(), family);
    }
  }
  std::vector<sound_set> sets;
  for (const std::string& family : families) {
    sound_set set = set_of(commentaries, family);
    // A player that prefers this codec would give up the viewer's commentary for it.
    const auto is_new = [&sets](const commentary& each) {
      return sets.empty() || !has_equivalent(sets.front(), each);
    };
    if (set.commentaries.front().is_default || std::ranges::any_of(set.commentaries, is_new)) {
      sets.push_back(std::move(set));
    }
  }
  return sets;
}

std::vector<subtitle_choice> subtitles_of(const model::seal& sealed, const viewer_wishes& viewer) {
  std::vector<subtitle_choice> found;
  for (std::size_t index = 0; const model::subtitles& each : sealed.subtitles()) {
    if (viewer.only ? (viewer.only->subtitles & bit_of(index)) != 0 : !each.track().absent()) {
      found.push_back({index, each.track()});
    }
    ++index;
  }
  const auto unfitness = [&viewer](const subtitle_choice& each) {
    return std::tuple(each.track.role() == model::forced_role,
                      -likeness(each.track.language(), viewer.language), !each.track.preferred(),
                      each.track.role());
  };
  std::ranges::stable_sort(found, {}, unfitness);
  if (!found.empty()) {
    const model::track& best = found.front().track;
    found.front().is_default = best.role() != model::forced_role &&
                               (best.preferred() || likeness(best.language(), viewer.language) > 0);
  }
  return found;
}

}  // namespace

presentation present(const feed::match& match, const viewer_wishes& viewer) {
  const model::seal& newest = viewer.as_of != nullptr ? *viewer.as_of : match.newest_seal();
  presentation offered{.sounds = sounds_of(newest, viewer),
                       .subtitles = subtitles_of(newest, viewer),
                       .caption_channels = newest.caption_channels()};
  if (newest.tracks().empty()) {
    offered.renditions.push_back(with_overlay(match, 0, sole_track_of(match, newest)));
  }
  for (track_id id = 0; std::cmp_less(id, newest.tracks_size()); ++id) {
    const model::track& track = newest.tracks(id);
    if ((id == 0 || model::is_video(track)) && is_offered(newest, id, viewer) &&
        !(viewer.withdrawn && viewer.withdrawn(id))) {
      offered.renditions.push_back(with_overlay(match, id, track));
    }
  }
  if (match.newest_seal().has_keys() && !model::makes_own_keys(match.info.choices())) {
    offered.drm_key = match.newest_seal().keys().current();
  }
  return offered;
}

bit_rates rates_of(const model::track& track) {
  const std::uint64_t peak = std::max(track.peak_bits_per_s(), track.stated_peak_bits_per_s());
  return {peak, track.stated_mean_bits_per_s() == 0 ? peak : std::min(peak, track.stated_mean_bits_per_s())};
}

track_selection selection_of(const presentation& offered) {
  track_selection all;
  for (const rendition& each : offered.renditions) {
    all.tracks |= bit_of(each.id);
  }
  for (const sound_set& set : offered.sounds) {
    for (const commentary& each : set.commentaries) {
      all.tracks |= each.id ? bit_of(*each.id) : 0;
    }
  }
  for (const subtitle_choice& each : offered.subtitles) {
    all.subtitles |= bit_of(each.index);
  }
  return all;
}

track_selection selection_from(const feed::match& match, const model::seal& first) {
  const model::seal& newest = match.newest_seal();
  track_selection all{.tracks = newest.tracks().empty() ? bit_of(0) : 0};
  for (const model::track_kind kind : {model::video_track, model::audio_track}) {
    // By the number of ends. Sound or a picture for part of the time is still better than none.
    std::array<std::uint64_t, 3> playing{};
    for (track_id id = 0; std::cmp_less(id, newest.tracks_size()); ++id) {
      const auto plays_in = [&](const model::seal& sealed) -> std::size_t {
        return source_of(sealed, id, newest).of == track_source::type::gap ? 0 : 1;
      };
      const bool had_gone =
          newest.tracks(id).absent() && id < first.tracks_size() && first.tracks(id).absent();
      playing.at(plays_in(first) + plays_in(newest)) |=
          newest.tracks(id).kind() == kind && !had_gone ? bit_of(id) : 0;
    }
    all.tracks |= playing[2] != 0 ? playing[2] : playing[1];
  }
  for (int index = 0; index < newest.subtitles_size(); ++index) {
    const bool had_gone = newest.subtitles(index).track().absent() && index < first.subtitles_size() &&
                          first.subtitles(index).track().absent();
    all.subtitles |= had_gone ? 0 : bit_of(index);
  }
  return all;
}

bool depends_on_language(const feed::match& match) {
  return commentaries_in(match.newest_seal(), {.only = track_selection{UINT64_MAX}}).size() > 1 ||
         !match.newest_seal().subtitles().empty();
}

std::string_view language_of(const model::track& track) {
  return track.language().empty() ? std::string_view("und") : track.language();
}

std::string folder_of(track_id id) {
  return id == 0 ? "" : fmt::format("tracks/{}/", id);
}

shared_bytes served_init(const model::catalogue& choices, shared_bytes published) {
  return published && choices.pixels() && !pixels::cause_to_go_without_bands(*published)
             ? share(pixels::composite_init(*published))
             : std::move(published);
}

}  // namespace touchline::manifest
