#include "sessions/totals/billable_totals.h"

#include <limits>

namespace touchline::sessions {
namespace {

constexpr millis delivery_survey_gap_ms = 5000;

}  // namespace

std::optional<totals> billable_totals::of(const model::match_info& match) {
  std::optional<totals> acknowledged = impressions_.totals_of(match.id());
  if (!acknowledged || !match.choices().bills_deliveries()) {
    return acknowledged;
  }
  const std::shared_ptr<reading> last =
      readings_.try_emplace(match.id(), std::make_shared<reading>()).first->second;
  if (clock_.now_ms() >= last->next_ms) {
    last->next_ms = std::numeric_limits<millis>::max();
    // The totals are from before the survey, so a segment that is acknowledged meanwhile is not in both.
    impressions_.deliveries_of(match.id(), {}, [&clock = clock_, last, acknowledged](const auto& delivered) {
      last->next_ms = clock.now_ms() + delivery_survey_gap_ms;
      if (delivered) {
        last->counted = acknowledged;
        last->counted->by_sponsor =
            sum_of({acknowledged->by_sponsor, delivered->by_sponsor, delivered->redirected});
      }
    });
  }
  return last->counted;
}

}  // namespace touchline::sessions
