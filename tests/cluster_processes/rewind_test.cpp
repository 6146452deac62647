// A match of fourteen minutes, published at once, and viewers who go back in it.
#include <gmock/gmock.h>

#include <csignal>

#include "cluster_processes/watched_match.h"
#include "support/earn_impression.h"
#include "support/jwt.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

using ::testing::AllOf;
using ::testing::ElementsAre;
using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;

class rewinding : public ::testing::Test {
 protected:
  static constexpr segment_number segments = 420;
  static constexpr std::array origins{"origin0", "origin1", "origin2"};

  void play_match(std::uint32_t rewind_s) {
    util::json catalogue = util::json::parse(small_catalogue);
    catalogue["rewind_s"] = rewind_s;
    cluster.create_match("cup", catalogue.dump());
    const millis kickoff_ms = wall_ms() - segments;
    cluster.publish_events(
        "cup", fmt::format(R"({{"seq":1,"time":{},"type":"goal","team":"home"}})", kickoff_ms + 50));
    for (segment_number number = 0; number < segments; ++number) {
      cluster.publish_segment("cup", number, fmt::format("video {}", number), kickoff_ms + number);
      // Real video would give the archive five minutes.
      if (number % 140 == 139) {
        ASSERT_TRUE(
            eventually([&] { return std::filesystem::exists(page_at("origin0", (number / 32) - 1)); }));
      }
    }
    ASSERT_TRUE(eventually([&] { return sum_at_origins("touchline_archive_waiting_segments") == 0; }));
    ASSERT_TRUE(eventually([&] { return join().at("next_segment") == segments - 1; }));
  }
  util::json join() {
    util::json joined = cluster.join("s0-m0", "cup");
    path = http::split_url(joined.at("urls").at(0).get<std::string>()).target;
    return joined;
  }
  /// As a player, it asks again after 503.
  [[nodiscard]] answer get(const std::string& edge, const std::string& resource) const {
    answer got;
    eventually([&] { return (got = http("GET", cluster.url(edge) + path + "/" + resource)).status != 503; });
    return got;
  }
  void watch(const std::string& edge, segment_number number) const {
    const answer got = get(edge, fmt::format("{}.m4s", number));
    EXPECT_THAT(got.body, EndsWith(fmt::format("video {}", number)));
    EXPECT_EQ(http("POST", cluster.url(edge) + path + "/acks", {},
                   util::dump({{"receipts", {receipt_in(got.body)}}}))
                  .status,
              200);
  }
  [[nodiscard]] double sum_at_origins(const std::string& series) const {
    double sum = 0;
    for (const char* origin : origins) {
      sum += metric(cluster, origin, series);
    }
    return sum;
  }
  [[nodiscard]] std::filesystem::path page_at(const std::string& origin, std::uint32_t page) const {
    return std::filesystem::path(cluster.file().node(origin).data_dir) /
           fmt::format("archive-1/1/{:09}", page);
  }

  running_cluster cluster{
      {.sites = 3, .machines = 2, .capacity = 100, .steppable_clocks = true, .step_hold_ms = 0}};
  std::string path;
};

TEST_F(rewinding, shows_present_choices_with_that_moments_events_and_counts_a_segment_once) {
  play_match(800);
  for (const char* edge : {"s0-m0", "s0-m1"}) {
    cluster.restart(edge);  // these small segments would all stay in its cache of live video
  }
  cluster.wait_until_healthy();
  EXPECT_EQ(get("s0-m0", "18.m4s").status, 410);
  watch("s0-m0", 19);
  watch("s0-m1", 19);
  EXPECT_EQ(sum_at_origins("touchline_archive_blobs_sent_total"), 1);

  ASSERT_EQ(put_preferences(cluster.url("s0-m0") + path, other_choice).status, 200);
  for (const char* node : {"s0-m0", "s0-m1", "origin0"}) {
    cluster.kill(node);
  }
  EXPECT_THAT(get("s1-m0", "49.m4s").body, AllOf(HasSubstr(R"("feed_seq":0)"), HasSubstr("kestrel")));
  EXPECT_THAT(get("s1-m0", "50.m4s").body, AllOf(HasSubstr(R"("feed_seq":1)"), HasSubstr("kestrel")));
  watch("s1-m0", 19);
  watch("s1-m0", 300);
  EXPECT_EQ(settled_total(cluster, "origin1", "cup"), 2);
}

