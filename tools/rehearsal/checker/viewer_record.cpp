#include "rehearsal/checker/viewer_record.h"

#include <fmt/format.h>

#include <algorithm>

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

}  // namespace touchline::rehearsal
