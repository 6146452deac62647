// What an edge is sent when it lacks matches, however many are kept.
#include <gtest/gtest.h>

#include "feed/match_listing.h"
#include "feed/simulated_feed.h"
#include "feed/update_builder.h"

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

  void erase(match_id match) {
    cluster.agreed.matches.at(match - 1).info.set_deleted(true);
    cluster.end(match);
  }
  /// The edge learns of the change, and then the origins start again without it.
  void lose(const std::function<void()>& change) {
    const std::vector<match_head> copy = cluster.agreed.matches;
    ASSERT_TRUE(catches_up());
    change();
    ASSERT_TRUE(catches_up());
    cluster.agreed.matches = copy;
    for (const node_id origin : cluster.origins) {
      cluster.kill(origin);
      cluster.start(origin);
    }
    ASSERT_TRUE(catches_up());
  }
  void miss(const std::function<void()>& change) {
    ASSERT_TRUE(catches_up());
    cluster.world.isolate({edge});
    change();
    cluster.world.run_for(1000);
    cluster.world.heal();
    ASSERT_TRUE(catches_up());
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

TEST_F(listing, an_end_and_a_deletion_that_etcd_has_lost_hide_no_later_ones) {
  const match_id old = cluster.create("old");
  lose([&] { erase(old); });
  const match_id next = cluster.create("next");
  miss([&] { cluster.end(next); });
  EXPECT_NE(cluster.edge(edge).find(next)->info.ended_ms(), 0);
  miss([&] { erase(next); });
  EXPECT_TRUE(cluster.edge(edge).find(next)->info.deleted());
}

TEST_F(listing, a_deletion_that_etcd_has_lost_hides_no_later_end) {
  const match_id old = cluster.create("old");
  cluster.end(old);
  lose([&] { erase(old); });
  const match_id next = cluster.create("next");
  miss([&] { cluster.end(next); });
  EXPECT_NE(cluster.edge(edge).find(next)->info.ended_ms(), 0);
}

TEST_F(listing, a_deletion_that_etcd_has_lost_hides_no_later_deletion) {
  const match_id old = cluster.create("old");
  const match_id next = cluster.create("next");
  cluster.end(old);
  cluster.end(next);
  lose([&] { erase(old); });
  miss([&] { erase(next); });
  EXPECT_TRUE(cluster.edge(edge).find(next)->info.deleted());
}

/// The edge has the end of a match of six segments without their seals, as it does after a restart.
TEST_F(listing, an_end_whose_segments_etcd_has_lost_gives_way_to_the_origins_own) {
  for (const segment_number kept : {3, 0}) {
    const match_id old = cluster.create("old");
    for (segment_number number = 0; number < kept; ++number) {
      cluster.publish(old);
    }
    wire::packet saved;
    model::match_info& lost = *saved.mutable_news()->add_matches()->mutable_info() =
        cluster.agreed.matches.back().info;
    lost.set_ended_ms(1);
    lost.set_segment_count(6);
    ASSERT_TRUE(catches_up());
    send(cluster.world[0], std::span(&edge, 1), saved);
    ASSERT_TRUE(catches_up());
    ASSERT_EQ(cluster.edge(edge).find(old)->as_ended().segment_count(), 6);
    kept > 0 ? cluster.end(old) : erase(old);
    ASSERT_TRUE(catches_up()) << kept;
    send(cluster.world[0], std::span(&edge, 1), saved);  // as from a neighbour that is further behind
    ASSERT_TRUE(catches_up());
    EXPECT_NE(cluster.edge(edge).find(old)->info.ended_ms(), 0);
    EXPECT_EQ(cluster.edge(edge).find(old)->info.segment_count(), kept);
  }
}

TEST_F(listing, takes_a_few_bytes_of_a_heartbeat_after_a_whole_season) {
  match_listing season;
  model::match_info info;
  for (match_id id = 1; id <= 5000; ++id) {
    info.set_id(id);
    info.set_ended_ms(id < 4990 ? 1 : 0);
    info.set_deleted(id < 4000 && id != 7);
    season.add(info);
  }
  wire::position held;
  season.describe(held);
  EXPECT_LT(held.ByteSizeLong(), 50);
  EXPECT_TRUE(season.covers(held));

  EXPECT_FALSE(match_listing().covers(held));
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

/// Matches of all sizes come and go, while edges are cut off and nodes restart. The parameter is the seed.
class long_season : public ::testing::TestWithParam<std::uint64_t> {
 protected:
  long_season() {
    world.filter = [this](node_id, node_id, rpc::channel, std::string_view bytes) {
      largest_message = std::max(largest_message, bytes.size());
      sent_bytes += bytes.size();
      return bytes.size() <= max_message_bytes;
    };
  }

  std::string filler() { return std::string(world.between(0, 1 << 20), 'x'); }

  void add_matches() {
    for (auto count = world.between(1, 16); count > 0; --count) {
      match_head& head = cluster.agreed.matches.emplace_back();
      head.info.set_id(static_cast<match_id>(cluster.agreed.matches.size()));
      head.info.mutable_choices()->add_sponsors(filler());
    }
    cluster.create("small");
  }
  void move_a_match_on() {
    const auto match = static_cast<match_id>(world.between(1, std::ssize(cluster.agreed.matches)));
    match_head& head = cluster.agreed.matches.at(match - 1);
    if (head.info.ended_ms() != 0) {
      head.info.set_deleted(true);
      cluster.end(match);
    } else if (world.between(0, 1) == 0) {
      cluster.end(match);
    } else {
      for (auto count = world.between(1, 40); count > 0; --count) {
        cluster.publish(match);
        auto& stored = cluster.agreed.seals.at({match, head.next - 1});
        model::seal large = *stored;
        large.set_figures(filler());
        stored = std::make_shared<const model::seal>(large);
      }
    }
  }
  void cause_a_fault() {
    const auto node = static_cast<node_id>(world.between(0, cluster.edges.back()));
    world.heal();
    if (world.between(0, 1) == 0) {
      world.isolate({node});
    } else {
      cluster.kill(node);
      cluster.start(node);
    }
  }
  void expect_all_to_catch_up() {
    world.heal();
    world.run_for(10'000);
    ASSERT_TRUE(cluster.all_current(cluster.edges));
    for (const node_id edge : cluster.edges) {
      for (const match_head& head : cluster.agreed.matches) {
        const auto* held = cluster.edge(edge).find(head.info.id());
        ASSERT_NE(held, nullptr);
        EXPECT_EQ(listing_stage(held->info), listing_stage(head.info)) << head.info.id();
        EXPECT_TRUE(head.info.ended_ms() != 0 || held->next() == head.next) << head.info.id();
      }
    }
  }

  static constexpr std::size_t max_message_bytes = 16U << 20;  // the mesh drops a larger one
  simulated_feed cluster{2, 2, GetParam()};
  testing::fake_world& world = cluster.world;
  std::size_t largest_message = 0;
  std::size_t sent_bytes = 0;
};

TEST_P(long_season, no_message_grows_with_it_and_a_small_gap_costs_little) {
  for (int round = 0; round < 6; ++round) {
    cause_a_fault();
    add_matches();
    move_a_match_on();
    move_a_match_on();
    world.run_for(world.between(0, 2000));
  }
  ASSERT_NO_FATAL_FAILURE(expect_all_to_catch_up());
  EXPECT_LE(largest_message, max_message_bytes / 4);

  world.isolate({cluster.edges.at(world.between(0, 3))});
  sent_bytes = 0;
  cluster.end(cluster.create("last"));
  world.run_for(1000);
  expect_all_to_catch_up();
  EXPECT_LT(sent_bytes, 1U << 20);
}

INSTANTIATE_TEST_SUITE_P(seeds, long_season, ::testing::Range<std::uint64_t>(1, 7));

}  // namespace
}  // namespace touchline::feed
