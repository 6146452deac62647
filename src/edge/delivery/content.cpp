#include "edge/delivery/content.h"

#include <algorithm>

#include "ads/pod.h"
#include "model/tracks.h"
#include "overlay/input/sponsors.h"
#include "overlay/pictures.h"
#include "pixels/mark.h"

namespace touchline::edge {
namespace {

bool can_carry(const model::advertising& all, const model::seal& sealed, track_id track,
               const ad_window& due) {
  return std::ranges::all_of(due.shown(), [&](creative_id creative) {
    return ads::plays_in(all.creatives(creative), sealed, track);
  });
}

}  // namespace

content content_of(const model::catalogue& choices, const model::seal& sealed, segment_number number,
                   track_id track, const viewing& viewer, packages::last_turn& turn) {
  if (viewer.blacked_out) {
    return {.slate = true};
  }
  if (viewer.ads && can_carry(choices.advertising(), sealed, track, viewer.ads)) {
    return {.ads = viewer.ads};
  }
  if (model::is_separate_audio(sealed, track)) {
    return {.variant = combination{}};
  }
  auto shown = overlay::shown_combination(choices, sealed, number, viewer.chosen, viewer.session,
                                          viewer.country, turn);
  const bool clean = viewer.clean.value_or(
      overlay::shows_clean(sealed, number, track, viewer.chosen, shown ? shown->sponsor : no_sponsor));
  if (shown) {
    shown->mark = pixels::mark_variant(sealed.mark_key(), viewer.session.session, number);
    shown = overlay::in_picture(*shown, clean);
  }
  return {.variant = shown, .clean = clean};
}

}  // namespace touchline::edge
