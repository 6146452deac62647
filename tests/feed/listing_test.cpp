// What an edge is sent when it lacks matches, however many are kept.
#include <gtest/gtest.h>

#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

class listing : public ::testing::Test {
 protected:
  listing() {
    cluster.world.filter = [this](node_id, node_id to, rpc::channel, std::string_view bytes) {
      received_bytes += to == edge ? bytes.size() : 0;
      return bytes.size() <= (16U << 20);  // as the mesh does
    };
  }

  void keep_matches(int count) {
    for (int index = 0; index < count; ++index) {
      match_head& head = cluster.agreed.matches.emplace_back();
      head.info.set_id(static_cast<match_id>(cluster.agreed.matches.size()));
      head.info.set_ended_ms(1);
      head.info.mutable_choices()->add_sponsors(std::string(1 << 20, 's'));
    }
    cluster.create("final");
    ASSERT_TRUE(catches_up());
  }
  bool catches_up() {
    cluster.world.run_for(1000);
    return cluster.world.run_until([&] { return cluster.edge(edge).current(); }, 5000) < 5000;
  }

  simulated_feed cluster{1, 1};
  node_id edge = cluster.edges.front();
  std::size_t received_bytes = 0;
};

TEST_F(listing, reaches_an_empty_edge_whatever_its_size) {
  keep_matches(20);
  cluster.kill(edge);
  cluster.start(edge);
  EXPECT_TRUE(catches_up());
  EXPECT_NE(cluster.edge(edge).find(20), nullptr);
}

TEST_F(listing, holds_only_what_the_edge_lacks) {
  keep_matches(3);
  cluster.world.isolate({edge});
  cluster.end(4);
  cluster.world.run_for(1000);
  cluster.world.heal();
  received_bytes = 0;
  EXPECT_TRUE(catches_up());
  EXPECT_NE(cluster.edge(edge).find(4)->info.ended_ms(), 0);
  EXPECT_LT(received_bytes, 1 << 20);
}

TEST_F(listing, seals_are_sent_in_packets_of_bounded_size) {
  const match_id final = cluster.create("final");
  cluster.world.isolate({edge});
  for (segment_number number = 0; number < 20; ++number) {
    cluster.publish(final);
    auto& stored = cluster.agreed.seals.at({final, number});
    model::seal large = *stored;
    large.set_figures(std::string(1 << 20, 'f'));
    stored = std::make_shared<const model::seal>(large);
  }
  cluster.world.heal();
  EXPECT_TRUE(catches_up());
  EXPECT_EQ(cluster.edge(edge).find(final)->next(), 20);
}

TEST_F(listing, a_missed_segment_is_asked_for_however_many_heartbeats_come) {
  const match_id large = cluster.create("large");
  const match_id quiet = cluster.create("quiet");
  const match_id busy = cluster.create("busy");
  ASSERT_TRUE(catches_up());
  cluster.publish(large, 15 << 20);
  ASSERT_TRUE(catches_up());
  cluster.world.isolate({edge});
  cluster.publish(quiet);
  cluster.world.run_for(20);
  cluster.world.heal();
  for (int beat = 0; beat < 1000; ++beat) {
    cluster.publish(busy, 10);
    cluster.world.run_for(3);
  }
  EXPECT_EQ(cluster.edge(edge).find(quiet)->next(), 1);
}

}  // namespace
}  // namespace touchline::feed
