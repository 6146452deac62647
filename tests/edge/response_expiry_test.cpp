#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

TEST(response_expiry, is_within_4_s_of_a_change_or_of_the_last_lease_and_is_put_off_otherwise) {
  simulated_network net({.machines = 1});
  net.start_match(1);
  net.join(1, 1, 0);
  net.run_s(5);
  simulated_network::viewer& who = net.viewers.front();
  simulated_edge& machine = net.edges[0];
  simulated_connection by_hand;
  by_hand.get(net.world, machine, who.token, who.next - 1, "wait=1000");
  net.run_s(10);
  const std::function<millis()> expires_ms = by_hand.last.value().expires_ms;
  ASSERT_TRUE(expires_ms);
  EXPECT_NEAR(expires_ms() - machine.host.now_ms(), 3900, 1);

  const millis renewed_ms = machine.host.now_ms() - 1000;
  machine.sessions.leases_end_ms = renewed_ms + sessions::lease_ms;
  EXPECT_NEAR(expires_ms(), renewed_ms + 3900, 1);

  who.session.first_choice = nth(399);
  machine.sessions.set(who.session.session, nth(399));
  machine.sessions.leases_end_ms.reset();
  net.run_s(6);
  EXPECT_NEAR(expires_ms(), renewed_ms + 3900, 1);
}

}  // namespace
}  // namespace touchline::testing
