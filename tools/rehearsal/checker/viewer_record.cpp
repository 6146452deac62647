#include "rehearsal/checker/viewer_record.h"

#include <fmt/format.h>

#include <algorithm>

#include "overlay/input/sponsors.h"

namespace touchline::rehearsal {

std::string preference_history::violation_reason(const preference_state& shown, millis at_ms) const {
  constexpr millis promised_ms = 4000;
  for (const preference_state& change : confirmed) {
    if (change.version > shown.version && change.confirmed_ms + promised_ms <= at_ms) {
      return fmt::format("version {} had been confirmed {} ms before", change.version,
                         at_ms - change.confirmed_ms);
    }
    if (change.version == shown.version && change.choice != shown.choice) {
      return "that version was confirmed with other choices";
    }
  }
  // Another attempt at a change may take effect under a version that the viewer is never told. That version
  // lies next to the confirmed one: an attempt that outranks a later change has undone it.
  const auto* const next = std::ranges::upper_bound(confirmed, shown.version, {}, &preference_state::version);
  const std::optional<combination> next_choice = next == confirmed.end() ? pending : next->choice;
  return shown.choice == next_choice || (next != confirmed.begin() && shown.choice == std::prev(next)->choice)
             ? ""
             : "that is not what the viewer had last chosen";
}

std::optional<preference_state> preference_history::newest_to_show(const model::catalogue& choices,
                                                                   combination overlay, millis by_ms) const {
  const auto shows = [&](combination chosen) {
    const model::package* package = overlay::find_package(choices, chosen.sponsor);
    const bool has_sponsor = package != nullptr ? std::ranges::count(package->entries(), overlay.sponsor,
                                                                     &model::package_entry::sponsor) > 0
                                                : chosen.sponsor == overlay.sponsor;
    return chosen.language == overlay.language && chosen.stats == overlay.stats &&
           (overlay.sponsor == no_sponsor ? chosen.picture != picture_choice::cards
                                          : has_sponsor && chosen.picture != picture_choice::clean);
  };
  // It makes one change at a time, so only the first that was confirmed later can have been under way.
  const auto* later =
      std::ranges::find_if(confirmed, [by_ms](const auto& each) { return each.confirmed_ms > by_ms; });
  const auto last = std::find_if(std::reverse_iterator(later), confirmed.rend(),
                                 [&](const auto& each) { return shows(each.choice); });
  const auto earlier = last == confirmed.rend() ? std::nullopt : std::optional(*last);
  if (earlier && violation_reason(*earlier, by_ms).empty()) {
    return earlier;
  }
  if (later != confirmed.end() ? shows(later->choice) : pending && shows(*pending)) {
    return later != confirmed.end() ? *later : preference_state{confirmed.back().version + 1, *pending};
  }
  return earlier;
}

}  // namespace touchline::rehearsal
