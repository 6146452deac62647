#include <gtest/gtest-spi.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

constexpr millis never = std::numeric_limits<millis>::max();

struct response_expiry : ::testing::Test {
  response_expiry() {
    net.start_match(1);
    net.join(1, 1, 0);
    net.run_s(5);
  }

  simulated_network::viewer& who() { return net.viewers.front(); }
  std::function<millis()> fetch(const std::string& query = "wait=1000") {
    by_hand.get(net.world, machine, who().token, who().next - 1, query);
    net.world.run_for(100);
    return by_hand.last.value().expires_ms;
  }
  void change_choice() {
    who().session.first_choice = nth(399);
    machine.sessions.set(who().session.session, nth(399));
  }

  simulated_network net{{.machines = 1}};
  simulated_edge& machine = net.edges[0];
  simulated_connection by_hand;
};

TEST_F(response_expiry, is_within_4_s_of_the_last_lease_before_a_change) {
  const auto expires_ms = fetch();
  net.run_s(10);
  const millis renewed_ms = machine.host.now_ms();
  EXPECT_EQ(expires_ms(), never);
  change_choice();
  net.run_s(6);
  EXPECT_NEAR(expires_ms(), renewed_ms + 3900, 1);
}

TEST_F(response_expiry, never_comes_to_a_download_that_keeps_up_with_the_video) {
  const millis asked_ms = machine.host.now_ms();
  machine.sessions.leases_end_ms = asked_ms + 200;
  const auto expires_ms = fetch();
  change_choice();
  EXPECT_NEAR(expires_ms(), asked_ms + segment_period_ms + 50, 50);
}

TEST_F(response_expiry, does_not_follow_from_a_lapsed_lease_or_a_released_slot) {
  const auto expires_ms = fetch();
  machine.sessions.replicas_answer = false;
  EXPECT_EQ(expires_ms(), never);
  ASSERT_NE(machine.core.context().viewers.find(who().session.session), nullptr);
  machine.core.context().viewers.release(*machine.core.context().viewers.find(who().session.session));
  EXPECT_EQ(expires_ms(), never);
}

/// It is spared because some stock players stop for good at a reset.
TEST_F(response_expiry, known_issue_a_stock_players_response_never_goes_out_of_date) {
  const auto expires_ms = fetch("");
  ASSERT_EQ(by_hand.last.value().status, 200);
  change_choice();
  net.run_s(6);
  EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(expires_ms), "");
}

}  // namespace
}  // namespace touchline::testing
