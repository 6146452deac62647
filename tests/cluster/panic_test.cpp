// When an edge decides that the whole network is slow, and when it must not.
#include <gtest/gtest.h>

#include <deque>

#include "cluster/peer_health.h"
#include "sessions/test_map.h"
#include "support/fake_world.h"

namespace touchline::testing {
namespace {

/// Edges that have nothing but their health, each of which sends keepalives to all those of other sites.
class keepalive_network {
 public:
  keepalive_network(std::uint32_t sites, std::uint32_t machines) : machines_(machines) {
    const cluster::cluster_map map = test_map(sites, machines);
    for (node_id id = 0; id < sites * machines; ++id) {
      std::vector<node_id> others;
      for (node_id other = 0; other < sites * machines; ++other) {
        if (other / machines != id / machines) {
          others.push_back(other);
        }
      }
      edges_.emplace_back(world[id], world[id], views_.emplace_back(id, map), site_)
          .send_keepalives_to(others);
    }
    world.run_for(5000);
  }

  [[nodiscard]] bool panicking() const { return edges_.front().panicking(); }
  [[nodiscard]] millis alarm_after_ms(node_id peer) const { return edges_.front().alarm_after_ms(peer); }
  bool panics_within(millis span_ms) {
    return world.run_until([this] { return panicking(); }, span_ms) <= span_ms;
  }
  void freeze(node_id machine, millis for_ms) {
    world[machine].pause();
    world.at(world.now_ms() + for_ms, [this, machine] { world[machine].resume(); });
  }
  void freeze_site(site_id site, millis for_ms) {
    for (node_id machine = 0; machine < machines_; ++machine) {
      freeze((site * machines_) + machine, for_ms);
    }
  }

  fake_world world{1};

 private:
  struct no_gossip final : cluster::gossip {
    void tell_site(cluster::topic /*about*/, std::string /*bytes*/) override {}
    void on_site_message(cluster::topic /*about*/, cluster::gossip_handler /*handler*/) override {}
    void tell_origins(cluster::topic /*about*/, std::string /*bytes*/) override {}
    void on_broadcast(cluster::topic /*about*/, cluster::gossip_handler /*handler*/) override {}
    [[nodiscard]] bool alive(node_id /*peer*/) const override { return true; }
  };

  std::uint32_t machines_;
  no_gossip site_;
  std::deque<cluster::map_view> views_;
  std::deque<cluster::peer_health> edges_;
};

TEST(panic, begins_when_the_network_is_slow_and_ends_once_it_is_calm) {
  const prometheus::Gauge& shown = util::gauge("touchline_panicking", "");
  keepalive_network net(9, 1);
  EXPECT_FALSE(net.panics_within(10'000));
  net.world.filter = [&net](node_id, node_id, rpc::channel, std::string_view) {
    return net.world.chance(0.3);
  };
  ASSERT_TRUE(net.panics_within(2000));
  EXPECT_GT(net.world.run_until([&net] { return !net.panicking(); }, 20'000), 20'000);
  EXPECT_EQ(shown.Value(), 9);

  net.world.filter = nullptr;
  EXPECT_LE(net.world.run_until([&net] { return !net.panicking(); }, 20'000), 9000);
  EXPECT_FALSE(net.panics_within(10'000));
  EXPECT_EQ(shown.Value(), 0);
}

TEST(panic, begins_when_everyone_falls_silent_at_once) {
  keepalive_network net(6, 2);
  net.world.isolate({0, 1});
  EXPECT_TRUE(net.panics_within(600));
}

TEST(panic, is_not_caused_by_the_sites_that_may_be_lost_and_a_hiccup_in_another) {
  for (const std::uint32_t sites : {3, 4, 5, 6, 9}) {
    for (const millis lost_ms : {1000, 30'000}) {
      keepalive_network net(sites, 2);
      net.freeze_site(1, 600);
      net.freeze_site(2, lost_ms);
      if (sites >= 5) {
        net.freeze_site(3, lost_ms);
      }
      EXPECT_FALSE(net.panics_within(40'000)) << sites << " sites";
    }
  }
}

TEST(panic, is_not_caused_by_a_few_slow_machines_in_many_sites) {
  keepalive_network net(9, 3);
  for (site_id site = 1; site < 9; ++site) {
    net.freeze(site * 3, 1000);
  }
  EXPECT_FALSE(net.panics_within(10'000));
}

TEST(panic, a_gap_that_many_peers_have_just_had_raises_no_alarm_in_another) {
  keepalive_network net(9, 1);
  const millis calm_ms = net.alarm_after_ms(8);
  for (const node_id peer : {1, 2, 3, 4}) {
    EXPECT_EQ(net.alarm_after_ms(8), calm_ms);
    net.world.run_until([&] { return net.world.now_ms() % 200 == 110; }, 200);  // just after its keepalive
    net.freeze(peer, 350);
    net.world.run_for(400);
  }
  EXPECT_GT(net.alarm_after_ms(8), calm_ms + 200);
  EXPECT_FALSE(net.panicking());
}

TEST(panic, is_not_caused_by_a_stall_of_the_edge_itself) {
  keepalive_network net(9, 1);
  net.freeze(0, 1500);
  EXPECT_FALSE(net.panics_within(10'000));
}

}  // namespace
}  // namespace touchline::testing
