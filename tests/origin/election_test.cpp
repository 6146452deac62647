// The members' timeouts, in a model of etcd 3.4's election that journal/regions.md holds against real
// members.
#include <gtest/gtest-spi.h>
#include <gtest/gtest.h>

#include <random>

#include "cluster/origin_timings.h"

namespace touchline::origin {
namespace {

constexpr int losses = 30'000;
/// Of promise 4's 2.3 s, the rest goes on the repeated write and on the way to the sites.
constexpr millis late_after_ms = 1700;

int late_elections(std::uint32_t rtt_ms) {
  cluster::cluster_map map;
  map.set_origin_rtt_ms(rtt_ms);
  const cluster::origin_timings timings(map);
  std::mt19937 random(rtt_ms);
  const auto draw_ms = [&random](millis timeout_ms) {
    return std::uniform_int_distribution(timeout_ms, 2 * timeout_ms)(random);
  };
  // A follower ignores pre-votes until its own timeout has passed.
  const auto first_heeded_ms = [&](millis own_ms, millis others_ms) {
    const millis every_ms = draw_ms(own_ms);
    return (others_ms - (timings.rtt_ms / 2) + every_ms - 1) / every_ms * every_ms;
  };
  int late = 0;
  for (std::size_t lost = 0; lost < losses; ++lost) {
    const millis one_ms = timings.election_ms_in(lost + 1);
    const millis other_ms = timings.election_ms_in(lost + 2);
    millis one_asks_ms = first_heeded_ms(one_ms, other_ms);
    millis other_asks_ms = first_heeded_ms(other_ms, one_ms);
    while (std::abs(one_asks_ms - other_asks_ms) < timings.rtt_ms / 2) {  // each votes for itself
      one_asks_ms += timings.rtt_ms + draw_ms(one_ms);
      other_asks_ms += timings.rtt_ms + draw_ms(other_ms);
    }
    late += std::min(one_asks_ms, other_asks_ms) + (2 * timings.rtt_ms) > late_after_ms ? 1 : 0;
  }
  return late;
}

TEST(Elections, SeldomMakeVideoLate) {
  EXPECT_LT(late_elections(80), losses / 50);
  EXPECT_LT(late_elections(150), losses / 16);
}

// KNOWN ISSUE: votes can split again and again, and etcd has no way to name a lost leader's successor.
TEST(Elections, NeverMakeVideoLate) {
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_elections(80), 0), "");
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(late_elections(150), 0), "");
}

}  // namespace
}  // namespace touchline::origin
