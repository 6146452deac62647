#include <gtest/gtest.h>

#include "http/simulated_link.h"

namespace touchline::testing {
namespace {

struct shared_link : ::testing::TestWithParam<std::uint64_t> {
  /// Lets the window settle, as it does while an audience builds.
  simulated_link::figures settled(int clients,
                                  const std::function<void(simulated_link::client&, int)>& vary) {
    for (int index = 0; index < clients; ++index) {
      vary(link.add_client(), index);
    }
    link.run(3);
    return link.run(10);
  }
  simulated_link::figures settled(int clients) {
    return settled(clients, [](simulated_link::client&, int) {});
  }

  simulated_link link{GetParam(), 400};
};
INSTANTIATE_TEST_SUITE_P(seeds, shared_link, ::testing::Values(1, 2, 3));

TEST_P(shared_link, a_link_that_is_80_percent_full_stays_busy_with_a_short_queue_and_no_silence) {
  const auto seen = settled(160);
  EXPECT_LT(seen.longest_ms, 1700);
  EXPECT_LT(seen.queue_ms, 80);
  EXPECT_LT(seen.silence_ms, 300);
  EXPECT_NEAR(seen.link_mbit_s, 400, 30);
}

TEST_P(shared_link, the_same_holds_for_other_sizes_and_speeds) {
  for (const auto& [bytes, mbit_s] : {std::pair(20'000, 50), {100'000, 200}, {2'000'000, 10'000}}) {
    simulated_link other(GetParam(), mbit_s);
    other.body_bytes = bytes;
    while (std::cmp_less(other.clients.size() * bytes, mbit_s * 125 * 1400)) {
      other.add_client();
    }
    other.run(3);
    const auto seen = other.run(5);
    EXPECT_LT(seen.longest_ms, 1550) << bytes;
    EXPECT_LT(seen.queue_ms, 80) << bytes;
    EXPECT_NEAR(seen.link_mbit_s, mbit_s, mbit_s / 10.0) << bytes;
  }
}

TEST_P(shared_link, a_fast_link_is_not_slowed) {
  link.mbit_s = 40'000;
  EXPECT_LT(settled(1000).longest_ms, 130);  // the link alone takes 100
}

TEST_P(shared_link, a_small_audience_never_waits) {
  EXPECT_EQ(settled(4).waiting_ms, 0);
}

TEST_P(shared_link, slow_and_silent_clients_hold_up_nobody) {
  link.mbit_s = 10'000;
  const auto seen = settled(400, [](simulated_link::client& each, int index) {
    each.silent = index % 2 == 0 || index < 20;
    each.mbit_s = index % 4 == 1 ? 4 : 100;
  });
  EXPECT_LT(seen.longest_ms, 1200);  // the slowest need 1,000 by themselves
}

TEST_P(shared_link, clients_that_are_all_slow_are_not_taken_for_a_slow_link) {
  link.mbit_s = 10'000;
  const auto seen = settled(400, [](simulated_link::client& each, int) { each.mbit_s = 3; });
  EXPECT_LT(seen.waiting_ms / 10, 50);
}

TEST_P(shared_link, delay_that_others_cause_does_not_close_the_window) {
  link.mbit_s = 2000;
  const auto seen = settled(200, [](simulated_link::client& each, int) { each.hidden_delay_ms = 80; });
  EXPECT_LT(seen.longest_ms, 480);  // the link alone takes 400
}

TEST_P(shared_link, the_window_follows_a_link_that_slows_and_recovers) {
  link.mbit_s = 4000;
  settled(120);
  link.mbit_s = 400;
  link.run(3);
  EXPECT_LT(link.run(3).queue_ms, 80);
  link.mbit_s = 4000;
  link.run(2);
  EXPECT_LT(link.run(3).longest_ms, 160);
}

TEST_P(shared_link, a_prompt_body_goes_ahead_of_a_burst) {
  settled(160);
  simulated_link::client stock(link);
  link.world.at(link.world.now_ms() + 300, [&] {
    stock.waiting = !link.scheduler.admit(stock, 0, link.body_bytes, true);
    EXPECT_TRUE(stock.waiting);
  });
  link.world.at(link.world.now_ms() + 450, [&] { EXPECT_FALSE(stock.waiting); });
  EXPECT_LT(link.run(1).longest_ms, 1700);
}

TEST_P(shared_link, no_body_waits_longer_than_the_limit_even_if_nothing_is_acknowledged) {
  for (int index = 0; index < 100; ++index) {
    link.add_client().silent = true;
  }
  link.run(1);
  EXPECT_EQ(link.scheduler.waiting_bytes(), 0);
}

}  // namespace
}  // namespace touchline::testing
