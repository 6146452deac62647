// Data that outlives its cluster or its store, and clusters that share an etcd.
#include <gmock/gmock.h>

#include <csignal>

#include "faults/disks.h"
#include "support/earn_impression.h"
#include "support/outside_etcd.h"
#include "support/program.h"
#include "util/files.h"

namespace touchline::testing {
namespace {

namespace fs = std::filesystem;
using ctl::process_role;
using ::testing::HasSubstr;

void expect_no_trace_of(const std::string& old_session, const running_cluster& cluster) {
  cluster.create_match("other");
  // A match that begins before the origins know of an emptied disk is rightly reported as at risk.
  EXPECT_EQ(settled_total(cluster, "s0-m0", "other"), 0);
  cluster.publish_segment("other", 0, "new video");
  for (const std::string& edge : cluster.file().names(process_role::edge)) {
    EXPECT_EQ(settled_total(cluster, edge, "other"), 0);
    EXPECT_EQ(http("GET", cluster.url(edge) + old_session + "/0.m4s").status, 401);
    EXPECT_TRUE(fs::exists(fs::path(cluster.file().node(edge).data_dir) / "set-aside"));
  }
  const std::string url = cluster.join("s0-m0", "other").at("urls").at(0);
  EXPECT_TRUE(http("GET", url + "/0.m4s").body.ends_with("new video"));
}

/// Leaves the fresh cluster's edge down, with the disk of another cluster. Gives a session of that one.
std::string take_an_old_clusters_disk(running_cluster& fresh) {
  running_cluster old(1, 1);
  std::string old_session = earn_an_impression(old);
  old.kill("s0-m0");
  fresh.kill("s0-m0");
  fs::remove_all(fresh.file().node("s0-m0").data_dir);
  fs::rename(old.file().node("s0-m0").data_dir, fresh.file().node("s0-m0").data_dir);
  return old_session;
}

TEST(identity, a_new_cluster_sets_aside_the_data_that_an_old_one_left) {
  running_cluster fresh(1, 1);
  const std::string old_session = take_an_old_clusters_disk(fresh);
  fresh.restart("s0-m0");
  expect_no_trace_of(old_session, fresh);
}

TEST(identity, a_match_that_began_before_the_old_data_was_set_aside_counts_none_of_it) {
  running_cluster fresh(1, 1);
  const std::string old_session = take_an_old_clusters_disk(fresh);
  fresh.create_match("other");
  fresh.publish_segment("other", 0, "new video");
  fresh.restart("s0-m0");
  const std::string totals = "/v1/matches/other/impressions";
  EXPECT_TRUE(eventually([&] {
    const answer got = fresh.operate("s0-m0", totals);
    EXPECT_TRUE(got.status != 200 || got.json()["total"] == 0) << got.body;
    return got.body.find("may be too low") != std::string::npos;
  }));
  util::json left;
  ASSERT_TRUE(eventually(
      [&] { return (left = fresh.operate("s0-m0", totals + "?partial=true").json()).contains("total"); }));
  EXPECT_EQ(left["total"], 0);
  EXPECT_EQ(left["lost_at_least"], 0);
  EXPECT_EQ(http("GET", fresh.url("s0-m0") + old_session + "/0.m4s").status, 401);
  const std::string url = fresh.join("s0-m0", "other").at("urls").at(0);
  EXPECT_TRUE(http("GET", url + "/0.m4s").body.ends_with("new video"));
}

TEST(identity, a_ledger_file_that_is_copied_from_another_cluster_is_set_aside) {
  running_cluster old(1, 1);
  earn_an_impression(old);
  running_cluster fresh(1, 1);
  old.kill("s0-m0");
  fresh.kill("s0-m0");
  for (const char* file : {"/ledger.db", "/ledger.db-wal"}) {
    fs::rename(old.file().node("s0-m0").data_dir + file, fresh.file().node("s0-m0").data_dir + file);
  }
  fresh.restart("s0-m0");
  fresh.create_match("other");
  EXPECT_EQ(settled_total(fresh, "s0-m0", "other"), 0);
  EXPECT_THAT(util::read_file(fresh.log_file("s0-m0")), HasSubstr("ledger.db.set-aside."));
}

TEST(identity, running_nodes_keep_their_store_until_recover_empty_and_then_forget_it) {
  running_cluster cluster(2, 2);
  const std::string old_session = earn_an_impression(cluster);
  for (const std::string& member : cluster.file().names(process_role::etcd)) {
    cluster.kill(member);
    const std::string data_dir = cluster.file().node(member).data_dir;
    ASSERT_EQ(faults::wipe_disk(data_dir), "");
    fs::remove(data_dir + ".enrolled");
  }
  for (const std::string& member : cluster.file().names(process_role::etcd)) {
    cluster.restart(member);
  }
  for (const std::string& origin : cluster.file().names(process_role::origin)) {
    ASSERT_TRUE(eventually([&] {
      return http("GET", cluster.url(origin) + "/healthz").body.find("recover empty") != std::string::npos;
    })) << origin;
  }
  EXPECT_EQ(http("PUT", cluster.url("origin0") + "/v1/matches/other", cluster.file().operator_token,
                 small_catalogue)
                .status,
            503)
      << "no store has been founded";
  for (const std::string& edge : cluster.file().names(process_role::edge)) {
    EXPECT_FALSE(fs::exists(fs::path(cluster.file().node(edge).data_dir) / "set-aside")) << edge;
  }
  ASSERT_EQ(run_program({"recover", "empty", cluster.file().node("origin0").data_dir}).status, 0);
  expect_no_trace_of(old_session, cluster);
}

TEST(identity, an_emptied_edge_that_reaches_nobody_does_not_disown_a_session) {
  running_cluster cluster(1, 1);
  cluster.create_match("final");
  const std::string url = cluster.join("s0-m0", "final").at("urls").at(0);
  cluster.kill("s0-m0");
  fs::remove_all(cluster.file().node("s0-m0").data_dir);
  for (const std::string& origin : cluster.file().names(process_role::origin)) {
    cluster.signal(origin, SIGSTOP);
  }
  cluster.restart("s0-m0");
  int status = 0;
  ASSERT_TRUE(eventually([&] { return (status = http("GET", url + "/preferences").status) != 0; }));
  EXPECT_EQ(status, 503);

  for (const std::string& origin : cluster.file().names(process_role::origin)) {
    cluster.signal(origin, SIGCONT);
  }
  cluster.wait_until_healthy();
  EXPECT_EQ(http("GET", cluster.url("s0-m0") + "/v1/s/forged/preferences").status, 401);
}

TEST(identity, two_clusters_share_an_etcd_and_its_default_prefix) {
  const outside_etcd shared;
  const running_cluster first({.sites = 1, .machines = 1, .etcd = shared.settings()});
  const running_cluster second({.sites = 1, .machines = 1, .etcd = shared.settings()});
  for (const running_cluster* cluster : {&first, &second}) {
    cluster->create_match("final");
    cluster->publish_segment("final", 0, cluster->url("s0-m0"));
  }
  for (const running_cluster* cluster : {&first, &second}) {
    EXPECT_EQ(cluster->operate("origin0", "/v1/cluster").json()["nodes"][0]["url"], cluster->url("s0-m0"));
    const std::string url = cluster->join("s0-m0", "final").at("urls").at(0);
    EXPECT_TRUE(http("GET", url + "/0.m4s").body.ends_with(cluster->url("s0-m0")));
  }
}

TEST(identity, origins_found_no_second_store_in_an_etcd_that_has_lost_theirs) {
  const outside_etcd outside;
  const running_cluster cluster({.sites = 1, .machines = 1, .etcd = outside.settings()});
  const util::json all_keys{{"key", absl::Base64Escape("/")}, {"range_end", absl::Base64Escape("0")}};
  outside.call("/v3/kv/deleterange", all_keys);
  EXPECT_EQ(http("PUT", cluster.url("origin0") + "/v1/matches/final", cluster.file().operator_token,
                 small_catalogue)
                .status,
            503);
  EXPECT_EQ(http("GET", cluster.url("origin0") + "/healthz").status, 503);
  EXPECT_FALSE(outside.call("/v3/kv/range", all_keys).contains("kvs"));
}

}  // namespace
}  // namespace touchline::testing
