#include <gtest/gtest.h>

#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

constexpr std::size_t part_bytes = 100'000;

class parted_feed : public simulated_feed {
 public:
  parted_feed() : simulated_feed(2, 4), final_(create("final")) { world.run_for(100); }

  /// Gives its hash.
  std::string add_part() {
    const std::string bytes(part_bytes, static_cast<char>('a' + sealed_.parts_size()));
    model::part& part = *sealed_.add_parts();
    part.set_hash(util::sha256(bytes));
    part.set_size(part_bytes);
    sealed_.set_match(final_);
    agreed.blobs[part.hash()] = share(bytes);
    base += bytes;
    agreed.matches.front().open = std::make_shared<const model::seal>(sealed_);
    return part.hash();
  }
  std::string close() {
    sealed_.set_base_hash(util::sha256(base));
    agreed.blobs[sealed_.base_hash()] = share(base);
    agreed.seals[{final_, agreed.matches.front().next++}] = std::make_shared<const model::seal>(sealed_);
    agreed.matches.front().open = nullptr;
    return sealed_.base_hash();
  }
  void ship(millis for_ms) {
    for (const auto& [id, watcher] : agreed.watchers) {
      watcher(final_);
    }
    world.run_for(for_ms);
  }
  void ship_to_nobody() {
    const auto passing = std::exchange(world.filter, [](node_id, node_id, rpc::channel on, std::string_view) {
      return on != rpc::channel::feed_bulk;
    });
    ship(100);
    world.filter = passing;
  }
  void expect_base_everywhere() {
    for (const node_id id : edges) {
      ASSERT_EQ(edge(id).find(final_)->next(), 1U);
      ASSERT_TRUE(edge(id).held(sealed_.base_hash()));
      EXPECT_TRUE(*edge(id).held(sealed_.base_hash()) == base);
    }
  }

  std::string base;

 private:
  match_id final_;
  model::seal sealed_;
};

TEST(shipping_parts, each_goes_as_it_comes_and_crosses_each_link_once) {
  parted_feed cluster;
  std::size_t bytes_sent = 0;
  cluster.world.filter = [&](node_id, node_id, rpc::channel on, std::string_view bytes) {
    bytes_sent += on == rpc::channel::feed_bulk ? bytes.size() : 0;
    return true;
  };
  for (int parts = 1; parts < 4; ++parts) {
    const std::string hash = cluster.add_part();
    cluster.ship(60);
    EXPECT_TRUE(cluster.all_hold(cluster.edges, hash));
    EXPECT_EQ(cluster.edge(cluster.edges.back()).find("final")->open_parts(), parts);
    EXPECT_EQ(cluster.edge(cluster.edges.back()).find("final")->next(), 0U);
  }
  cluster.add_part();
  cluster.close();
  cluster.ship(60);
  cluster.expect_base_everywhere();
  EXPECT_EQ(bytes_sent / part_bytes, 4 * cluster.edges.size());
}

TEST(shipping_parts, a_corrupt_part_does_not_enter_the_base) {
  for (const char* part : {"aaaa", "bbbb"}) {
    parted_feed cluster;
    const auto damage = cluster.corrupt_copies_of(part, cluster.origins);
    cluster.add_part();
    cluster.ship(200);
    cluster.add_part();
    const std::string hash = cluster.close();
    cluster.ship(60);
    for (const node_id id : cluster.edges) {
      cluster.edge(id).fetch(hash, [](const shared_bytes&) {});
    }
    cluster.world.run_for(200);
    EXPECT_GT(damage->made, 0);
    EXPECT_EQ(damage->passed_on, 0);
    cluster.expect_base_everywhere();
  }
}

TEST(shipping_parts, a_missed_part_is_fetched_when_the_next_one_comes) {
  parted_feed cluster;
  cluster.add_part();
  cluster.ship_to_nobody();
  cluster.add_part();
  cluster.ship(500);
  cluster.add_part();
  cluster.close();
  cluster.ship(60);
  cluster.expect_base_everywhere();
}

TEST(shipping_parts, a_site_that_missed_the_last_but_one_gets_the_whole_base) {
  parted_feed cluster;
  cluster.add_part();
  cluster.ship_to_nobody();
  cluster.add_part();
  cluster.close();
  cluster.ship(300);
  cluster.expect_base_everywhere();
}

}  // namespace
}  // namespace touchline::feed
