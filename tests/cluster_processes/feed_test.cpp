#include <csignal>

#include "local/private_network.h"
#include "support/live_match.h"

namespace touchline::testing {
namespace {

using ctl::process_role;

double bases_from(const running_cluster& cluster, const std::string& site, const std::string& sender) {
  double sum = 0;
  for (const std::string& machine : cluster.file().machines_of(site)) {
    sum +=
        metric(cluster, machine, fmt::format("touchline_base_segments_received_total{{from=\"{}\"", sender));
  }
  return sum;
}

double over_edges(const running_cluster& cluster, const std::string& series) {
  double sum = 0;
  for (const std::string& edge : cluster.file().names(process_role::edge)) {
    sum += metric(cluster, edge, series);
  }
  return sum;
}

void expect_undisturbed(const live_match& match) {
  EXPECT_EQ(match.total(&loyal_viewer::failures), 0);
  EXPECT_EQ(match.total(&loyal_viewer::moves), 0);
  EXPECT_EQ(match.total(&loyal_viewer::plain), 0);
}

TEST(feed, a_site_takes_each_base_once_and_outlives_a_frozen_and_a_dead_relay) {
  running_cluster cluster(3, 4);
  live_match match(cluster);
  match.place_viewers({"s0-m2", "s0-m3"});
  ASSERT_TRUE(match.play(2));
  const double before = bases_from(cluster, "s0", "origin");
  ASSERT_TRUE(match.play(3));
  EXPECT_EQ(bases_from(cluster, "s0", "origin") - before, 3);

  cluster.signal("s0-m0", SIGSTOP);
  ASSERT_TRUE(match.play(4));
  cluster.signal("s0-m0", SIGCONT);
  ASSERT_TRUE(match.play(4));
  cluster.kill("s0-m0");
  ASSERT_TRUE(match.play(4));
  cluster.restart("s0-m0");
  cluster.wait_until_healthy();
  ASSERT_TRUE(match.play(4));
  expect_undisturbed(match);
}

TEST(feed, a_site_that_has_lost_the_origins_lives_on_its_neighbours) {
  if (const std::string obstacle = local::enter_private_network(); !obstacle.empty()) {
    GTEST_SKIP() << "partitions cannot be made here: " << obstacle;
  }
  running_cluster cluster(3, 2);
  live_match match(cluster);
  match.place_viewers({"s0-m0", "s0-m1"});
  ASSERT_TRUE(match.play(1));

  local::partition cut;
  for (const ctl::node_record& node : cluster.file().nodes) {
    if (node.site == "s0" || node.role == process_role::origin) {
      (node.site == "s0" ? cut.inside : cut.outside).insert(node.host);
    }
  }
  ASSERT_EQ(local::set_partitions({cut}), "");
  EXPECT_TRUE(match.play(8));
  EXPECT_GE(bases_from(cluster, "s0", "neighbour"), 8);
  ASSERT_EQ(local::set_partitions({}), "");
  EXPECT_TRUE(match.play(8));
  expect_undisturbed(match);
}

TEST(feed, the_encoder_stalls_for_seven_seconds_and_no_viewer_fails_over) {
  running_cluster cluster(2, 2);
  live_match match(cluster);
  match.place_viewers(cluster.file().names(process_role::edge));
  ASSERT_TRUE(match.play(1));
  std::this_thread::sleep_for(std::chrono::seconds(7));
  ASSERT_TRUE(match.play(4));
  expect_undisturbed(match);
}

TEST(feed, every_origin_is_down_for_twenty_seconds_and_there_is_no_retry_storm) {
  running_cluster cluster(3, 2);
  live_match match(cluster);
  ASSERT_TRUE(match.play(1));
  const auto messages_in = [&](int seconds) {
    const std::string series = R"(touchline_mesh_messages_total{channel="feed",direction="sent")";
    const double before = over_edges(cluster, series);
    std::this_thread::sleep_for(std::chrono::seconds(seconds));
    return over_edges(cluster, series) - before;
  };
  const double usual = messages_in(2) * 10;
  ASSERT_GT(usual, 0);

  const std::vector<std::string> origins = cluster.file().names(process_role::origin);
  std::ranges::for_each(origins, [&](const std::string& name) { cluster.kill(name); });
  EXPECT_LT(messages_in(20), usual * 1.25);
  constexpr int relay_links = 6 * 3;
  EXPECT_LT(over_edges(cluster, "touchline_mesh_failures_total"), 20 * relay_links * 3)
      << "three dials a second";
  EXPECT_EQ(cluster.operate("s1-m1", "/healthz").status, 503);

  std::ranges::for_each(origins, [&](const std::string& name) { cluster.restart(name); });
  cluster.wait_until_healthy();
  const util::json map = cluster.operate("origin0", "/v1/cluster").json();
  EXPECT_TRUE(std::ranges::all_of(map.at("nodes"),
                                  [](const util::json& node) { return node.at("state") == "active"; }));
  match.place_viewers({"s0-m0", "s2-m1"});
  ASSERT_TRUE(match.play(2));
  expect_undisturbed(match);
}

}  // namespace
}  // namespace touchline::testing
