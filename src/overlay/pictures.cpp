#include "overlay/pictures.h"

#include <algorithm>

#include "model/further_bases.h"
#include "overlay/state.pb.h"
#include "packages/rotation.h"

namespace touchline::overlay {
namespace {

/// The cards come up for this long at the start of each turn in a package, or for half of a short turn.
constexpr millis turn_opening_ms = 8000;

bool opens_turn(const model::seal& sealed, segment_number number, std::uint16_t package) {
  const auto rotation = std::ranges::find(sealed.rotations(), package, &model::rotation::package);
  if (rotation == sealed.rotations().end()) {
    return false;
  }
  const auto& stages = rotation->stages();
  const auto later = std::ranges::upper_bound(stages, number, {}, &model::rotation_stage::first_segment);
  if (later == stages.begin()) {
    return false;
  }
  const model::rotation_stage& stage = *(later - 1);
  const segment_number into_turn = number - packages::first_of_turn(stage, number);
  return millis{into_turn} * stage.segment_ms() < turn_opening_ms && 2 * into_turn < stage.turn_segments();
}

}  // namespace

bool has_news(const match_state& figures) {
  return !figures.banners().empty() || !figures.var().empty() || !figures.lower_thirds().empty();
}

bool shows_clean(const model::seal& sealed, segment_number number, track_id track, combination chosen,
                 std::uint16_t sponsor) {
  if (chosen.picture == picture_choice::cards || !sealed.mark_key().empty() ||
      model::find_base(sealed, track, model::clean_base) == nullptr) {
    return false;
  }
  const bool is_moment =
      sealed.moment() || (sponsor != no_sponsor && opens_turn(sealed, number, chosen.sponsor));
  return chosen.picture == picture_choice::clean || !is_moment;
}

combination in_picture(combination shown, bool clean) {
  if (clean || shown.picture == picture_choice::clean) {
    shown.sponsor = no_sponsor;
  }
  shown.mark = clean ? 0 : shown.mark;
  shown.picture = clean ? picture_choice::clean : picture_choice::cards;
  return shown;
}

}  // namespace touchline::overlay
