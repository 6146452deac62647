// A viewer loop's mirror of the real feed, behind a mailbox with seeded delays.
#include "edge/mirror/mirror.h"

#include <gmock/gmock.h>

#include <list>

#include "feed/simulated_feed.h"
#include "support/fake_mailbox.h"

namespace touchline::edge {
namespace {

/// Two sites. One edge has a viewer loop beside its control loop.
struct mirrored_edge {
  explicit mirrored_edge(std::uint64_t seed) : cluster(2, 2, seed) {
    viewer_loop.monotonic_offset_ms = control.monotonic_offset_ms;
    cluster.publish(match);
    world.run_for(500);
    copy.emplace(viewer_loop, viewer_inbox, source);
  }

  void expect_same_matches() {
    for (match_id id = 1; id <= cluster.agreed.matches.size(); ++id) {
      const feed::match& theirs = *feed.find(id);
      const feed::match& own = *copy->find(id);
      EXPECT_EQ(own.info.SerializeAsString(), theirs.info.SerializeAsString());
      EXPECT_EQ(own.ending.has_value(), theirs.ending.has_value());
      EXPECT_EQ(own.seals, theirs.seals);
      EXPECT_EQ(own.newest_init, theirs.newest_init);
      EXPECT_EQ(copy->find(own.info.name())->info.id(), feed.find(own.info.name())->info.id());
      EXPECT_EQ(copy->held(own.newest_seal().base_hash()), feed.held(own.newest_seal().base_hash()));
    }
  }

