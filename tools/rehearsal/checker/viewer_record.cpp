#include "rehearsal/checker/viewer_record.h"

#include <fmt/format.h>

#include <algorithm>

namespace touchline::rehearsal {

std::string preference_history::objection(const preference_state& shown, millis at_ms) const {
  constexpr millis promised_ms = 4000;
  bool known = false;
  for (const preference_state& change : confirmed) {
    if (change.version > shown.version && change.confirmed_ms + promised_ms <= at_ms) {
      return fmt::format("version {} had been confirmed {} ms before", change.version,
                         at_ms - change.confirmed_ms);
    }
    if (change.version == shown.version && change.choice != shown.choice) {
      return "that version was confirmed with other choices";
    }
    known = known || change.version == shown.version;
  }
  return known || std::ranges::find(doubtful, shown.choice) != doubtful.end()
             ? ""
             : "the viewer made no such change";
}

}  // namespace touchline::rehearsal
