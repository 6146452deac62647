// Preferences and impressions on real processes and disks, as viewers and operators see them.
#include "cluster_processes/watched_match.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

constexpr rlim_t less_than_a_page = 8000;

TEST(session_store, full_disks_confirm_nothing_keep_serving_video_and_heal) {
  watched_match match(3, 1);
  match.limit_files("s0-m0", less_than_a_page);
  EXPECT_EQ(match.acknowledge("s0-m0", 1), 200);  // the other two are a majority

  match.limit_files("s1-m0", less_than_a_page);
  EXPECT_EQ(match.acknowledge("s0-m0", 2), 503);
  EXPECT_EQ(match.acknowledge("s0-m0", 2), 503);
  EXPECT_EQ(match.acknowledge("s2-m0", 2), 503);
  EXPECT_NE(watched_match::receipt_in(match.ask("s0-m0", "GET", "/3.m4s")), "");
  EXPECT_TRUE(match.logged("s1-m0", "confirms nothing"));
  EXPECT_EQ(metric(match.cluster, "s1-m0", "touchline_ledger_disk_behind"), 1);

  match.limit_files("s0-m0", RLIM_INFINITY);
  match.limit_files("s1-m0", RLIM_INFINITY);
  match.cluster.kill("s2-m0");
  EXPECT_TRUE(eventually([&] { return match.acknowledge("s0-m0", 2) == 200; }));
  EXPECT_EQ(match.total_at("s0-m0"), 3);
}

TEST(session_store, each_disk_in_turn_is_corrupted_or_emptied_and_nothing_is_lost) {
  watched_match match(3, 1);
  ASSERT_EQ(put_preferences(match.url_at("s0-m0"), other_choice).status, 200);
  for (const std::string edge : {"s0-m0", "s1-m0", "s2-m0"}) {
    match.cluster.kill(edge);
    if (edge == "s1-m0") {
      std::filesystem::remove_all(match.data_of(edge));
    } else {
      for (const char* file : {"feed.state", "ledger.db-wal", "ledger.db-shm"}) {
        std::filesystem::remove(match.data_of(edge) / file);
      }
      util::write_file(match.data_of(edge) / "ledger.db", util::random_bytes(50'000));
    }
    match.cluster.restart(edge);
    match.cluster.wait_until_healthy();
    EXPECT_EQ(match.logged(edge, "file is corrupt"), edge != "s1-m0");
  }
  EXPECT_EQ(match.sponsor_at("s1-m0"), "kestrel");
  EXPECT_EQ(match.total_at("s2-m0"), 1);
}

TEST(session_store, a_match_that_lost_impressions_does_not_stop_a_revocation_in_another) {
  watched_match match(1, 1);
  match.cluster.kill("s0-m0");
  std::filesystem::remove_all(match.data_of("s0-m0"));
  match.cluster.restart("s0-m0");
  match.cluster.wait_until_healthy();
  match.cluster.create_match("replay");
  match.cluster.publish_segment("replay", 0, "video");
  const util::json joined = match.cluster.join("s0-m0", "replay");
  const std::string segment = joined.at("urls").at(0).get<std::string>() + "/0.m4s";
  ASSERT_TRUE(
      eventually([&] { return !match.cluster.operate("origin0", "/v1/status").json()["lost"].empty(); }));
  EXPECT_EQ(
      run_program({"revoke", "--cluster", match.cluster.dir(), "--session", joined.at("session")}).status, 0);
  EXPECT_TRUE(eventually([&] { return http("GET", segment).status == 403; }));
}

TEST(session_store, an_ended_match_keeps_its_totals_when_the_whole_cluster_is_killed) {
  watched_match match(3, 2);
  ASSERT_EQ(put_preferences(match.url_at("s1-m0"), other_choice).status, 200);
  match.cluster.end_match("final");
  ASSERT_EQ(match.acknowledge("s2-m1", 1), 200);
  const std::vector<ctl::node_record> nodes = match.cluster.file().nodes;
  for (const ctl::node_record& node : nodes) {
    match.cluster.kill(node.name);
  }
  for (const ctl::node_record& node : nodes) {
    match.cluster.restart(node.name);
  }
  match.cluster.wait_until_healthy();
  EXPECT_EQ(match.sponsor_at("s2-m0"), "kestrel");
  EXPECT_EQ(match.acknowledge("s1-m1", 1), 200);
  EXPECT_EQ(match.total_at("origin1"), 2);
  EXPECT_EQ(match.total_at("s0-m1"), 2);
}

TEST(session_store, a_dead_site_is_replaced_within_50_s_and_then_another_may_die) {
  watched_match match(4, 1);
  ASSERT_EQ(put_preferences(match.url_at("s0-m0"), other_choice).status, 200);
  match.cluster.kill("s0-m0");
  const auto replaced = [&] {
    const util::json map = match.cluster.operate("origin0", "/v1/cluster").json();
    return std::ranges::any_of(map.at("nodes"), [](const util::json& node) {
      return node.at("name") == "s0-m0" && node.at("shards") == 0;
    });
  };
  ASSERT_TRUE(eventually(replaced, 50'000));
  match.cluster.kill("s1-m0");
  EXPECT_EQ(match.acknowledge("s2-m0", 1), 200);
  EXPECT_EQ(match.sponsor_at("s3-m0"), "kestrel");
  EXPECT_EQ(match.total_at("s3-m0"), 2);
}

}  // namespace
}  // namespace touchline::testing
