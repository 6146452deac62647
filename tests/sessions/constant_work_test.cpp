// What an edge sends for keepalives and the ledger, by count, whoever is watching and whatever goes wrong.
// The disabled tests print the figures of journal/constant-work.md.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <set>

#include "sessions/model/quorum.h"
#include "sessions/sessions.pb.h"
#include "sessions/sim_cluster.h"

namespace touchline::testing {
namespace {

/// A second at the mean edge, except for links, which are peers in other sites.
struct edge_work {
  double messages = 0;
  double most_messages = 0;
  double links = 0;
  std::size_t most_links = 0;
  double to_origins = 0;
  std::size_t lapses = 0;  // of leases that had been granted, looked at ten times a second
  std::size_t failed_posts = 0;
  double post_ms = 0;
  double first_lease_ms = 0;
  millis totals_age_ms = 0;      // the worst
  std::vector<millis> calls_ms;  // of joins and changes, in order
  std::size_t failed_calls = 0;

  [[nodiscard]] millis call_ms(std::size_t percent) const {
    return calls_ms.empty() ? 0 : calls_ms[(calls_ms.size() - 1) * percent / 100];
  }
};

class watched_network {
 public:
  watched_network(std::uint32_t sites, std::uint32_t machines)
      : cluster(1, {.sites = sites, .machines = machines, .few_shards = false, .keepalives = true}),
        viewers_(cluster.edges().size()) {
    while (cluster.map().shards().empty() || !cluster.settled()) {
      world.run_for(500);
    }
    kept_.resize(viewers_.size());
    for (shard_id shard = 0; std::cmp_less(shard, cluster.map().shards_size()); ++shard) {
      const cluster::shard_entry& entry = cluster.map().shards(static_cast<int>(shard));
      kept_[entry.replicas(1)].push_back(shard);
      for (int count = 0; count < 50; ++count) {  // enough for receipts to wait as long as in a full edge
        add_viewer(entry.home(), shard, true);
        if (count >= 5) {
          viewers_[entry.home()].pop_back();  // it keeps its lease, and is not looked at again
        }
      }
    }
    step();
    world.run_for(4000);
  }

  /// Each edge takes viewers from that many of the shards whose first fallback it is.
  void scatter_to_fallbacks(std::size_t shards) {
    for (const node_id edge : cluster.edges()) {
      for (std::size_t turn = 0; turn < std::min(shards, kept_[edge].size()); ++turn) {
        add_viewer(edge, kept_[edge][turn], false);
      }
    }
  }
  void scatter_anywhere(int shards) {
    for (const node_id edge : cluster.edges()) {
      for (int turn = 0; turn < shards; ++turn) {
        add_viewer(edge, world.between(0, cluster.map().shards_size() - 1), false);
      }
    }
  }
  /// The viewers of its machines reach their first fallbacks over the next second.
  void lose_site(site_id site) {
    for (const node_id lost : cluster.site(site)) {
      world[lost].pause();
      for (const viewer& each : viewers_[lost]) {
        const shard_id shard = each.session.session.shard;
        for (int count = 0; count < 10; ++count) {
          world.at(world.now_ms() + world.between(0, 1000), [this, shard] {
            add_viewer(cluster.map().shards(static_cast<int>(shard)).replicas(1), shard, false);
          });
        }
      }
    }
  }

  edge_work measure(millis seconds) {
    std::vector<double> sent(viewers_.size());
    std::vector<std::set<node_id>> links(viewers_.size());
    seen_ = {};
    posts_ = first_leases_ = 0;
    world.filter = [&](node_id from, node_id to, rpc::channel, std::string_view) {
      if (from < sent.size() && from != to) {
        ++sent[from];
        seen_.to_origins += to >= sent.size() ? 1 : 0;
        if (to < sent.size() && site_of(from) != site_of(to)) {
          links[from].insert(to);
          links[to].insert(from);
        }
      }
      return true;
    };
    world.run_for(seconds * 1000);
    world.filter = nullptr;
    const auto edges = static_cast<double>(sent.size());
    for (const node_id edge : cluster.edges()) {
      seen_.messages += sent[edge] / static_cast<double>(seconds) / edges;
      seen_.most_messages = std::max(seen_.most_messages, sent[edge] / static_cast<double>(seconds));
      seen_.links += static_cast<double>(links[edge].size()) / edges;
      seen_.most_links = std::max(seen_.most_links, links[edge].size());
    }
    seen_.to_origins /= static_cast<double>(seconds) * edges;
    seen_.post_ms /= std::max(posts_, 1);
    seen_.first_lease_ms /= std::max(first_leases_, 1);
    std::ranges::sort(seen_.calls_ms);
    return seen_;
  }