TEST_F(rewinding, a_playlist_is_long_only_for_those_who_ask_and_is_then_updated_by_deltas) {
  play_match(800);
  EXPECT_THAT(get("s0-m0", "live.m3u8").body,
              AllOf(HasSubstr("MEDIA-SEQUENCE:390\n"), Not(HasSubstr("SKIP"))));
  EXPECT_THAT(get("s0-m0", "master.m3u8?start=60").body, HasSubstr("live.m3u8?start=60\n"));
  EXPECT_EQ(get("s0-m0", "master.m3u8?start=kickoff").status, 400);
  const std::string whole = get("s0-m0", "live.m3u8?start=60").body;
  EXPECT_THAT(whole, AllOf(HasSubstr("MEDIA-SEQUENCE:60\n"), HasSubstr("TIME-OFFSET=0"),
                           HasSubstr("CAN-SKIP-UNTIL"), EndsWith("\n419.m4s\n")));
  EXPECT_EQ(std::vector<std::string>(absl::StrSplit(whole, "#EXTINF")).size(), 1 + segments - 60);
  EXPECT_EQ(get("s2-m1", "live.m3u8?start=60&_HLS_msn=419").body, whole);
  EXPECT_THAT(get("s1-m0", "live.m3u8?start=60&_HLS_msn=419&_HLS_skip=YES").body,
              AllOf(HasSubstr("MEDIA-SEQUENCE:60\n"), HasSubstr("SKIPPED-SEGMENTS=353\n"),
                    HasSubstr("\n413.m4s"), Not(HasSubstr("\n412.m4s"))));
  EXPECT_THAT(get("s0-m0", "live.m3u8?start=0").body, HasSubstr("MEDIA-SEQUENCE:49\n"));

  cluster.end_match("cup");
  ASSERT_TRUE(eventually([&] { return join().contains("replay"); }));
  EXPECT_EQ(join().at("next_segment"), 19);
}

