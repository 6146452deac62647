#include "admin/status.h"

#include <gtest/gtest.h>

#include "support/fake_world.h"
#include "util/json.h"

namespace touchline::admin {
namespace {

using util::json;

/// Both ends of the gossip between edge 0 and an origin.
struct wire : cluster::gossip, cluster::broadcaster {
  void tell_site(cluster::topic, std::string) override {}
  void on_site_note(cluster::topic, cluster::note_handler) override {}
  void tell_origins(cluster::topic, std::string bytes) override {
    if (connected) {
      to_origin(0, bytes);
    }
  }
  void on_bulletin(cluster::topic, cluster::note_handler) override {}
  [[nodiscard]] bool alive(node_id) const override { return true; }
  void on_report(cluster::topic, cluster::note_handler handler) override { to_origin = std::move(handler); }
  void announce(cluster::topic, std::string) override { ++announcements; }

  cluster::note_handler to_origin;
  bool connected = true;
  int announcements = 0;
};

/// Edge 0 in site a, edge 1 in site b, and origin 2.
cluster::cluster_map two_sites() {
  cluster::cluster_map map;
  for (const char* name : {"a", "b"}) {
    map.add_nodes()->set_site(map.sites_size());
    map.add_sites()->set_name(name);
  }
  map.mutable_nodes(0)->set_name("a-m0");
  map.add_nodes()->set_role(cluster::origin);
  return map;
}

class Status : public ::testing::Test {
 protected:
  [[nodiscard]] json picture() const { return json::parse(origin.picture()); }

  testing::fake_world world{1};
  wire link;
  cluster::map_view view{2, two_sites()};
  edge_figures figures{.viewers = 70, .capacity = 100, .guests = {{1, 20}}, .current = true};
  origin_status origin{world[2], view, link, [] { return std::vector<match_figures>{}; }};
  edge_status edge{world[0], link, [this] { return figures; }};
};

TEST_F(Status, ShowsLoadSpillAndWaitsOfTheLastFourSeconds) {
  world.run_for(5500);
  figures.segments_sent = 200;
  figures.plain_sent = 50;
  for (int viewer = 0; viewer < 200; ++viewer) {
    edge.record_wait(viewer < 195 ? 9 : 280);
  }
  world.run_for(1000);
  const json site = picture()["sites"][0];
  EXPECT_EQ(site["state"], "full");
  EXPECT_EQ(site["viewers"], 70);
  EXPECT_EQ(site["guests"], json({{"b", 20}}));
  EXPECT_EQ(site["wait_p50_ms"], 10);
  EXPECT_EQ(site["wait_p99_ms"], 300);
  EXPECT_EQ(site["segments_per_s"], 50);
  EXPECT_EQ(site["plain_share"], 0.25);
  EXPECT_EQ(picture()["network"]["state"], "degraded");

  world.run_for(4000);
  EXPECT_EQ(picture()["sites"][0]["state"], "ok");
  EXPECT_EQ(picture()["sites"][0]["wait_p99_ms"], nullptr);
  EXPECT_EQ(link.announcements, 0) << "nobody asked an edge";
}

TEST_F(Status, ASilentMachinesFiguresAreDroppedNotRepeated) {
  world.run_for(1500);
  link.connected = false;
  world.run_for(3000);
  const json site = picture()["sites"][0];
  EXPECT_EQ(site["state"], "down");
  EXPECT_EQ(site["viewers"], 0);
  EXPECT_EQ(site["silent"], json::array({"a-m0"}));
}

}  // namespace
}  // namespace touchline::admin
