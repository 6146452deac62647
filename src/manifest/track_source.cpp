#include "manifest/track_source.h"

#include <algorithm>
#include <array>
#include <optional>

#include "media/silence.h"
#include "model/tracks.h"

namespace touchline::manifest {
namespace {

bool can_be_silent(const model::seal& sealed, const model::track& track) {
  constexpr auto sample_rates =
      std::to_array({16'000U, 22'050U, 24'000U, 32'000U, 44'100U, 48'000U, 96'000U});
  return track.codecs() == "mp4a.40.2" && !media::silent_frame(track.channels()).empty() &&
         std::ranges::count(sample_rates, track.media().timescale()) > 0 &&
         !track.media().init_hash().empty() && sealed.key_tags().empty() && !model::is_gap(sealed, 0);
}

/// The next lower rendition, or else the next higher. For sound, one in the same language, or else the first.
std::optional<track_id> stand_in_for(const model::track& wanted, const model::seal& sealed,
                                     const model::seal& latest) {
  if (sealed.tracks().empty()) {
    const model::track& sole = sealed.sole_track().codecs().empty() ? latest.tracks(0) : sealed.sole_track();
    return model::is_video(wanted) && model::same_format(wanted, sole) ? std::optional<track_id>(0)
                                                                       : std::nullopt;
  }
  const auto unfitness = [&](track_id id) {
    const model::track& each = sealed.tracks(id);
    const std::int64_t taller = std::int64_t{each.height()} - wanted.height();
    return std::tuple(!model::are_like(wanted, each), each.substituted(),
                      each.language() != wanted.language(), taller > 0, std::abs(taller));
  };
  std::optional<track_id> best;
  for (track_id id = model::is_video(wanted) ? 0 : 1; model::has_track(sealed, id); ++id) {
    if (!model::is_gap(sealed, id) && model::is_better_than_nothing(wanted, sealed.tracks(id)) &&
        (!best || unfitness(id) < unfitness(*best))) {
      best = id;
    }
  }
  return best;
}

}  // namespace

track_source source_of(const model::seal& sealed, track_id wanted, const model::seal& latest) {
  using enum track_source::type;
  if (!model::is_gap(sealed, wanted)) {
    return {media, wanted, model::init_hash(sealed, wanted)};
  }
  const bool came_later = !model::has_track(sealed, wanted);
  const model::seal& knowing = came_later ? latest : sealed;
  if (!model::has_track(knowing, wanted)) {
    return {gap, wanted, sealed.init_hash()};
  }
  const model::track& track = knowing.tracks(wanted);
  if (const auto other = came_later ? stand_in_for(track, sealed, latest) : std::nullopt) {
    return {media, *other, model::init_hash(sealed, *other)};
  }
  return {can_be_silent(sealed, track) ? silence : gap, wanted, model::init_hash(knowing, wanted)};
}

}  // namespace touchline::manifest
