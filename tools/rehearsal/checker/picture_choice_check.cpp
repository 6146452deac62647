#include "rehearsal/checker/picture_choice_check.h"

#include <fmt/format.h>

#include <algorithm>

#include "overlay/input/picture_choices.h"
#include "overlay/input/sponsors.h"

namespace touchline::rehearsal {
namespace {

/// Nothing where goals can cut turns short, so that their starts are not known here.
std::optional<bool> is_start_of_turn(const model::package* package, segment_number number) {
  constexpr segment_number opening_segments = 4;
  if (package == nullptr) {
    return false;
  }
  if (std::ranges::any_of(package->entries(), &model::package_entry::goal)) {
    return std::nullopt;
  }
  const segment_number length = std::max<millis>(package->rotate_s() * millis{1000} / segment_period_ms, 1);
  return number % length < std::min(opening_segments, (length + 1) / 2);
}

std::optional<bool> cards_are_due(const descriptor_verdict& shown, const picture_due& due,
                                  const model::catalogue& choices) {
  if (due.chosen.picture != picture_choice::moments) {
    return due.chosen.picture == picture_choice::cards;
  }
  return shown.has_news ? true
                        : is_start_of_turn(overlay::find_package(choices, due.chosen.sponsor), due.number);
}

}  // namespace

std::optional<violation> check_picture_choice(const descriptor_verdict& shown, const picture_due& due,
                                              const model::catalogue& choices, counters& results) {
  const bool cards = !shown.clean;
  const bool as_due = cards_are_due(shown, due, choices).value_or(cards) == cards;
  results.add(cards ? count::with_cards : count::clean_pictures,
              static_cast<std::uint32_t>(due.chosen.picture));
  if (!as_due && !(cards && due.may_fall_back)) {
    return violation{topic::preferences,
                     fmt::format("it has {}, though the viewer chose {} and it has {} news",
                                 cards ? "the cards" : "the clean picture",
                                 overlay::name_of(due.chosen.picture), shown.has_news ? "some" : "no")};
  }
  results.add(count::picture_fallbacks, 0, as_due ? 0 : 1);
  const bool has_sponsor = shown.choice.value().sponsor != no_sponsor;
  if (has_sponsor != (cards && due.chosen.picture != picture_choice::clean)) {
    return violation{topic::impressions, has_sponsor ? "it names a sponsor that the viewer is not to see"
                                                     : "its cards have no sponsor"};
  }
  return std::nullopt;
}

}  // namespace touchline::rehearsal
