// The real player, session client and delivery core behind one queue, where slowness can feed on itself.
#include <gtest/gtest-spi.h>

#include "edge/simulated_crowd.h"
#include "support/simulated_download.h"

namespace touchline::testing {
namespace {

/// With segments this large, each edge sends as much as in scenarios/full-network.toml, to fewer viewers.
constexpr std::size_t segment_bytes = 13'000;
constexpr std::uint32_t fit_in_queue = 900;

/// The seed, and whether the nodes' own messages share the queue.
struct shared_queue : ::testing::TestWithParam<std::tuple<std::uint64_t, bool>> {
  static bool nodes_in_queue() { return std::get<bool>(GetParam()); }
  void carry(double viewers) { crowd.servers.queue.mbit_s = crowd.mbit_s_for(viewers); }

  simulated_crowd crowd{{.sites = 3,
                         .segment_bytes = segment_bytes,
                         .nodes_in_queue = nodes_in_queue(),
                         .seed = std::get<std::uint64_t>(GetParam())}};
};
INSTANTIATE_TEST_SUITE_P(seeds, shared_queue,
                         ::testing::Combine(::testing::Range<std::uint64_t>(1, 3), ::testing::Bool()));

TEST_P(shared_queue, a_clear_network_refuses_nobody_and_every_receipt_is_counted) {
  crowd.join(fit_in_queue, 2000);
  const auto seen = crowd.run_s(10);
  EXPECT_EQ(crowd.admitted, fit_in_queue);
  EXPECT_EQ(seen.joins_failed + seen.plain + seen.hedges + seen.moves, 0) << seen;
  EXPECT_LE(seen.longest_ms, on_time_ms);
  const std::uint64_t confirmed = crowd.receipts_confirmed;
  EXPECT_GE(confirmed, seen.segments - (2 * fit_in_queue));
  const auto later = crowd.run_s(4);
  const std::vector<std::uint64_t> counted = crowd.servers.totals().value().by_sponsor;
  EXPECT_GE(std::reduce(counted.begin(), counted.end()), confirmed);
  EXPECT_LE(std::reduce(counted.begin(), counted.end()), seen.segments + later.segments);
}

TEST_P(shared_queue, of_a_crowd_twice_too_large_half_of_what_fits_is_admitted_and_none_is_late) {
  carry(fit_in_queue);
  crowd.join(2 * fit_in_queue, 60'000);
  const auto seen = crowd.run_s(64);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
  EXPECT_GE(crowd.admitted, fit_in_queue / 2);
  EXPECT_LT(seen.totals_age_ms, 5000);
}

TEST_P(shared_queue, a_squeeze_to_half_the_need_keeps_the_link_busy_with_video_and_everyone_catches_up) {
  carry(2.5 * fit_in_queue);
  crowd.join(fit_in_queue, 8000);
  const auto before = crowd.run_s(14);
  EXPECT_EQ(crowd.admitted, fit_in_queue);
  carry(0.5 * fit_in_queue);
  const auto squeezed = crowd.run_s(20);
  carry(1.5 * fit_in_queue);
  const auto relieved = crowd.run_s(35);
  SCOPED_TRACE(::testing::Message() << before << '\n' << squeezed << '\n' << relieved);
  EXPECT_GE(squeezed.goodput, nodes_in_queue() ? 0.8 : 0.85);
  EXPECT_LE(squeezed.late + relieved.late, fit_in_queue * 40 / 3);
  EXPECT_LE(before.connections + squeezed.connections + relieved.connections, 4 * fit_in_queue);
  EXPECT_EQ(relieved.behind, 0);
  EXPECT_LT(std::max(squeezed.totals_age_ms, relieved.totals_age_ms), 5000);
}

TEST_P(shared_queue, a_clear_link_that_drops_to_120_percent_of_the_need_makes_nobody_late) {
  crowd.join(fit_in_queue, 8000);
  ASSERT_EQ(crowd.run_s(14).late, 0);
  carry(1.2 * fit_in_queue);
  const auto seen = crowd.run_s(16);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
}

/// One who is seated after being late in the first burst has to catch up, and takes the time from another.
TEST(squeeze, of_a_busy_link_falls_from_its_first_burst_on_those_who_came_last) {
  simulated_crowd crowd({.sites = 3, .segment_bytes = segment_bytes});
  crowd.join(fit_in_queue, 8000);
  crowd.run_s(12);
  crowd.servers.queue.mbit_s = crowd.mbit_s_for(1.5 * fit_in_queue);
  ASSERT_EQ(crowd.run_s(6).late, 0);
  crowd.servers.queue.mbit_s = crowd.mbit_s_for(0.5 * fit_in_queue);
  const auto seen = crowd.run_s(8);
  EXPECT_LT(seen.late, fit_in_queue / 6) << "the link went on segments that were already late: " << seen;
}

TEST(short_queue, known_issue_a_clear_link_that_drops_to_120_percent_of_the_need_makes_video_late) {
  simulated_crowd crowd({.sites = 3, .segment_bytes = segment_bytes, .queue_ms = 20});
  crowd.join(fit_in_queue, 8000);
  ASSERT_EQ(crowd.run_s(14).late, 0);
  crowd.servers.queue.mbit_s = crowd.mbit_s_for(1.2 * fit_in_queue);
  const auto seen = crowd.run_s(8);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.late, 0), "");
}

TEST_P(shared_queue, a_site_that_goes_silent_while_the_network_is_at_its_limit_makes_nobody_late) {
  carry(fit_in_queue);
  crowd.join(fit_in_queue, 30'000);
  ASSERT_GT(crowd.run_s(35).joins_failed, 0);
  crowd.servers.silence(0);
  const auto seen = crowd.run_s(15);
  EXPECT_EQ(seen.late + seen.behind, 0) << seen;
  EXPECT_GT(seen.moves, 0);
}

TEST_P(shared_queue, a_crowd_twice_too_large_that_comes_in_one_period_makes_nobody_late) {
  carry(fit_in_queue);
  crowd.join(2 * fit_in_queue, segment_period_ms);
  const auto seen = crowd.run_s(16);
  ASSERT_GE(crowd.admitted, fit_in_queue / 2);
  EXPECT_EQ(seen.late, 0) << seen;
}

TEST(sudden_crowd, one_that_is_twice_too_large_and_comes_in_one_period_is_on_time_on_the_real_feed) {
  simulated_crowd crowd({.sites = 3, .segment_bytes = segment_bytes, .real_feed = true});
  crowd.servers.queue.mbit_s = crowd.mbit_s_for(fit_in_queue);
  crowd.join(2 * fit_in_queue, segment_period_ms);
  const auto seen = crowd.run_s(16);
  ASSERT_GE(crowd.admitted, fit_in_queue / 2);
  EXPECT_EQ(seen.late, 0) << seen;
}

/// About one seed in eight shows it.
TEST(sudden_crowd, known_issue_on_the_real_feed_a_segment_or_two_is_late_now_and_then) {
  std::uint64_t late = 0;
  for (std::uint64_t seed = 8; seed <= 80 && late == 0; ++seed) {
    simulated_crowd crowd({.sites = 3, .segment_bytes = segment_bytes, .seed = seed, .real_feed = true});
    crowd.servers.queue.mbit_s = crowd.mbit_s_for(fit_in_queue);
    crowd.join(2 * fit_in_queue, segment_period_ms);
    late = crowd.run_s(16).late;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

TEST(sudden_crowd, one_that_is_twice_too_large_makes_nobody_late_if_it_takes_15_seconds) {
  simulated_crowd crowd({.sites = 3, .segment_bytes = segment_bytes});
  crowd.servers.queue.mbit_s = crowd.mbit_s_for(fit_in_queue);
  crowd.join(2 * fit_in_queue, 15'000);
  EXPECT_EQ(crowd.run_s(20).late, 0);
  EXPECT_GE(crowd.admitted, fit_in_queue / 2);
}

/// One edge takes the queue that the others' joiners make for other people's, and is sent their crowd.
TEST(sudden_crowd, one_that_takes_two_periods_does_not_all_land_on_the_last_edge_to_notice) {
  for (const bool nodes_in_queue : {false, true}) {
    simulated_crowd crowd({.sites = 3, .segment_bytes = segment_bytes, .nodes_in_queue = nodes_in_queue});
    crowd.servers.queue.mbit_s = crowd.mbit_s_for(fit_in_queue);
    crowd.join(2 * fit_in_queue, 2 * segment_period_ms);
    const auto seen = crowd.run_s(18);
    EXPECT_EQ(seen.late + seen.behind, 0) << seen;
    EXPECT_GE(crowd.admitted, fit_in_queue / 2);
  }
}

/// It depends on when in the period they begin to come.
TEST(sudden_crowd, known_issue_one_that_is_twice_too_large_still_makes_video_late_at_times) {
  std::uint64_t late = 0;
  for (const millis phase_ms : {500, 1000, 1500}) {
    simulated_crowd crowd({.sites = 3, .segment_bytes = segment_bytes});
    crowd.servers.queue.mbit_s = crowd.mbit_s_for(fit_in_queue);
    crowd.servers.world.run_for(phase_ms);
    crowd.join(2 * fit_in_queue, segment_period_ms * 3 / 4);
    late += crowd.run_s(8).late;
    crowd.run_s(8);
    EXPECT_GE(crowd.admitted, fit_in_queue / 2) << phase_ms;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

TEST_P(shared_queue, a_link_with_four_times_the_need_refuses_no_join) {
  carry(4 * fit_in_queue);
  crowd.run_s(8);
  crowd.join(fit_in_queue, 15'000);
  const auto seen = crowd.run_s(16);
  EXPECT_EQ(seen.late + seen.joins_failed, 0) << seen;
}

TEST_P(shared_queue, known_issue_others_downloads_keep_joins_out_of_a_link_with_four_times_the_need) {
  carry(4 * fit_in_queue);
  std::deque<simulated_download> downloads;
  for (int added = 0; added < 8; ++added) {
    downloads.emplace_back(crowd.servers.world, crowd.servers.queue);
  }
  crowd.run_s(8);
  crowd.join(fit_in_queue, 15'000);
  const auto seen = crowd.run_s(16);
  EXPECT_EQ(seen.late, 0) << seen;
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(seen.joins_failed, 0), "");
}

/// Bursts take 1.8 s, and a site stops that far into one.
std::uint64_t late_if_a_site_goes_silent(millis after_ms, std::uint64_t seed) {
  simulated_crowd crowd({.sites = 3, .segment_bytes = segment_bytes, .nodes_in_queue = true, .seed = seed});
  crowd.servers.queue.mbit_s = crowd.mbit_s_for(2.5 * fit_in_queue);
  crowd.join(fit_in_queue, 8000);
  crowd.run_s(14);
  crowd.servers.queue.mbit_s = crowd.mbit_s_for(1.15 * fit_in_queue);
  crowd.run_s(20);
  EXPECT_EQ(crowd.run_s(10).late, 0);
  crowd.servers.world.run_for(after_ms);
  crowd.servers.silence(0);
  return crowd.run_s(10).late;
}

TEST(slow_bursts, a_site_that_goes_silent_in_the_middle_of_one_makes_nobody_late) {
  EXPECT_EQ(late_if_a_site_goes_silent(1000, 1), 0);
}

TEST(slow_bursts, one_who_reaches_a_fallback_just_in_time_does_not_wait_for_what_is_spare) {
  fake_world world(1);
  fake_feed feed(world[0]);
  feed.publish(1);
  const millis base_ms = world[0].now_ms();
  edge::viewer_slot viewer;
  const edge::segment_request request{
      {.viewer = &viewer, .match = &feed.match(1), .wait_ends_ms = base_ms + 10'000, .has_wait = true}};
  EXPECT_TRUE(request.lost(base_ms + promised_ms - 100));
  viewer.place.displaced = true;
  EXPECT_FALSE(request.lost(base_ms + promised_ms - 100));
  EXPECT_TRUE(request.lost(base_ms + promised_ms + 1));
}

/// Near the end of one. Not every seed shows it.
TEST(slow_bursts, known_issue_a_site_that_goes_silent_during_one_makes_video_late) {
  std::uint64_t late = 0;
  for (std::uint64_t seed = 1; seed <= 8 && late == 0; ++seed) {
    late += late_if_a_site_goes_silent(1600, seed);
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late, 0), "");
}

}  // namespace
}  // namespace touchline::testing
