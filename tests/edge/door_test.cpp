#include "edge/load/door.h"

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

struct edge_door : ::testing::Test {
  /// Callers who give up before their kernel tries again. Gives how many were accepted in a second.
  double accepted_a_second(int callers_a_second, millis seconds) {
    const std::uint64_t before = machine.connections_accepted();
    for (millis step = 0; step < seconds * 50; ++step) {
      for (int caller = 0; caller < callers_a_second / 50; ++caller) {
        machine.enqueue(input::new_connection, [] {}, [] { return false; });
      }
      net.world.run_for(20);
    }
    return static_cast<double>(machine.connections_accepted() - before) / static_cast<double>(seconds);
  }

  simulated_network net{{.sites = 3, .machines = 1}};
  simulated_edge& machine = net.edges[0];
  edge::door::conditions now{.viewers = 1000};
  edge::door door{machine.host, machine, [this] { return now; }};
};

TEST_F(edge_door, is_wide_open_to_any_burst_while_the_network_is_well) {
  EXPECT_NEAR(accepted_a_second(5000, 2), 5000, 50);
}

TEST_F(edge_door, holds_any_crowd_to_the_budget_while_the_network_is_short_and_then_opens) {
  now.panicking = true;
  for (const int callers : {5000, 500, 20'000}) {
    accepted_a_second(callers, 2);
    EXPECT_NEAR(accepted_a_second(callers, 4), 200, 30) << callers;
  }
  now.panicking = false;
  EXPECT_NEAR(accepted_a_second(5000, 10), 200, 30) << "the storm has outlasted the panic";
  accepted_a_second(50, 6);
  EXPECT_NEAR(accepted_a_second(5000, 1), 5000, 50);
}

TEST_F(edge_door, takes_its_part_of_what_an_empty_machine_lets_in) {
  now = {.panicking = true, .doors = 2};
  accepted_a_second(500, 2);
  EXPECT_NEAR(accepted_a_second(500, 20), 10, 3);
}

TEST_F(edge_door, opens_in_the_end_to_a_crowd_that_does_the_network_no_harm) {
  now.panicking = true;
  accepted_a_second(1000, 2);
  now.panicking = false;
  accepted_a_second(1000, 31);
  EXPECT_NEAR(accepted_a_second(1000, 2), 1000, 10);
}

TEST_F(edge_door, ignores_only_the_few_that_it_counts_by_while_callers_are_within_the_budget) {
  now.panicking = true;
  EXPECT_NEAR(accepted_a_second(50, 20), 47, 3);
}

}  // namespace
}  // namespace touchline::testing
