// When a fallback tells a viewer that its machine is silent, and when it must not.
#include <gmock/gmock.h>

#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

struct standby : ::testing::Test {
  standby() {
    net.start_match(1);
    net.join(1, 3, 100);
    net.run_s(5);
    own = net.viewers.front().at;
    fallback = net.viewers.front().urls.at(1);
  }

  simulated_connection& watch(const std::string& from, millis wait_ms = 45'000) {
    simulated_connection& connection = connections.emplace_back();
    const http::response_handle reply = connection.open(net.edges[fallback]);
    net.edges[fallback].core.standbys().get({.query = fmt::format("wait={}&from={}", wait_ms, from)}, {},
                                            reply);
    return connection;
  }
  simulated_connection& watch_own(millis wait_ms = 45'000) { return watch(std::to_string(own), wait_ms); }

  /// The viewer's machine stands still for this long, once a period.
  void stall(millis for_ms, int periods) {
    for (; periods > 0; --periods) {
      net.edges[own].host.pause();
      net.world.run_for(for_ms);
      net.edges[own].host.resume();
      net.world.run_for(segment_period_ms - for_ms);
    }
  }

  simulated_network net{{.sites = 3, .machines = 1}};
  node_id own = 0;
  node_id fallback = 0;
  std::deque<simulated_connection> connections;
};

TEST_F(standby, is_held_while_keepalives_come_and_answered_soon_after_they_stop) {
  const simulated_connection& held = watch_own();
  const simulated_connection& brief = watch_own(3000);
  net.run_s(20);
  EXPECT_FALSE(held.last);
  EXPECT_THAT(brief.last.value().headers, Not(HasSubstr("Touchline-Silent")));

  net.edges[own].host.pause();
  net.world.run_for(250);
  EXPECT_THAT(held.last.value().headers, HasSubstr("Touchline-Silent: 1"));
  const simulated_connection& latecomer = watch_own();
  net.world.run_for(20);
  EXPECT_THAT(latecomer.last.value().headers, HasSubstr("Touchline-Silent: 1"));
}

TEST_F(standby, finds_a_machine_whose_default_port_is_named) {
  const simulated_connection& held = watch(fmt::format("{}:80", own));
  const simulated_connection& other_port = watch(fmt::format("{}:443", own));
  net.run_s(2);
  EXPECT_FALSE(held.last);
  EXPECT_TRUE(other_port.last);
}

TEST_F(standby, ends_when_the_session_gains_a_replica_if_its_player_can_learn_of_that) {
  const auto set_state = [this](node_id machine, cluster::node_state state) {
    cluster::cluster_map map = net.edges[fallback].view.map();
    map.set_epoch(map.epoch() + 1);
    map.mutable_nodes(static_cast<int>(machine))->set_state(state);
    net.edges[fallback].view.adopt(map);
    net.run_s(2);
  };
  const node_id third = 3 - own - fallback;
  const simulated_connection& learner = watch(fmt::format("{}&fallbacks=1", own));
  const simulated_connection& released = watch_own();
  set_state(third, cluster::dead);
  EXPECT_FALSE(learner.last);
  set_state(third, cluster::active);
  EXPECT_THAT(learner.last.value().headers,
              HasSubstr("Touchline-Fallbacks: http://0 s0, http://1 s1, http://2 s2\r\n"));
  EXPECT_FALSE(released.last);
}

TEST_F(standby, is_dropped_soon_after_its_connection_closes) {
  const prometheus::Gauge& held = util::gauge("touchline_standbys", "Standby requests that are held here.");
  const double before = held.Value();
  const simulated_connection& kept = watch_own();
  for (int turn = 0; turn < 100; ++turn) {
    ++watch_own().serial;
  }
  net.run_s(2);
  EXPECT_EQ(held.Value() - before, 1);
  EXPECT_FALSE(kept.last);
}

TEST_F(standby, raises_no_alarm_for_a_gap_that_comes_in_every_period) {
  stall(400, 3);
  const simulated_connection& held = watch_own();
  stall(400, 5);
  EXPECT_FALSE(held.last);
  net.edges[own].host.pause();
  net.run_s(1);
  EXPECT_TRUE(held.last);
}

TEST_F(standby, is_no_slower_for_one_earlier_gap) {
  stall(400, 1);
  const simulated_connection& held = watch_own();
  net.edges[own].host.pause();
  net.world.run_for(250);
  EXPECT_TRUE(held.last);
}

TEST_F(standby, says_nothing_of_a_machine_whose_keepalives_were_not_coming) {
  net.edges[own].host.pause();
  net.run_s(5);
  const simulated_connection& held = watch_own();
  const simulated_connection& unknown = watch("elsewhere:1");
  net.run_s(5);
  EXPECT_FALSE(held.last);
  EXPECT_THAT(unknown.last.value().headers, Not(HasSubstr("Touchline-Silent")));
}

TEST_F(standby, a_site_knows_that_it_is_cut_off_only_when_several_others_fall_silent) {
  const edge::health_mirror& health = net.edges[0].core.context().health;
  net.edges[1].host.pause();
  net.world.run_for(300);
  EXPECT_FALSE(health.just_cut_off());
  net.edges[2].host.pause();
  net.world.run_for(300);
  EXPECT_TRUE(health.just_cut_off());
}

TEST_F(standby, sites_whose_last_viewers_have_left_are_not_taken_for_a_cut) {
  for (simulated_network::viewer& who : net.viewers) {
    who.connection.on_response = [&who] { ++who.connection.serial; };
  }
  int cut_off = 0;
  for (int step = 0; step < 800; ++step) {
    net.world.run_for(50);
    cut_off += net.edges[0].core.context().health.just_cut_off() ? 1 : 0;
  }
  ASSERT_EQ(net.edges[1].core.context().viewers.count() + net.edges[2].core.context().viewers.count(), 0);
  EXPECT_EQ(cut_off, 0);
}

/// It has no viewers, so it sends no keepalives. A wave of viewers asks before it could answer.
TEST_F(standby, a_machine_that_has_come_back_empty_is_known_to_answer_before_anyone_is_sent_there) {
  for (simulated_network::viewer& who : net.viewers) {
    who.connection.on_response = [&who] { ++who.connection.serial; };
  }
  net.world.isolate({own});
  net.run_s(40);
  ASSERT_EQ(net.edges[own].core.context().viewers.count(), 0);
  net.world.heal();
  net.run_s(2);
  EXPECT_TRUE(net.edges[fallback].core.context().health.probe(own));
}

}  // namespace
}  // namespace touchline::testing
