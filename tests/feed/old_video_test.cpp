// How a site's edges get old video from the origins.
#include <gtest/gtest.h>

#include <list>

#include "feed/simulated_feed.h"

namespace touchline::feed {
namespace {

/// One site. Whatever the origins send it from their archives shares a link of 100 Mbit/s.
class old_video : public ::testing::Test {
 protected:
  old_video() {
    for (const node_id id : cluster.origins) {
      servers.emplace_back(cluster.world[id], cluster.world[id], std::bind_front(&old_video::serve, this));
    }
    cluster.world.run_for(1000);
  }

  void serve(node_id /*from*/, const archive::request& asked, const archive_link::callback& done) {
    if (asked.wanted().match() == deleted) {
      done(archive::absent, nullptr);
      return;
    }
    const shared_bytes bytes = archived.at(asked.wanted().hash());
    link_free_ms = std::max(link_free_ms, cluster.world.now_ms()) + (std::ssize(*bytes) / 12'500);
    longest_queue_ms = std::max(longest_queue_ms, link_free_ms - cluster.world.now_ms());
    cluster.world.at(link_free_ms + bucket_ms, [done, bytes] { done(archive::found, bytes); });
  }

  std::string store(std::string bytes) {
    std::string hash = util::sha256(bytes);
    archived[hash] = share(std::move(bytes));
    return hash;
  }
  void read(node_id id, const std::string& hash) {
    cluster.edge(id).archive()->read_blob(
        *cluster.edge(id).find(first), 0, hash,
        [this](archive::outcome result, const shared_bytes& /*bytes*/) { ++answers[result]; });
  }

  simulated_feed cluster{1, 4};
  match_id first = cluster.create("first");
  match_id second = cluster.create("second");
  match_id deleted = 0;
  std::list<archive_link> servers;
  std::map<std::string, shared_bytes> archived;  // a page has no hash
  std::map<archive::outcome, int> answers;
  millis bucket_ms = 0;
  millis link_free_ms = 0;
  millis longest_queue_ms = 0;
};

TEST_F(old_video, never_puts_a_second_of_bytes_ahead_of_live_video) {
  for (int number = 0; number < 60; ++number) {
    read(cluster.edges[number % 4], store(std::to_string(number) + std::string(1'500'000, 'v')));
    cluster.world.run_for(50);
  }
  cluster.world.run_for(4000);
  EXPECT_LT(longest_queue_ms, 1000);
  EXPECT_GT(answers[archive::found], 30);
  EXPECT_EQ(answers[archive::found] + answers[archive::failed], 60);
}

TEST_F(old_video, keeps_up_with_ten_viewers_though_the_bucket_is_slow) {
  bucket_ms = 550;
  for (int number = 0; number < 50; ++number) {
    read(cluster.edges[number % 4], store(std::to_string(number) + std::string(700'000, 'v')));
    cluster.world.run_for(200);
  }
  cluster.world.run_for(4000);
  EXPECT_EQ(answers[archive::found], 50);
}

TEST_F(old_video, comes_though_the_gateway_freezes) {
  cluster.world[cluster.edges.back()].pause();
  for (int number = 0; number < 12; ++number) {
    read(cluster.edges[number % 3], store(std::to_string(number)));
  }
  cluster.world.run_for(3000);
  EXPECT_EQ(answers[archive::found], 12);
}

TEST_F(old_video, comes_though_the_gateway_reaches_no_origin) {
  auto& host = cluster.world[cluster.edges.back()];
  servers.emplace_back(host, host,
                       [](node_id /*from*/, const archive::request& /*asked*/,
                          const archive_link::callback& done) { done(archive::lacking, nullptr); });
  for (int number = 0; number < 36; ++number) {
    read(cluster.edges[number % 3], store(std::to_string(number / 3)));
  }
  cluster.world.run_for(900);
  EXPECT_EQ(answers[archive::found], 36);
}

TEST_F(old_video, a_gateway_that_reaches_no_origin_says_so_at_once) {
  for (const node_id id : cluster.origins) {
    cluster.kill(id);
  }
  auto& host = cluster.world[cluster.edges.front()];
  archive::request asked;
  *asked.mutable_wanted() = archive::item_at(first, 0);
  servers.emplace_back(host, host, nullptr)
      .ask(asked, {cluster.edges.back()},
           [this](archive::outcome result, const shared_bytes& /*bytes*/) { ++answers[result]; });
  cluster.world.run_for(100);
  EXPECT_EQ(answers[archive::lacking], 1);
}

TEST_F(old_video, comes_from_a_site_peer_while_every_origin_is_down) {
  const node_id last = cluster.edges.back();
  const std::string hash = cluster.publish(first);
  cluster.play(first, 2, cluster.edges);
  cluster.kill(last);
  cluster.start(last);
  cluster.world.run_for(1000);
  for (const node_id id : cluster.origins) {
    cluster.kill(id);
  }
  ASSERT_EQ(cluster.edge(last).held(hash), nullptr);
  read(last, hash);
  cluster.world.run_for(1000);
  EXPECT_EQ(answers[archive::found], 1);
}

TEST_F(old_video, a_blob_that_two_matches_share_outlives_the_deletion_of_one) {
  archive::page page;
  const std::string init = store("init");
  const std::string live = util::sha256("logo");
  cluster.agreed.blobs[live] = share("logo");
  page.add_seals()->set_init_hash(init);
  page.mutable_seals(0)->set_base_hash(live);
  feed_subscriber& edge = cluster.edge(cluster.edges[0]);
  for (const match_id id : {first, second}) {
    archived[""] = share(archive::pack(page));
    edge.archive()->recall(*edge.find(id), 0, [](archive::outcome /*result*/) {});
    cluster.world.run_for(100);
    page.mutable_seals(0)->clear_base_hash();
  }
  deleted = first;
  for (const std::string& hash : {init, live}) {
    shared_bytes fetched;
    edge.fetch(hash, [&](shared_bytes bytes) { fetched = std::move(bytes); });
    cluster.world.run_for(500);
    EXPECT_NE(fetched, nullptr);
  }
}

}  // namespace
}  // namespace touchline::feed
