#include "edge/load/fit.h"

#include <gmock/gmock.h>

#include "edge/load/limits.h"

namespace touchline::edge {
namespace {

/// One viewer of 10 bytes for each letter, by seniority: an app that can use the CDN, one that can be moved,
/// or a stock player.
std::vector<level> levels_of(std::string_view kinds, double link_bytes, double loop_ms) {
  std::vector<claim> claims;
  for (const char kind : kinds) {
    claims.push_back({.rank = {.tie = static_cast<std::uint32_t>(claims.size())},
                      .each = {.link_bytes = 10, .loop_ms = 1},
                      .can_use_cdn = kind == 'c',
                      .movable = kind != 's'});
  }
  amounts budget = no_budget;
  budget.link_bytes = link_bytes;
  budget.loop_ms = loop_ms;
  const fit found = who_fits(claims, budget, link_bytes);
  std::vector<level> levels(claims.size());
  std::ranges::transform(claims, levels.begin(), [&](const claim& each) { return found.level_of(each); });
  return levels;
}

TEST(who_fits, the_last_to_have_come_give_way_by_the_best_means_that_each_has) {
  using enum level;
  using ::testing::ElementsAre;
  EXPECT_THAT(levels_of("smms", 25, 9), ElementsAre(own, own, move, spare));
  EXPECT_THAT(levels_of("cccc", 25, 9), ElementsAre(own, own, cdn, cdn));
  EXPECT_THAT(levels_of("ccms", 35, 9), ElementsAre(own, cdn, own, own));
  EXPECT_THAT(levels_of("cccs", 99, 2), ElementsAre(own, own, move, spare));
}

TEST(limits, those_of_several_loops_lose_nothing_to_rounding) {
  const audience one{.viewers = 1, .here = 1, .bytes = 1e6, .dearest_bytes = 1e6};
  audience all = one;
  for (int loop = 1; loop < 10; ++loop) {
    all += one;
  }
  EXPECT_EQ(limits_for(all, {.link_mbit_s = 70}).joins, 16);  // 92% of 17.5 MB
}

TEST(limits, compositing_stops_joins_and_moves_nobody) {
  const limits most = limits_for({.viewers = 2000, .timed = 2000}, {.compositing_ms = 1});
  EXPECT_EQ(most.joins, 2000);
  EXPECT_EQ(most.short_of, shortage::compositing);
  EXPECT_EQ(most.firm, no_limit);
}

}  // namespace
}  // namespace touchline::edge
