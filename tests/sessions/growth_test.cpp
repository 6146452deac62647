// How an edge's links and messages grow with the network, by count.
#include <gtest/gtest.h>

#include "sessions/model/quorum.h"
#include "sessions/sim_cluster.h"

namespace touchline::testing {
namespace {

constexpr match_id growing_match = 1;
constexpr std::uint32_t machines = 5;

struct traffic {
  double links = 0;  // with other sites, at the mean edge
  std::size_t most_links = 0;
  double messages = 0;  // from the mean edge
};

class audience {
 public:
  explicit audience(sim_cluster& cluster) : cluster_(cluster) {}

  /// Each edge takes a join. Its viewer then posts a receipt to a fallback.
  void join_everywhere() {
    for (shard_id shard = 0; shard < shard_count(); shard += shard_count() / cluster_.edges().size()) {
      join({.session = {shard, 0, cluster_.world.random()},
            .match = growing_match,
            .member = cluster_.world.random()});
    }
  }
  /// The site dies, and its viewers go to their first fallbacks.
  void lose_site(site_id site) {
    std::ranges::for_each(cluster_.site(site), [this](node_id edge) { cluster_.kill(edge); });
    for (const session_claims& each : sessions_) {
      if (!cluster_.running(replica(each, 0))) {
        cluster_[replica(each, 1)].edge->attach(each, false);
      }
    }
  }

  int refused = 0;

 private:
  [[nodiscard]] shard_id shard_count() const { return cluster_.map().shards_size(); }
  [[nodiscard]] node_id replica(const session_claims& of, int rank) const {
    return cluster_.map().shards(static_cast<int>(of.session.shard)).replicas(rank);
  }
  void join(const session_claims& joining) {
    if (!cluster_.running(replica(joining, 0))) {
      return;
    }
    sessions::loop_sessions& edge = *cluster_[replica(joining, 0)].edge;
    edge.attach(sessions_.emplace_back(joining), true);
    edge.admit({.match = growing_match,
                .member = joining.member,
                .session = joining.session,
                .max_sessions = 5,
                .layout = {shard_count()}},
               [this](const sessions::admission_result& result) {
                 refused += result.status == sessions::admission_status::admitted ? 0 : 1;
               });
    if (cluster_.running(replica(joining, 1))) {
      cluster_[replica(joining, 1)].edge->record(joining, {{0, 0, 0}}, [](const auto&) {});
    }
  }

  sim_cluster& cluster_;
  std::vector<session_claims> sessions_;
};

traffic play(std::uint32_t sites) {
  sim_cluster cluster(1, {.sites = sites, .machines = machines, .few_shards = false});
  fake_world& world = cluster.world;
  while (cluster.map().shards().empty() || !cluster.settled()) {
    world.run_for(500);
  }
  std::map<node_id, std::set<node_id>> links;
  traffic counted;
  world.filter = [&](node_id from, node_id to, rpc::channel, std::string_view) {
    counted.messages += from == to ? 0 : 1;
    if (from / machines != to / machines) {
      links[from].insert(to);
      links[to].insert(from);
    }
    return true;
  };
  audience viewers(cluster);
  for (int step = 0; step < 24; ++step) {
    if (step == 16) {
      viewers.lose_site(0);
    }
    viewers.join_everywhere();
    world.run_for(100);
  }
  world.run_for(1600);
  EXPECT_EQ(viewers.refused, 0) << sites << " sites";
  for (const auto& [edge, peers] : links) {
    counted.links += static_cast<double>(peers.size()) / (sites * machines);
    counted.most_links = std::max(counted.most_links, peers.size());
  }
  counted.messages /= sites * machines;
  return counted;
}

TEST(Growth, AnEdgesLinksAndMessagesStayAboutLevelAsSitesAreAdded) {
  const traffic small = play(5);
  const traffic middle = play(20);
  const traffic large = play(40);
  EXPECT_LT(large.links, 1.25 * middle.links);
  EXPECT_LE(large.most_links, 70);  // which leaves room for 24 site peers and the origins
  EXPECT_LT(large.messages, 1.5 * small.messages);
}

/// A second, between edges, while one match is watched and these others were half a minute ago.
double bytes_beside_idle_matches(match_id idle) {
  sim_cluster cluster(1, {.sites = 5, .machines = 1});
  EXPECT_LT(cluster.world.run_until([&] { return cluster.settled(); }, 20'000), 20'000);
  const auto watch = [&cluster](match_id which, segment_number number) {
    for (shard_id shard = 0; std::cmp_less(shard, cluster.map().shards_size()); ++shard) {
      cluster[cluster.edges().front()].edge->record({.session = {shard, 0, which}, .match = which},
                                                    {{number, 0, 0}}, [](const auto&) {});
    }
    cluster.world.run_for(100);
  };
  for (match_id other = growing_match + 1; other <= growing_match + idle; ++other) {
    watch(other, 0);
  }
  cluster.world.run_for(30'000);
  double bytes = 0;
  cluster.world.filter = [&](node_id from, node_id to, rpc::channel, std::string_view message) {
    const auto is_edge = [&](node_id node) { return std::ranges::count(cluster.edges(), node) > 0; };
    bytes += is_edge(from) && is_edge(to) ? static_cast<double>(message.size()) : 0;
    return true;
  };
  for (segment_number number = 0; number < 100; ++number) {
    watch(growing_match, number);
  }
  cluster.world.filter = nullptr;
  return bytes / 10;
}

TEST(Growth, MatchesThatNobodyWatchesAddNoTrafficBetweenReplicas) {
  EXPECT_LT(bytes_beside_idle_matches(100), 1.1 * bytes_beside_idle_matches(5));
}

TEST(Growth, ABillOfManyShardsIsWrittenWithinItsTime) {
  sim_cluster cluster(1, {.sites = 16, .machines = 4, .few_shards = false});
  ASSERT_LT(cluster.world.run_until([&] { return cluster.settled(); }, 20'000), 20'000);
  ASSERT_EQ(cluster.map().shards_size(), 512);
  for (const node_id edge : cluster.edges()) {
    cluster[edge].media.latency_ms = 400;
  }
  bool written = false;
  const auto writer = cluster[cluster.origins()[0]].origin->write_bill(growing_match, 1, false,
                                                                       [&](const auto&) { written = true; });
  EXPECT_LT(cluster.world.run_until([&] { return written; }, 15'000), 15'000);
}

}  // namespace
}  // namespace touchline::testing
