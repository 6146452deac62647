#include "overlay/match/best_matching.h"

#include <optional>
#include <queue>

namespace touchline::overlay {
namespace {

using column_holders = std::map<std::size_t, std::size_t>;

/// A row takes a column, having been put out of another, unless it is the new row.
struct path_step {
  std::int64_t gain;  // of the path so far, if the column were free
  std::size_t row;
  std::optional<std::size_t> vacated;
};

/// Keeps a best matching the best, by the alternating path from the new row that gains most.
void add_row(const std::vector<matching_row>& rows, std::size_t new_row, column_holders& holders) {
  std::map<std::size_t, path_step> steps;
  std::queue<std::size_t> contested;
  std::int64_t best_gain = 0;
  std::optional<std::size_t> last;
  const auto net_gain = [&](std::size_t column) {
    const auto holder = holders.find(column);
    return steps.at(column).gain - (holder == holders.end() ? 0 : rows[holder->second].at(column));
  };
  const auto extend = [&](const path_step& from) {
    for (const auto& [column, weight] : rows[from.row]) {
      // Moving the rows that are already placed never gains, so a path cannot end better than this.
      const std::int64_t gain = from.gain + weight;
      if (gain <= best_gain || (steps.contains(column) && gain <= steps.at(column).gain)) {
        continue;
      }
      steps.insert_or_assign(column, path_step{gain, from.row, from.vacated});
      if (net_gain(column) > best_gain) {
        best_gain = net_gain(column);
        last = column;
      }
      if (holders.contains(column)) {
        contested.push(column);
      }
    }
  };
  extend({0, new_row, std::nullopt});
  for (; !contested.empty(); contested.pop()) {
    const std::size_t column = contested.front();
    extend({net_gain(column), holders.at(column), column});
  }
  for (; last; last = steps.at(*last).vacated) {
    holders[*last] = steps.at(*last).row;
  }
}

}  // namespace

std::map<std::size_t, std::size_t> best_matching(const std::vector<matching_row>& rows) {
  column_holders holders;
  for (std::size_t row = 0; row < rows.size(); ++row) {
    add_row(rows, row, holders);
  }
  return holders;
}

}  // namespace touchline::overlay
