#include "congestion/download_times.h"

#include <gtest/gtest.h>

#include <array>

namespace touchline::congestion {
namespace {

struct download_times_test : ::testing::Test {
  /// One for each of the first connections.
  download_stats burst(const std::vector<millis>& took_ms, std::size_t bytes = 500'000) {
    now_ms += 2000;
    offset += bytes;
    for (std::size_t index = 0; index < took_ms.size(); ++index) {
      times.ended({&connections.at(index), offset, bytes, took_ms[index]}, now_ms);
    }
    return times.stats({}, now_ms);
  }

  download_times times;
  std::array<int, 4> connections{};
  millis now_ms = 0;
  std::uint64_t offset = 0;
};

TEST_F(download_times_test, lines_that_were_always_slow_have_not_slowed) {
  burst({1500, 1400, 1600, 1500});
  EXPECT_FALSE(burst({1600, 1500, 1500, 1700}).slowed);
}

TEST_F(download_times_test, some_lines_that_slow_among_slow_ones_are_not_a_shared_link) {
  burst({900, 900, 900, 900});
  EXPECT_FALSE(burst({900, 900, 900, 1800}).slowed);
  EXPECT_FALSE(burst({900, 1800, 900, 1800}).slowed);
}

TEST_F(download_times_test, the_one_fast_line_that_slows_is_not_a_shared_link) {
  burst({200, 1000, 1000});
  EXPECT_FALSE(burst({1000, 1000, 1000}).slowed);
}

TEST_F(download_times_test, a_smaller_segment_that_takes_as_many_round_trips_has_not_slowed) {
  burst({900, 900, 900, 900}, 750'000);
  EXPECT_FALSE(burst({900, 900, 900, 900}, 400'000).slowed);
}

TEST_F(download_times_test, a_shared_link_slows_even_the_fastest_until_that_is_forgotten) {
  burst({200, 300, 400, 500});
  const download_stats seen = burst({1200, 1300, 1400, 1500});
  EXPECT_TRUE(seen.slowed);
  EXPECT_EQ(seen.fastest_quarter_ms, 1300);
  EXPECT_EQ(times.stats({}, now_ms + 10'000).fastest_quarter_ms, 0);
}

TEST_F(download_times_test, one_connection_counts_once_however_often_it_asks) {
  burst({100, 100, 100, 100});
  for (int again = 0; again < 100; ++again) {
    times.ended({connections.data(), ++offset, 500'000, 3000}, now_ms);
  }
  EXPECT_EQ(times.stats({}, now_ms).fastest_quarter_ms, 100);
}

TEST_F(download_times_test, neither_sound_nor_an_earlier_client_sets_a_connections_best) {
  burst({100, 100, 100, 100});
  offset = 0;
  EXPECT_FALSE(burst({1500, 1500, 1500, 1500}).slowed);
  EXPECT_EQ(burst({1, 1, 1, 1}, 30'000).fastest_quarter_ms, 1500);
  EXPECT_FALSE(burst({1500, 1500, 1500, 1500}).slowed);
}

}  // namespace
}  // namespace touchline::congestion
