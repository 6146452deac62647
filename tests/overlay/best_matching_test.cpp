#include "overlay/match/best_matching.h"

#include <gtest/gtest.h>

#include <algorithm>
#include <numeric>
#include <random>
#include <set>

namespace touchline::overlay {
namespace {

std::int64_t heaviest_by_trying_all(const std::vector<matching_row>& rows) {
  std::vector<std::size_t> columns(rows.size());
  std::iota(columns.begin(), columns.end(), 0);
  std::int64_t heaviest = 0;
  for (bool more = true; more; more = std::ranges::next_permutation(columns).found) {
    std::int64_t total = 0;
    for (std::size_t row = 0; row < rows.size(); ++row) {
      total += rows[row].contains(columns[row]) ? rows[row].at(columns[row]) : 0;
    }
    heaviest = std::max(heaviest, total);
  }
  return heaviest;
}

TEST(best_matching, is_as_heavy_as_any) {
  for (unsigned seed = 0; seed < 500; ++seed) {
    std::mt19937 random(seed);
    std::vector<matching_row> rows(6);
    for (auto edges = random() % 40; edges > 0; --edges) {
      matching_row& row = rows[random() % rows.size()];
      const std::size_t column = random() % rows.size();
      row[column] = static_cast<std::int64_t>(1 + random() % (seed % 20 + 1));
    }
    std::int64_t total = 0;
    std::set<std::size_t> placed;
    for (const auto& [column, row] : best_matching(rows)) {
      total += rows[row].at(column);
      EXPECT_TRUE(placed.insert(row).second) << seed;
    }
    EXPECT_EQ(total, heaviest_by_trying_all(rows)) << seed;
  }
}

}  // namespace
}  // namespace touchline::overlay