TEST_F(rewinding, a_replay_outlives_its_bill_and_a_restore_until_it_is_deleted) {
  play_match(14'400);
  cluster.end_match("cup");
  ASSERT_TRUE(eventually([&] { return join().at("next_segment") == 0; }));
  watch("s0-m0", 0);
  for (const char* origin : origins) {
    cluster.step_clock(origin, 2 * 3'600'000);
  }
  const auto bill = [&] { return cluster.operate("origin0", "/v1/matches/cup/impressions").json(); };
  ASSERT_TRUE(eventually([&] { return bill()["final"] == true; }));
  join();
  watch("s0-m0", 0);
  watch("s1-m0", 1);
  EXPECT_EQ(bill()["total"], 1);

  const std::string revoked = join().at("session");
  watch("s0-m0", 5);
  ASSERT_EQ(run_program({"revoke", "--session", revoked, "--cluster", cluster.dir()}).status, 0);
  EXPECT_TRUE(eventually([&] { return get("s1-m0", "6.m4s").status == 403; }));

  const std::string backup = cluster.dir() / "backup";
  ASSERT_EQ(run_program({"backup", "--cluster", cluster.dir(), backup}).status, 0);
  const std::vector nodes(cluster.file().nodes);
  std::ranges::for_each(nodes, [&](const ctl::node_record& node) { cluster.kill(node.name); });
  ASSERT_EQ(run_program({"restore", "--settings", cluster.file().settings_file, backup}).status, 0);
  std::ranges::for_each(nodes, [&](const ctl::node_record& node) { cluster.restart(node.name); });
  cluster.wait_until_healthy();
  join();
  EXPECT_THAT(get("s2-m0", "master.m3u8").body, HasSubstr("live.m3u8?start=0&until=419\n"));
  EXPECT_THAT(get("s2-m0", "live.m3u8?start=0").body,
              AllOf(HasSubstr("MEDIA-SEQUENCE:0\n"), EndsWith("\n419.m4s\n#EXT-X-ENDLIST\n")));
  watch("s2-m0", 2);
  EXPECT_TRUE(eventually(
      [&] { return cluster.operate("origin0", "/v1/matches/cup~1/impressions").json()["total"] == 4; }));

  ASSERT_EQ(
      cluster.overwrite("PUT", "/v1/matches/cup/rights", cluster.file().operator_token, R"({"allow":["GB"]})")
          .status,
      200);
  EXPECT_TRUE(eventually([&] { return get("s2-m0", "3.m4s").status == 403; }));
  ASSERT_EQ(run_program({"delete", "cup", "--cluster", cluster.dir()}).status, 0);
  EXPECT_TRUE(eventually([&] { return get("s2-m0", "3.m4s").status == 404; }));
  EXPECT_TRUE(eventually([&] { return !std::filesystem::exists(page_at("origin1", 0)); }));
}

/// Members with one screen, in a match of 120 segments.
class rejoining : public rewinding {
 protected:
  void SetUp() override {
    util::json catalogue = util::json::parse(small_catalogue);
    catalogue["rewind_s"] = 800;
    cluster.create_match("cup", catalogue.dump());
    for (segment_number number = 0; number < 120; ++number) {
      cluster.publish_segment("cup", number, fmt::format("video {}", number));
    }
    ASSERT_TRUE(eventually([&] { return join().at("next_segment") == 119; }));
    watch(edge, 119);
  }
  /// Gives the session's URLs.
  util::json join_as(const std::string& member) {
    const std::string token = hs256_token(
        {{"sub", member}, {"screens", 1}, {"exp", (wall_ms() / 1000) + 600}}, cluster.file().member_secret);
    answer got;
    eventually([&] {
      return (got = http("POST", cluster.url(edge) + "/v1/matches/cup/sessions", token, usual_choice))
                 .status == 201;
    });
    path = http::split_url(got.json().at("urls").at(0).get<std::string>()).target;
    return got.json().at("urls");
  }
  /// Those of the segments that come with the sponsor and no receipt.
  [[nodiscard]] std::vector<segment_number> forgone_of(std::vector<segment_number> numbers) const {
    std::erase_if(numbers, [this](segment_number number) {
      std::string body;
      EXPECT_TRUE(eventually([&] {
        body = get(edge, fmt::format("{}.m4s?hops=2", number)).body;
        return body.find("aurora") != std::string::npos;
      })) << body;
      return !receipt_in(body).empty();
    });
    return numbers;
  }

  const std::string edge = "s0-m0";
};

TEST_F(rejoining, with_a_replica_frozen_a_member_earns_what_lies_between_and_beyond_what_they_watched) {
  const util::json urls = join_as("ana");
  watch(edge, 10);
  watch(edge, 60);
  const auto frozen = std::ranges::find_if(urls, [this](const util::json& url) {
    return !cluster.node_at(url.get<std::string>()).starts_with("s0");
  });
  cluster.signal(cluster.node_at(frozen->get<std::string>()), SIGSTOP);
  join_as("ana");
  EXPECT_THAT(forgone_of({0, 10, 40, 60, 100}), ElementsAre(10, 60));
}

TEST_F(rejoining, after_a_restore_a_member_forgoes_only_what_they_had_earned) {
  join_as("ben");
  watch(edge, 40);
  ASSERT_EQ(run_program({"erase", "--cluster", cluster.dir(), "--member", "ana"}).status, 0);
  for (const segment_number number : {10, 60}) {
    join_as("ana");
    watch(edge, number);
  }
  const std::string backup = cluster.dir() / "backup";
  ASSERT_EQ(run_program({"backup", "--cluster", cluster.dir(), backup}).status, 0);
  watch(edge, 61);
  ASSERT_EQ(run_program({"erase", "--cluster", cluster.dir(), "--member", "ben"}).status, 0);
  const auto restore = [&](std::vector<std::string> command) {
    const std::vector nodes(cluster.file().nodes);
    std::ranges::for_each(nodes, [&](const ctl::node_record& node) { cluster.kill(node.name); });
    command.insert(command.begin(), {"restore", "--settings", cluster.file().settings_file, backup});
    ASSERT_EQ(run_program(command).status, 0);
    std::ranges::for_each(nodes, [&](const ctl::node_record& node) { cluster.restart(node.name); });
    cluster.wait_until_healthy();
  };
  restore({});
  join_as("ana");
  EXPECT_THAT(forgone_of({0, 10, 40, 59, 60, 61, 119}), ElementsAre(10, 60));
  watch(edge, 61);
  EXPECT_EQ(settled_total(cluster, "origin1", "cup"), 5);
  join_as("ben");
  EXPECT_THAT(forgone_of({0, 40}), ElementsAre()) << "an erasure forgets what was watched";

  util::write_file(backup + "/edges/s2-m1.db", "cut short");
  restore({"--partial", "--attempt", "2"});
  join_as("ana");
  EXPECT_THAT(forgone_of({0, 61, 119}), ElementsAre(0, 61, 119)) << "another host may restore that ledger";
}

}  // namespace
}  // namespace touchline::testing
