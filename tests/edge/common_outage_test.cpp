// When an edge that has lost the feed and the other sites keeps its viewers all the same.
#include "edge/simulated_network.h"

namespace touchline::testing {
namespace {

struct edge_in_an_outage : ::testing::Test {
  edge_in_an_outage() {
    outage.watch_feed([this] { ++changes; });
    machine.feed.set_state(false, true);
  }

  /// At an edge that has 1,000 viewers.
  void strangers_come(std::initializer_list<node_id> homes, int from_each) {
    const auto& shards = machine.view.map().shards();
    for (const node_id home : homes) {
      const auto shard = std::ranges::find(shards, home, &cluster::shard_entry::home) - shards.begin();
      for (int count = 0; count < from_each; ++count) {
        outage.note_stranger({.shard = static_cast<shard_id>(shard)}, 1000);
      }
    }
  }

  simulated_network net{{.sites = 6, .machines = 1}};
  simulated_edge& machine = net.edges[0];
  edge::common_outage& outage = machine.core.context().outage;
  int changes = 0;
};

TEST_F(edge_in_an_outage, keeps_its_viewers_for_a_while_once_three_other_sites_turn_theirs_away) {
  strangers_come({1, 2, 3}, 20);
  EXPECT_FALSE(outage.cut_off());
  EXPECT_TRUE(outage.out_of_touch());
  const int before = changes;
  net.run_s(7);
  EXPECT_TRUE(outage.cut_off());
  EXPECT_EQ(changes, before + 1) << "requests that are held must be refused now";
}

TEST_F(edge_in_an_outage, sends_them_away_if_only_sites_that_may_be_lost_do) {
  strangers_come({0, 1, 2}, 500);
  EXPECT_TRUE(outage.cut_off());
}

TEST_F(edge_in_an_outage, is_not_misled_by_the_few_whose_own_lines_break) {
  for (int second = 0; second < 60; ++second) {
    strangers_come({1, 2, 3, 4, 5}, 3);
    ASSERT_TRUE(outage.cut_off());
    net.run_s(1);
  }
}

TEST_F(edge_in_an_outage, judges_the_next_one_afresh) {
  strangers_come({1, 2, 3}, 20);
  machine.feed.set_state(true, false);
  machine.feed.set_state(false, true);
  strangers_come({1}, 1);
  EXPECT_TRUE(outage.cut_off());
}

}  // namespace
}  // namespace touchline::testing
