// What several viewer loops learn of their machine's peers, and what the peers learn of them.
#include "edge/health/health_mirror.h"

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

struct loops_health : ::testing::Test {
  struct further_loop {
    further_loop(fake_world& world, node_id id, simulated_edge& of)
        : thread(world[id]), inbox(world, thread), health(thread, inbox, of.view, of.control.health()) {
      health.watch([this] { ++reports; });
    }

    fake_world::node& thread;
    fake_mailbox inbox;
    edge::health_mirror health;
    int reports = 0;
  };

  loops_health() {
    net.start_match(1);
    net.join(1, 30, 100);
    net.run_s(5);
  }
  edge::health_mirror& seen_by_peer() { return net.edges[1].core.context().health; }

  simulated_network net{{.sites = 3, .machines = 1}};
  further_loop second{net.world, 100, net.edges[0]};
  further_loop third{net.world, 101, net.edges[0]};
};

TEST_F(loops_health, every_loop_learns_promptly_that_a_peer_is_silent) {
  EXPECT_FALSE(second.health.is_lost(1));
  EXPECT_TRUE(third.health.probe(1));
  net.edges[1].host.pause();
  net.world.run_for(220);
  EXPECT_TRUE(second.health.is_lost(1));
  EXPECT_TRUE(third.health.is_lost(1));
  EXPECT_FALSE(third.health.probe(1));
  EXPECT_FALSE(third.health.is_lost(2));
}

TEST_F(loops_health, no_peer_looks_silent_because_the_control_loop_froze) {
  net.edges[0].host.pause();
  const auto looks_lost = [this] { return second.health.is_lost(1); };
  EXPECT_GT(net.world.run_until(looks_lost, 3000), 3000);
  net.edges[0].host.resume();
  EXPECT_GT(net.world.run_until(looks_lost, 3000), 3000);
}

TEST_F(loops_health, keepalives_stop_while_one_loop_is_frozen_but_not_while_it_waits_for_a_core) {
  const auto looks_lost = [this] { return seen_by_peer().is_lost(0); };
  third.thread.pause();
  EXPECT_GT(net.world.run_until(looks_lost, 500), 500);
  EXPECT_LE(net.world.run_until(looks_lost, 700), 700);
  const int reports = third.reports;
  net.run_s(20);
  EXPECT_TRUE(looks_lost());

  third.thread.resume();
  EXPECT_LE(net.world.run_until([&] { return !looks_lost(); }, 300), 300);
  EXPECT_LT(third.reports - reports, 50) << "its mailbox grew while it was frozen";
}

TEST_F(loops_health, keepalives_say_that_a_machine_is_overloaded_when_any_loop_is) {
  ASSERT_FALSE(seen_by_peer().of(0)->overloaded);
  third.health.answer_with([] { return edge::loop_health{.overloaded = true}; });
  net.run_s(3);
  EXPECT_TRUE(seen_by_peer().of(0)->overloaded);
}

}  // namespace
}  // namespace touchline::testing
