#include <gtest/gtest.h>

#include "feed/blobs/base_reader.h"
#include "feed/simulated_feed.h"
#include "model/tracks.h"

namespace touchline::feed {
namespace {

class shipping_tracks : public ::testing::TestWithParam<std::size_t> {};

TEST_P(shipping_tracks, each_crosses_each_link_once_however_large_the_ladder) {
  const std::size_t blob_bytes = GetParam();
  simulated_feed cluster(2, 3);
  const match_id final = cluster.create("final");
  cluster.world.run_for(100);
  std::size_t bytes_sent = 0;
  cluster.world.filter = [&](node_id, node_id, rpc::channel on, std::string_view bytes) {
    bytes_sent += on == rpc::channel::feed_bulk ? bytes.size() : 0;
    return true;
  };

  model::seal sealed;
  sealed.set_match(final);
  for (const std::string_view letters : {"a", "b", "b", "cd"}) {  // one borrows, and one has two segments
    model::track_media& media = *sealed.add_tracks()->mutable_media();
    for (const char letter : letters) {
      const shared_bytes blob = share(std::string(blob_bytes, letter));
      media.add_hashes(util::sha256(*blob));
      cluster.agreed.blobs[util::sha256(*blob)] = blob;
    }
  }
  sealed.set_base_hash(sealed.tracks(0).media().hashes(0));
  cluster.agreed.seals[{final, cluster.agreed.matches.front().next++}] =
      std::make_shared<const model::seal>(sealed);
  for (const auto& [id, watcher] : cluster.agreed.watchers) {
    watcher(final);
  }
  cluster.world.run_for(1000);

  for (const node_id id : cluster.edges) {
    shared_bytes joined;
    read_joined(cluster.edge(id), model::base_hashes(cluster.edge(id).find(final)->newest_seal(), 3),
                [&joined](shared_bytes bytes) { joined = std::move(bytes); });
    ASSERT_NE(joined, nullptr);
    EXPECT_TRUE(*joined == std::string(blob_bytes, 'c') + std::string(blob_bytes, 'd'));
  }
  EXPECT_EQ(bytes_sent / blob_bytes, 4 * cluster.edges.size());
}

INSTANTIATE_TEST_SUITE_P(, shipping_tracks, ::testing::Values(100'000, 5'000'000));

TEST(further_bases, one_crosses_once_to_a_site_that_wants_it_and_to_no_other) {
  constexpr std::size_t blob_bytes = 500'000;
  simulated_feed cluster(2, 5);
  const match_id final = cluster.create("final");
  cluster.world.run_for(100);
  std::map<site_id, std::size_t> crossed;
  cluster.world.filter = [&](node_id from, node_id to, rpc::channel on, std::string_view bytes) {
    if (on == rpc::channel::feed_bulk && from < cluster.origins.size() && to >= cluster.origins.size()) {
      crossed[cluster.map.nodes(static_cast<int>(to)).site()] += bytes.size() / blob_bytes;
    }
    return true;
  };
  model::seal sealed;
  sealed.set_match(final);
  sealed.set_base_hash(cluster.agreed.store("usual"));
  const std::string hash = cluster.agreed.store(std::string(blob_bytes, 'c'));
  sealed.add_further_bases()->set_hash(hash);
  cluster.agreed.seals[{final, cluster.agreed.matches.front().next++}] =
      std::make_shared<const model::seal>(sealed);
  for (const auto& [id, watcher] : cluster.agreed.watchers) {
    watcher(final);
  }
  cluster.world.run_for(200);
  int fetched = 0;
  for (const node_id id : cluster.site(1)) {
    cluster.edge(id).fetch_ahead(hash, [&fetched](const shared_bytes& bytes) { fetched += bytes ? 1 : 0; });
  }
  cluster.world.run_for(300);
  EXPECT_EQ(fetched, 5);
  EXPECT_EQ(crossed[0], 0);
  EXPECT_EQ(crossed[1], 1);
}

}  // namespace
}  // namespace touchline::feed