  sim_cluster cluster;
  fake_world& world = cluster.world;
  bool churning = false;  // each edge takes a viewer of a shard that it keeps, ten times a second
  // A second, at each edge.
  double joins = 0;
  double changes = 0;
  double deliveries = 0;

 private:
  struct viewer {
    session_claims session;
    sessions::lease_id lease = 0;
    bool at_home = false;
    bool granted = false;
  };

  [[nodiscard]] site_id site_of(node_id edge) const {
    return cluster.map().nodes(static_cast<int>(edge)).site();
  }

  void add_viewer(node_id edge, shard_id shard, bool at_home) {
    if (!cluster.running(edge)) {
      return;
    }
    const session_claims session{.session = {shard, 0, world.random()}, .match = 1};
    viewers_[edge].push_back({session, cluster[edge].edge->attach(session, at_home), at_home});
    if (!at_home) {
      await_lease(edge, viewers_[edge].back().lease, world.now_ms());
    }
  }
  void await_lease(node_id edge, sessions::lease_id lease, millis since_ms) {
    cluster[edge].edge->refresh(lease, [=, this](bool granted) {
      if (granted) {
        seen_.first_lease_ms += static_cast<double>(world.now_ms() - since_ms);
        ++first_leases_;
      } else {
        await_lease(edge, lease, since_ms);
      }
    });
  }

  /// One viewer in ten at home posts each receipt, and so does one in three of the others.
  void step() {
    world.at(world.now_ms() + 100, [this] { step(); });
    const auto segment = static_cast<segment_number>(world.now_ms() / segment_period_ms);
    const auto phase = static_cast<std::uint64_t>(world.now_ms() % segment_period_ms / 100);
    for (const node_id edge : cluster.edges()) {
      if (!cluster.running(edge)) {
        continue;
      }
      for (viewer& each : viewers_[edge]) {
        const bool leased = cluster[edge].edge->leased(each.lease, world[edge].now_ms()).has_value();
        seen_.lapses += each.granted && !leased ? 1 : 0;
        each.granted |= leased;
        if (each.granted && each.session.session.random % (each.at_home ? 20 : 60) == phase) {
          post(edge, each.session, segment);
        }
      }
      at_random(joins, [this, edge] { join(edge); });
      at_random(changes, [this, edge] { change(edge); });
      at_random(deliveries, [this, edge, segment] {
        const viewer& served = viewers_[edge][world.random() % viewers_[edge].size()];
        cluster[edge].edge->note_fetch(served.lease);
        cluster[edge].edge->note_delivery(1, served.session.session, {segment, 0});
      });
      if (churning && !kept_[edge].empty()) {
        add_viewer(edge, kept_[edge][world.random() % kept_[edge].size()], false);
      }
    }
    if (const auto totals = cluster[cluster.origins()[0]].accounts().totals_of(1)) {
      seen_.totals_age_ms =
          std::max(seen_.totals_age_ms, true_wall_offset_ms + world.now_ms() - totals->complete_as_of_ms);
    }
  }
  /// Within the next step.
  void at_random(double per_s, const std::function<void()>& act) {
    for (int made = 0; made < per_s / 10 && world.chance((per_s / 10) - made); ++made) {
      world.at(world.now_ms() + world.between(0, 99), act);
    }
  }
  void count_call(millis since_ms, bool succeeded) {
    seen_.calls_ms.push_back(world.now_ms() - since_ms);
    seen_.failed_calls += succeeded ? 0 : 1;
  }
  void join(node_id edge) {
    cluster[edge].edge->admit({.match = 1,
                               .member = world.random(),
                               .session = {0, 0, world.random()},
                               .max_sessions = 5,
                               .layout = sessions::member_layout::for_new_match(cluster.map().shards_size())},
                              [this, since_ms = world.now_ms()](const sessions::admission_result& result) {
                                count_call(since_ms, result.status == sessions::admission_status::admitted);
                              });
  }
  void change(node_id edge) {
    const viewer& changing = viewers_[edge][world.random() % viewers_[edge].size()];
    const session_claims session{.session = {changing.session.session.shard, 0, world.random()}, .match = 1};
    cluster[edge].edge->change(
        session,
        {.choice = {1, 1, 1}, .attempt = sessions::attempt_id{1, 1}, .arrived_ms = world[edge].now_ms()},
        [this, since_ms = world.now_ms()](const sessions::preferences_result& result) {
          count_call(since_ms, result.status == sessions::outcome::confirmed);
        });
  }
  void post(node_id edge, const session_claims& session, segment_number segment) {
    cluster[edge].edge->record(session, {{segment, 0, 0}},
                               [this, since_ms = world.now_ms()](const sessions::receipts_result& result) {
                                 seen_.failed_posts += result.status == sessions::outcome::confirmed ? 0 : 1;
                                 seen_.post_ms += static_cast<double>(world.now_ms() - since_ms);
                                 ++posts_;
                               });
  }

