#include "manifest/subtitles.h"

#include <algorithm>
#include <utility>

#include "manifest/periods.h"
#include "model/timeline.h"

namespace touchline::manifest {
namespace {

const model::subtitles& track_in(const model::seal& sealed, std::size_t track) {
  return std::cmp_less(track, sealed.subtitles_size()) ? sealed.subtitles(static_cast<int>(track))
                                                       : model::subtitles::default_instance();
}

}  // namespace

std::uint64_t seal_completing_subtitles(const feed::match& match, std::uint64_t number) {
  return number +
         (std::ranges::any_of(match.newest_seal().subtitles(), &model::subtitles::provisional) ? 1 : 0);
}

std::vector<model::cue> cues_of(const feed::match& match, const model::seal& sealed, std::size_t track) {
  std::vector<model::cue> cues;
  const auto add_from = [&](const model::seal& one) {
    for (const model::cue& cue : track_in(one, track).cues()) {
      const auto is_same = [&cue](const model::cue& each) {
        return each.start_ms() == cue.start_ms() && each.text() == cue.text() &&
               each.settings() == cue.settings();
      };
      if (cue.start_ms() < media_end_ms(sealed) && cue.end_ms() > media_start_ms(sealed) &&
          std::ranges::none_of(cues, is_same)) {
        cues.push_back(cue);
      }
    }
  };
  add_from(sealed);
  if (const auto next = match.find(sealed.number() + 1);
      next && model::discontinuities(next->sealed) == model::discontinuities(sealed)) {
    add_from(next->sealed);
  }
  std::ranges::stable_sort(cues, {}, &model::cue::start_ms);
  return cues;
}

}  // namespace touchline::manifest
