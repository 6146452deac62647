#include "placement/rendezvous_hash.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <algorithm>
#include <numeric>
#include <vector>

namespace touchline::placement {
namespace {

using order = std::vector<std::uint32_t>;

template <class Rank>
order ranked(std::uint32_t count, Rank rank) {
  order ids(count);
  std::iota(ids.begin(), ids.end(), 0);
  std::ranges::sort(ids, {}, rank);
  return ids;
}

order machines_for(std::uint64_t key, std::uint32_t count) {
  return ranked(count, [key](node_id id) { return machine_rank(key, id, 1500); });
}

order sites_for(std::uint64_t key) {
  return ranked(8, [key](site_id site) { return site_rank(key, site, 10.0 + (5 * site)); });
}

TEST(ranking, matches_the_golden_vectors) {
  EXPECT_EQ(machines_for(0, 8), (order{3, 0, 1, 7, 5, 4, 6, 2}));
  EXPECT_EQ(machines_for(1, 8), (order{3, 6, 4, 7, 5, 1, 2, 0}));
  EXPECT_EQ(machines_for(0xfedcba9876543210, 8), (order{6, 5, 7, 4, 0, 2, 1, 3}));
  EXPECT_EQ(sites_for(0), (order{0, 1, 4, 2, 3, 6, 5, 7}));
  EXPECT_EQ(sites_for(0xfedcba9876543210), (order{0, 1, 2, 5, 4, 6, 3, 7}));
  EXPECT_EQ(fair_share(0, 1500, 37'500), 1);
  EXPECT_EQ(fair_share(30'000, 1500, 37'500), 1225);
}

TEST(ranking, shares_keys_in_proportion_to_weight) {
  std::vector<int> firsts(4);
  for (std::uint64_t key = 0; key < 100'000; ++key) {
    ++firsts[ranked(4, [key](node_id id) { return machine_rank(key, id, id + 1); }).front()];
  }
  for (node_id id = 0; id < 4; ++id) {
    EXPECT_NEAR(firsts[id], 10'000 * (id + 1), 600);
  }
}

TEST(ranking, scatters_one_machines_keys_over_all_the_others) {
  std::vector<int> seconds(10);
  for (std::uint64_t key = 0; key < 90'000; ++key) {
    const order machines = machines_for(key, 10);
    seconds[machines[1]] += machines[0] == 0 ? 1 : 0;
  }
  for (node_id id = 1; id < 10; ++id) {
    EXPECT_NEAR(seconds[id], 1000, 130);
  }
}

RC_GTEST_PROP(ranking, a_new_machine_reorders_no_others, (std::uint64_t key)) {
  const auto count = *rc::gen::inRange<std::uint32_t>(1, 60);
  order grown = machines_for(key, count + 1);
  std::erase(grown, count);
  RC_ASSERT(grown == machines_for(key, count));
}

RC_GTEST_PROP(ranking, no_site_is_passed_over_for_one_twice_as_far,
              (std::uint64_t key, site_id near, site_id far)) {
  const double near_ms = *rc::gen::inRange(0, 200);
  RC_ASSERT(site_rank(key, near, near_ms) < site_rank(key, far, (2 * near_ms) + 1));
}

RC_GTEST_PROP(ranking, fair_shares_always_leave_room_for_one_more, ()) {
  const auto weights =
      *rc::gen::nonEmpty(rc::gen::container<order>(rc::gen::inRange<std::uint32_t>(1, 40'000)));
  const auto viewers = *rc::gen::inRange<std::uint32_t>(0, 1'000'000);
  const std::uint32_t site_weight = std::reduce(weights.begin(), weights.end());
  std::uint64_t shares = 0;
  for (const std::uint32_t weight : weights) {
    shares += fair_share(viewers, weight, site_weight);
  }
  RC_ASSERT(shares > viewers);
  RC_ASSERT(static_cast<double>(shares) <= (1.02 * (viewers + 1)) + static_cast<double>(weights.size()));
}

}  // namespace
}  // namespace touchline::placement
