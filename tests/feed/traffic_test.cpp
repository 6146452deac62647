// The feed's heartbeats when the network is short of packets, for 6 sites of 25.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

constexpr site_id sites = 6;

class feed_traffic : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  struct counts {
    double from_an_edge = 0;  // a second, as are the next two
    double to_an_origin = 0;
    double from_an_origin = 0;
    std::set<node_id> callers;  // of the origins
  };

  feed_traffic() {
    for (const node_id id : cluster.edges) {
      cluster.edge(id).follow_panic([this] { return panicking; });
    }
    cluster.world.filter = [this](node_id from, node_id to, rpc::channel /*on*/, std::string_view /*bytes*/) {
      const std::size_t origins = cluster.origins.size();
      (from < origins ? seen.from_an_origin : seen.from_an_edge) += 1;
      if (from >= origins && to < origins) {
        ++seen.to_an_origin;
        seen.callers.insert(from);
      }
      return !loses(from, to);
    };
    calm = play("calm", 4);
  }

  counts play(const std::string& name, int seconds) {
    seen = {};
    cluster.play(final, seconds, {});
    counts rates = seen;
    rates.from_an_edge /= static_cast<double>(cluster.edges.size()) * seconds;
    rates.to_an_origin /= 3.0 * seconds;
    rates.from_an_origin /= 3.0 * seconds;
    RecordProperty(
        name, fmt::format("edge {:.1f}, to origin {:.0f}, from origin {:.0f}, callers {}", rates.from_an_edge,
                          rates.to_an_origin, rates.from_an_origin, rates.callers.size()));
    return rates;
  }
  void expect_recovery() {
    loses = [](node_id, node_id) { return false; };
    cluster.world.network.jitter_ms = 0;
    EXPECT_LE(cluster.world.run_until([this] { return cluster.all_current(cluster.awake()); }, 10'000), 3000);
    play("settling", 10);
    const counts after = play("after", 4);
    EXPECT_EQ(after.callers.size(), 2 * sites);
    EXPECT_LE(after.from_an_edge, calm.from_an_edge * 1.1);
  }

  simulated_feed cluster{sites, 25, GetParam()};
  match_id final = cluster.create("final");
  bool panicking = false;
  std::function<bool(node_id, node_id)> loses = [](node_id, node_id) { return false; };
  counts seen;
  counts calm;
};
INSTANTIATE_TEST_SUITE_P(seeds, feed_traffic, ::testing::Values(1, 2));

TEST_P(feed_traffic, machines_that_are_judged_slow_hand_their_relay_duty_over_with_no_loss_of_the_feed) {
  for (const bool judged : {true, false}) {
    // The machines of a site come to a verdict up to half a second apart.
    for (const node_id id : cluster.edges) {
      cluster.world.at(cluster.world.now_ms() + cluster.world.between(0, 500), [this, id, judged] {
        cluster.edge(id).follow_verdicts(
            [this, judged](node_id each) { return judged && calm.callers.contains(each); });
      });
    }
    EXPECT_GT(cluster.world.run_until([this] { return !cluster.all_current(cluster.awake()); }, 2000), 2000);
    const counts after = play(judged ? "judged" : "recovered", 4);
    EXPECT_EQ(after.callers.size(), 2 * sites);
    for (const node_id caller : after.callers) {
      EXPECT_EQ(calm.callers.contains(caller), !judged);
    }
  }
}

TEST_P(feed_traffic, in_panic_late_heartbeats_change_no_relay) {
  panicking = true;
  cluster.world.network.jitter_ms = 700;
  loses = [this](node_id, node_id) { return cluster.world.chance(0.3); };
  const counts slow = play("slow", 20);
  EXPECT_LE(slow.callers.size(), 3 * sites);
  EXPECT_LE(slow.from_an_edge, calm.from_an_edge * 1.1);
  expect_recovery();
}

TEST_P(feed_traffic, in_panic_a_site_that_has_lost_both_relays_finds_others) {
  panicking = true;
  cluster.kill(cluster.site(2)[0]);
  cluster.kill(cluster.site(2)[1]);
  cluster.world.run_for(currency_ms + 100);
  EXPECT_LE(cluster.world.run_until([this] { return cluster.all_current(cluster.awake()); }, 10'000), 3000);
}

TEST_P(feed_traffic, machines_that_hear_nothing_seldom_call_the_origins) {
  loses = [](node_id /*from*/, node_id to) { return to >= 3; };
  play("first", 10);
  const counts deaf = play("deaf", 20);
  EXPECT_LE(deaf.from_an_edge, calm.from_an_edge);
  EXPECT_LE(deaf.to_an_origin, calm.to_an_origin * 2.2);
  EXPECT_LE(deaf.from_an_origin, calm.from_an_origin * 2);
  expect_recovery();
}

TEST_P(feed_traffic, origins_serve_only_a_few_of_a_site_whose_machines_do_not_hear_each_other) {
  loses = [](node_id from, node_id to) { return from >= 3 && to >= 3 && (from - 3) / 25 == (to - 3) / 25; };
  play("first", 10);
  const counts split = play("split", 20);
  EXPECT_LE(split.from_an_origin, calm.from_an_origin * 2);
  EXPECT_LE(split.from_an_edge, calm.from_an_edge * 1.5);
  expect_recovery();
}

}  // namespace
}  // namespace touchline::feed
