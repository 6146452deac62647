// Preferences and impressions on real processes and disks, as viewers and operators see them.
#include <sys/resource.h>

#include <regex>

#include "support/live_match.h"
#include "util/files.h"

namespace touchline::testing {
namespace {

constexpr std::string_view other_choice = R"({"language":"es","stats":"radar","sponsor":"kestrel"})";
constexpr segment_number segments = 4;
constexpr rlim_t less_than_a_page = 8000;

/// One viewer, who has been sent every segment of a short match and has acknowledged the first.
class watched_match {
 public:
  watched_match(std::uint32_t sites, std::uint32_t machines) : cluster(sites, machines) {
    cluster.create_match("final");
    for (segment_number number = 0; number < segments; ++number) {
      cluster.publish_segment("final", number, "video", wall_ms() + number);
    }
    const std::string url = cluster.join("s0-m0", "final").at("urls").at(0);
    path_ = http::split_url(url).target;
    for (segment_number number = 0; number < segments; ++number) {
      receipts_.push_back(receipt_in(http("GET", fmt::format("{}/{}.m4s", url, number))));
    }
    EXPECT_EQ(acknowledge("s0-m0", 0), 200);
  }

  static std::string receipt_in(const answer& got) {
    std::smatch found;
    return std::regex_search(got.body, found, std::regex(R"re("receipt":"([^"]+)")re")) ? found.str(1) : "";
  }
  [[nodiscard]] answer ask(const std::string& edge, std::string_view verb, const std::string& resource,
                           std::string_view body = {}) const {
    return http(verb, cluster.url(edge) + path_ + resource, {}, body);
  }
  [[nodiscard]] int acknowledge(const std::string& edge, segment_number number) const {
    return ask(edge, "POST", "/acks", util::dump({{"receipts", {receipts_.at(number)}}})).status;
  }
  /// Once the node's totals cover this moment.
  [[nodiscard]] util::json total_at(const std::string& node) const {
    const millis since_ms = wall_ms();
    util::json totals;
    const bool covered = eventually([&] {
      totals = cluster.operate(node, "/v1/matches/final/impressions").json();
      return totals.contains("complete_as_of") && totals["complete_as_of"] >= since_ms;
    });
    return covered ? totals["total"] : totals;
  }
  [[nodiscard]] std::string sponsor_at(const std::string& edge) const {
    const answer got = ask(edge, "GET", "/preferences");
    return got.status == 200 ? got.json()["sponsor"].get<std::string>() : got.body;
  }
  [[nodiscard]] bool logged(const std::string& node, std::string_view words) const {
    return util::read_file(cluster.log_file(node)).find(words) != std::string::npos;
  }
  [[nodiscard]] std::filesystem::path data_of(const std::string& node) const {
    return cluster.file().node(node).data_dir;
  }
  /// Writes beyond this offset in any file fail, as they do on a full disk.
  void limit_files(const std::string& node, rlim_t bytes) const {
    const rlimit limit{bytes, RLIM_INFINITY};
    ASSERT_EQ(prlimit(cluster.file().node(node).pid, RLIMIT_FSIZE, &limit, nullptr), 0);
  }

  running_cluster cluster;

 private:
  std::string path_;
  std::vector<std::string> receipts_;
};

TEST(ledger, full_disks_confirm_nothing_keep_serving_video_and_heal) {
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

TEST(ledger, each_disk_in_turn_is_corrupted_or_emptied_and_nothing_is_lost) {
  watched_match match(3, 1);
  ASSERT_EQ(match.ask("s0-m0", "PUT", "/preferences", other_choice).status, 200);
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

TEST(ledger, an_ended_match_keeps_its_totals_when_the_whole_cluster_is_killed) {
  watched_match match(3, 2);
  ASSERT_EQ(match.ask("s1-m0", "PUT", "/preferences", other_choice).status, 200);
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

TEST(ledger, a_dead_site_is_replaced_within_50_s_and_then_another_may_die) {
  watched_match match(4, 1);
  ASSERT_EQ(match.ask("s0-m0", "PUT", "/preferences", other_choice).status, 200);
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
