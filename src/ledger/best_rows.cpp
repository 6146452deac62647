#include "ledger/best_rows.h"

#include <algorithm>
#include <numeric>

namespace touchline::ledger {
namespace {

constexpr millis max_age_ms = 29'000;

std::uint64_t sum(const auto& counts) {
  return std::accumulate(counts.begin(), counts.end(), std::uint64_t{0});
}

}  // namespace

void best_rows::take(const wire::statement& statement, millis now_ms) {
  as_of_ms_ = std::min(now_ms, std::max(as_of_ms_, statement.as_of_ms()));
  for (const auto& [match, row] : statement.matches()) {
    totals& held = rows_[match];
    const millis as_of_ms = std::min(now_ms, row.as_of_ms());
    held.complete_as_of_ms = std::min(now_ms, held.complete_as_of_ms);
    if (std::pair(sum(row.by_sponsor()), as_of_ms) >=
        std::pair(sum(held.by_sponsor), held.complete_as_of_ms)) {
      held.by_sponsor.assign(row.by_sponsor().begin(), row.by_sponsor().end());
      held.complete_as_of_ms = as_of_ms;
    }
  }
}

std::optional<totals> best_rows::totals_of(match_id match, millis now_ms) const {
  const auto found = rows_.find(match);
  totals best = found == rows_.end() ? totals{{}, as_of_ms_} : found->second;
  if (now_ms - best.complete_as_of_ms > max_age_ms) {
    return std::nullopt;
  }
  return best;
}

}  // namespace touchline::ledger
