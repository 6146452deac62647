// A starved host holds packets up however slowly they are sent. Its edges must not take that for a full link.
#include <gtest/gtest-spi.h>

#include "congestion/simulated_link.h"

namespace touchline::testing {
namespace {

/// Three edges of 1,200 viewers each, on a virtual machine that has been losing about a quarter of its time.
class starved_host : public simulated_link {
 public:
  explicit starved_host(std::uint64_t seed) : simulated_link(seed, 1500, edges) {
    body_bytes = 5800;
    while (clients.size() < 3600) {
      client& added = add_client();
      added.round_trip_ms = 2;
      added.needless_repeat_ms = 230;
    }
    welcome(0);
    set_stolen_share(0.23);
    run(3);
  }

  /// Each edge is then stopped for 40% of the time, and round trips take longer by a time that wanders
  /// between those two. The edges are not told.
  void starve(millis after_ms, millis least_ms, millis most_ms) {
    world.at(world.now_ms() + after_ms, [=, this] {
      const millis step_ms = (most_ms - least_ms) / 4;
      const millis delay_ms =
          std::clamp(clients.front().hidden_delay_ms + world.between(-step_ms, step_ms), least_ms, most_ms);
      for (client& each : clients) {
        each.hidden_delay_ms = delay_ms;
      }
      for (node_id edge = 0; edge < edges; ++edge) {
        world.chance(0.4) ? world[edge].pause() : world[edge].resume();
      }
      starve(50, least_ms, most_ms);
    });
  }

 private:
  static constexpr node_id edges = 3;
};

struct host_delay : ::testing::TestWithParam<std::uint64_t> {
  starved_host host{GetParam()};
};
INSTANTIATE_TEST_SUITE_P(seeds, host_delay, ::testing::Values(1, 2, 3));

TEST_P(host_delay, that_begins_between_bursts_leaves_none_unfinished) {
  host.starve(1500, 100, 250);
  EXPECT_EQ(host.run(6).cut_short, 0);
}

TEST_P(host_delay, that_begins_within_a_burst_leaves_none_unfinished) {
  host.starve(2020, 100, 300);
  EXPECT_EQ(host.run(6).cut_short, 0);
}

TEST_P(host_delay, is_allowed_for_without_falling_behind_on_a_link_that_is_80_percent_full) {
  host.link.mbit_s = 105;
  const auto seen = host.run(8);
  EXPECT_EQ(seen.cut_short, 0);
  EXPECT_LT(seen.longest_ms, 1700);
}

TEST(long_host_delay, known_issue_one_beyond_tcps_time_out_is_sometimes_taken_for_loss) {
  std::size_t cut_short = 0;
  for (std::uint64_t seed = 1; seed <= 32 && cut_short == 0; ++seed) {
    starved_host host(seed);
    host.starve(1500, 200, 400);
    cut_short = host.run(6).cut_short;
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(cut_short, 0), "");
}

}  // namespace
}  // namespace touchline::testing
