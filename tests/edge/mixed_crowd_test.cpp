// Promise 4 for a crowd that seeks and pauses, while the bit rate changes, ads play and sites are lost.
#include "edge/mixed_crowd.h"

#include <gtest/gtest-spi.h>

#include "support/seeds.h"

namespace touchline::testing {
namespace {

struct story : mixed_crowd {
  using mixed_crowd::mixed_crowd;

  void fill() {
    add_ad(full_bytes);
    join(3 * fit_each, 16'000);
    crowd.run_s(24);
    ASSERT_GE(crowd.admitted, 2 * fit_each);
  }
  void at_some_time(millis within_ms, std::function<void()> happen) {
    world.at(world.now_ms() + world.between(0, within_ms), std::move(happen));
  }
  /// A third of the viewers look at one goal again, and a tenth pause.
  void stir(millis span_ms) {
    for (millis at_ms = 0; at_ms < span_ms; at_ms += segment_period_ms) {
      at_some_time(span_ms, [this] {
        set_segment_bytes(world.between(0, 1) == 0 ? full_bytes : world.between(10'000, full_bytes));
      });
    }
    at_some_time(span_ms / 2, [this] { begin_break(); });
    at_some_time(span_ms / 2, [this] {
      for (std::size_t viewer = 0; viewer < crowd.admitted; ++viewer) {
        crowd.seek_back(viewer, world.chance(0.33) ? world.between(5, 12) : 0);
      }
    });
    for (std::size_t count = crowd.admitted / 10; count > 0; --count) {
      at_some_time(span_ms,
                   [this] { crowd.pause(world.random() % crowd.admitted, world.between(1000, 20'000)); });
    }
  }
  simulated_crowd::counts lose_two_sites() {
    fill();
    stir(30'000);
    at_some_time(20'000, [this] { servers.silence(0); });
    at_some_time(20'000, [this] { servers.silence(1); });
    return crowd.run_s(40);
  }
  /// Each link admits for three times its rate. The first to come are those who will fit.
  void admit_three_times_too_many(std::uint32_t fitting) {
    set_links(4 * link_mbit_s, 4 * link_mbit_s);
    crowd.run_s(2);
    join(fitting, 4000);
    crowd.run_s(10);
    ASSERT_EQ(crowd.admitted, fitting);
    join(too_many - fitting, 10'000);
    crowd.run_s(14);
    ASSERT_GE(crowd.admitted, too_many * 9 / 10);
    set_links(4 * link_mbit_s, link_mbit_s);
    crowd.run_s(2);
    set_links(link_mbit_s, link_mbit_s);
  }

  /// Five sites keep room for the loss of two.
  static constexpr std::uint32_t too_many = 3 * 3 * fit_each;
};

struct restless_crowd : ::testing::TestWithParam<std::uint64_t>, story {
  restless_crowd() : story(GetParam()) {}
};
INSTANTIATE_TEST_SUITE_P(seeds, restless_crowd, ::testing::ValuesIn(seeds(4)));

TEST_P(restless_crowd, on_full_edges_is_never_late_when_a_site_is_lost) {
  fill();
  stir(30'000);
  at_some_time(20'000, [this] { servers.silence(0); });
  const auto seen = crowd.run_s(40);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
  EXPECT_GT(seen.ads, crowd.admitted);
}

/// The links are then 97% full.
TEST_P(restless_crowd, nor_when_a_second_is) {
  const auto seen = lose_two_sites();
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
}

/// About one seed in sixteen shows it.
TEST(restless_crowd_at_a_loss, known_issue_a_few_are_late_now_and_then_when_a_second_site_is_lost) {
  std::uint64_t late = 0;
  for (std::uint64_t seed = 68; seed <= 300 && late == 0; ++seed) {
    late = story(seed).lose_two_sites().late;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

/// The other links stand idle until the lost sites' viewers have noticed, and never have time to make that
/// up. Most seeds show it.
TEST(restless_crowd_at_a_loss, known_issue_a_few_are_late_when_two_sites_go_silent_together) {
  std::uint64_t late = 0;
  for (std::uint64_t seed = 1; seed <= 12 && late == 0; ++seed) {
    story day(seed);
    day.fill();
    day.servers.silence(0);
    day.servers.silence(1);
    day.at_some_time(10'000, [&day] { day.stir(30'000); });
    late = day.crowd.run_s(20).late;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

TEST_P(restless_crowd, three_times_too_large_keeps_its_longest_watching_viewers_on_time) {
  constexpr std::uint32_t fitting = 4 * fit_each;
  add_ad(full_bytes);
  admit_three_times_too_many(fitting);
  stir(30'000);
  const auto seen = crowd.run_s(40);
  EXPECT_GE(seen.first_late, fitting) << seen;
  EXPECT_GT(seen.late + seen.behind, 0) << seen;
}

/// It has no turn for the last segment that it lacks, and is a newcomer at each edge that it then tries.
/// About one seed in nine shows it.
TEST(restless_crowd_too_large, known_issue_a_stock_player_that_has_nearly_caught_up_can_leave_its_seat) {
  constexpr std::uint32_t fitting = 4 * story::fit_each;
  std::uint64_t first_late = fitting;
  for (std::uint64_t seed = 47; seed <= 80 && first_late >= fitting; ++seed) {
    story day(seed);
    day.add_ad(story::full_bytes);
    day.admit_three_times_too_many(fitting);
    day.stir(30'000);
    first_late = day.crowd.run_s(40).first_late;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_GE(first_late, fitting), "");
}

TEST_P(restless_crowd, three_times_too_large_keeps_them_on_time_through_dear_ads_and_a_lost_site) {
  constexpr std::uint32_t fitting = 2 * fit_each;
  add_ad(full_bytes * 3 / 2);
  admit_three_times_too_many(fitting);
  stir(30'000);
  at_some_time(20'000, [this] { servers.silence(0); });
  const auto seen = crowd.run_s(40);
  EXPECT_GE(seen.first_late, fitting) << seen;
}

}  // namespace
}  // namespace touchline::testing