  std::vector<std::vector<viewer>> viewers_;  // by edge
  std::vector<std::vector<shard_id>> kept_;   // by their first fallback
  edge_work seen_;
  int posts_ = 0;
  int first_leases_ = 0;
};

TEST(ConstantWork, ViewersOfAnyShardAddNoLinksAndALostGatewayCostsThemNothing) {
  watched_network net(8, 6);
  const edge_work calm = net.measure(3);
  EXPECT_LE(calm.messages, 90);
  net.scatter_anywhere(10);
  net.world.run_for(1000);
  std::size_t strangers = 0;  // messages between sites that neither a shard nor two gateways account for
  net.world.filter = [&](node_id from, node_id to, rpc::channel, std::string_view) {
    const auto is_shared = [&](const cluster::shard_entry& shard) {
      return sessions::is_member(shard, from) && sessions::is_member(shard, to);
    };
    const bool gateways = from % 2 == 0 && to % 2 == 0;
    strangers +=
        from / 6 != to / 6 && !gateways && std::ranges::none_of(net.cluster.map().shards(), is_shared);
    return true;
  };
  net.world.run_for(1500);
  EXPECT_EQ(strangers, 0);

  for (const node_id gateway : {0, 8}) {
    net.world[gateway].pause();
  }
  const edge_work lost = net.measure(8);
  EXPECT_EQ(lost.lapses, 0);
  EXPECT_EQ(lost.failed_posts, 0);
  EXPECT_EQ(lost.to_origins, 0);
}

TEST(ConstantWork, ASlowNetworkAddsFewMessagesAndTotalsKeepComing) {
  watched_network net(8, 2);
  const edge_work calm = net.measure(4);
  net.world.network.jitter_ms = 1500;
  const edge_work slow = net.measure(30);
  EXPECT_GT(slow.lapses, 0);
  EXPECT_LE(slow.messages, 1.5 * calm.messages);
  EXPECT_LT(slow.totals_age_ms, 20'000);
  net.world.network.jitter_ms = 0;
  net.world.run_for(10'000);
  const edge_work after = net.measure(4);
  EXPECT_EQ(after.lapses, 0);
  EXPECT_LE(after.messages, 1.1 * calm.messages);
}

TEST(ConstantWork, ChangesOfPreferencesRideOnKeepalivesOnceTheyAreMany) {
  watched_network net(8, 2);
  const edge_work calm = net.measure(3);
  net.changes = 30;
  net.world.run_for(1000);
  const edge_work goal = net.measure(3);
  EXPECT_LE(goal.messages, 1.6 * calm.messages);
  EXPECT_EQ(goal.failed_calls, 0);
  EXPECT_LT(goal.call_ms(99), 800);
}

TEST(ConstantWork, DeliveriesShareTheRoundsEnvelopesWithStrangersToo) {
  watched_network net(8, 6);
  net.scatter_anywhere(10);
  net.world.run_for(1000);
  const edge_work without = net.measure(3);
  net.cluster.counts_deliveries = true;
  net.deliveries = 100;
  net.world.run_for(1000);
  const edge_work with = net.measure(3);
  EXPECT_LE(with.messages, 1.25 * without.messages);
  RecordProperty("messages", fmt::format("{:.0f} {:.0f}", without.messages, with.messages));
}

TEST(ConstantWork, ASurgeOfJoinsSharesTheGatewaysEnvelopes) {
  watched_network net(8, 6);
  net.joins = 60;
  const edge_work surge = net.measure(2);
  EXPECT_LE(surge.messages, 330);
  EXPECT_EQ(surge.failed_calls, 0);
  EXPECT_LT(surge.call_ms(99), 700);
}

TEST(ConstantWork, ReplicasTakeTurnsAtAShardThatIsOverdue) {
  sim_cluster cluster(1, {.sites = 7});
  ASSERT_LT(cluster.world.run_until([&] { return cluster.settled(); }, 5000), 5000);
  for (const node_id edge : cluster.edges()) {
    for (const node_id origin : cluster.origins()) {
      cluster.world.cut_one_way(edge, origin);
    }
  }
  cluster.world.run_for(4000);
  std::set<std::uint64_t> rounds;
  cluster.world.filter = [&](node_id, node_id, rpc::channel, std::string_view bytes) {
    sessions::wire::envelope sent;
    sent.ParseFromString(std::string(bytes));
    for (const sessions::wire::request& request : sent.requests()) {
      if (request.shard() == 0 && request.has_compare()) {
        rounds.insert(request.id());
      }
    }
    return true;
  };
  cluster.world.run_for(10'000);
  EXPECT_GT(rounds.size(), 12);  // so the others do try
  EXPECT_LE(rounds.size(), 27);  // the first replica's ten, and four turns in five
}

void print_work(std::string_view story, const edge_work& work) {
  fmt::print("| {} | {:.0f} ({:.0f}) | {:.0f} ({}) | {:.1f} | {} | {:.0f} ({}) | {:.0f} | {:.1f} |\n", story,
             work.messages, work.most_messages, work.links, work.most_links, work.to_origins, work.lapses,
             work.post_ms, work.failed_posts, work.first_lease_ms,
             static_cast<double>(work.totals_age_ms) / 1000);
  static_cast<void>(std::fflush(stdout));
}

void print_calls(std::string_view story, const edge_work& work) {
  fmt::print("| {} | {:.0f} ({:.0f}) | {:.0f} ({}) | {}, {} | {} of {} |\n", story, work.messages,
             work.most_messages, work.links, work.most_links, work.call_ms(50), work.call_ms(99),
             work.failed_calls, work.calls_ms.size());
  static_cast<void>(std::fflush(stdout));
}

TEST(ConstantWork, DISABLED_WithJoinsAndChanges) {
  watched_network net(20, 25);
  print_calls("Calm", net.measure(2));
  net.changes = 12;
  net.world.run_for(2000);
  print_calls("12 changes a second", net.measure(2));
  net.changes = 0;
  net.world.run_for(1000);
  for (const double joins : {1, 6, 60}) {
    net.joins = joins;
    print_calls(fmt::format("{} joins a second", joins), net.measure(3));
  }
}

TEST(ConstantWork, DISABLED_ThroughFaults) {
  watched_network net(20, 10);
  print_work("Calm", net.measure(6));
  net.lose_site(0);
  net.lose_site(1);
  print_work("Two sites are lost", net.measure(6));
  net.world.run_for(30'000);
  print_work("Half a minute later", net.measure(6));
  net.world.network.jitter_ms = 1500;
  print_work("Every message takes up to 1.5 s more", net.measure(10));
}

TEST(ConstantWork, DISABLED_WithScatteredViewers) {
  watched_network net(20, 10);
  net.scatter_to_fallbacks(8);
  net.world.run_for(2000);
  print_work("Viewers of eight other shards that it keeps", net.measure(6));
  net.churning = true;
  print_work("And ten more of those come each second", net.measure(6));
  net.churning = false;
  net.scatter_anywhere(10);
  print_work("Viewers of ten shards from anywhere come too", net.measure(2));
  print_work("And stay", net.measure(6));
  net.world.network.jitter_ms = 1500;
  print_work("And every message takes up to 1.5 s more", net.measure(10));
}

}  // namespace
}  // namespace touchline::testing