  feed::simulated_feed cluster;
  testing::fake_world& world = cluster.world;
  node_id self = cluster.edges.back();
  match_id match = cluster.create("final");
  testing::fake_world::node& control = world[self];
  testing::fake_world::node& viewer_loop = world[self + 1];
  testing::fake_mailbox control_inbox{world, control, 20};
  testing::fake_mailbox viewer_inbox{world, viewer_loop, 20};
  feed::feed_subscriber& feed = cluster.edge(self);
  cluster::keys secrets{.session_keys = {"first"}};
  mirror_source source{control, control_inbox, feed, cluster.view(self), cluster.time(self), secrets};
  std::optional<mirror> copy;
};

TEST(mirror, starts_with_all_that_the_control_loop_has) {
  mirrored_edge edge(1);
  edge.expect_same_matches();
  EXPECT_EQ(edge.copy->find("final")->next(), 1U);
  EXPECT_TRUE(edge.copy->current());
  EXPECT_FALSE(edge.copy->view().unconfirmed());
  EXPECT_EQ(edge.copy->time().now_ms(), edge.cluster.time(edge.self).now_ms());
  EXPECT_EQ(edge.copy->secrets(), edge.secrets);
}

TEST(mirror, follows_through_freezes_and_cuts_and_never_vouches_for_what_it_lacks) {
  for (std::uint64_t seed = 1; seed <= 6; ++seed) {
    SCOPED_TRACE(seed);
    mirrored_edge edge(seed);
    testing::fake_world& world = edge.world;
    // What the control loop held when it first had each confirmation.
    std::map<std::optional<millis>, std::pair<segment_number, std::uint64_t>> vouched_for;
    edge.feed.watch_input([&] {
      vouched_for.try_emplace(edge.feed.confirmed_ms(), edge.feed.find(edge.match)->next(),
                              edge.cluster.view(edge.self).map().epoch());
    });
    segment_number watched_to = 0;
    edge.copy->watch([&](const feed::match& match) {
      watched_to = match.info.id() == edge.match ? match.next() : watched_to;
    });
    for (int step = 0; step < 250; ++step) {  // well past retention
      edge.cluster.publish(edge.match, 64);
      if (world.chance(0.05)) {
        edge.cluster.publish_map();
        edge.cluster.set_init(edge.match, std::to_string(step));
        edge.cluster.end(edge.cluster.create("warm-up"));
      }
      world.chance(0.1) ? edge.viewer_loop.pause() : edge.viewer_loop.resume();
      world.chance(0.1) ? edge.control.pause() : edge.control.resume();
      world.chance(0.1) ? world.isolate({edge.self}) : world.heal();
      for (int look = 0; look < 20; ++look) {
        world.run_for(5);
        const auto [next, epoch] = vouched_for[edge.copy->confirmed_ms()];
        ASSERT_GE(edge.copy->find(edge.match)->next(), next);
        ASSERT_GE(edge.copy->view().map().epoch(), epoch);
      }
    }
    edge.viewer_loop.resume();
    edge.control.resume();
    world.heal();
    world.run_for(3000);
    edge.expect_same_matches();
    EXPECT_EQ(watched_to, 251U);
    EXPECT_EQ(edge.copy->find(edge.match)->seals.size(), feed::simulated_feed::retained);
    EXPECT_EQ(edge.copy->view().map().epoch(), edge.cluster.map.epoch());
  }
}

TEST(mirror, loses_the_feed_by_its_own_clock_if_the_control_loop_freezes) {
  mirrored_edge edge(1);
  edge.world.run_for(100);
  std::vector<bool> cut_off;
  edge.copy->watch_feed([&] { cut_off.push_back(edge.copy->cut_off()); });
  edge.control.pause();
  EXPECT_LE(edge.world.run_until([&] { return !edge.copy->current(); }, 2000), feed::currency_ms + 1);
  edge.world.run_for(2000);
  ASSERT_FALSE(cut_off.empty());
  EXPECT_TRUE(cut_off.back());
  edge.control.resume();
  edge.world.run_for(1000);
  EXPECT_TRUE(edge.copy->current());
  EXPECT_FALSE(cut_off.back());
}

TEST(mirror, has_new_keys_soon_though_no_packet_comes) {
  mirrored_edge edge(1);
  edge.world.isolate({edge.self});
  edge.world.run_for(1000);
  edge.secrets.session_keys = {"second"};
  edge.world.run_for(120);
  EXPECT_THAT(edge.copy->secrets().session_keys, ::testing::ElementsAre("second"));
}

TEST(mirror, knows_of_a_map_that_waits_for_its_revocations) {
  mirrored_edge edge(1);
  cluster::cluster_map waiting = edge.cluster.map;
  waiting.set_epoch(9);
  waiting.add_revocation_pages(7);
  edge.cluster.view(edge.self).adopt(waiting);
  edge.world.run_for(120);
  EXPECT_EQ(edge.copy->view().newest_epoch(), 9U);
  EXPECT_EQ(edge.copy->view().map().epoch(), 1U);
}

TEST(mirror, counts_only_its_own_references_to_a_base_and_fetches_what_no_seal_names) {
  mirrored_edge edge(1);
  const std::string hash = edge.copy->find(edge.match)->newest_seal().base_hash();
  const shared_bytes first = edge.copy->held(hash);
  EXPECT_EQ(first.use_count(), 1);
  EXPECT_EQ(edge.copy->held(hash).use_count(), 2);

  shared_bytes fetched;
  edge.copy->fetch(edge.cluster.agreed.store("a logo"), [&](shared_bytes bytes) {
    EXPECT_FALSE(edge.control.runs_here());
    fetched = std::move(bytes);
  });
  edge.world.run_for(500);
  EXPECT_THAT(fetched, ::testing::Pointee(std::string("a logo")));
}

TEST(mirror, has_a_recalled_page_by_the_time_that_it_is_told_so_and_drops_it_with_the_control_loop) {
  mirrored_edge edge(1);
  feed::archive::page page;
  page.add_seals()->set_number(0);
  std::list<feed::archive_link> servers;
  for (const node_id id : edge.cluster.origins) {
    servers.emplace_back(edge.world[id], edge.world[id],
                         [&](node_id /*from*/, const feed::archive::request& /*asked*/, const auto& done) {
                           done(feed::archive::found, share(feed::archive::pack(page)));
                         });
  }
  const feed::match& match = *edge.copy->find(edge.match);
  std::size_t pages_when_told = 0;
  edge.copy->archive()->recall(match, 0, [&](auto /*result*/) { pages_when_told = match.recalled.size(); });
  edge.world.run_for(1000);
  EXPECT_EQ(pages_when_told, 1U);
  edge.world.run_for(feed::retention_ms + 2000);
  EXPECT_THAT(match.recalled, ::testing::IsEmpty());
}

}  // namespace
}  // namespace touchline::edge
