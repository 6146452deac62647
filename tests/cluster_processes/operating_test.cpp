// What an operator sees of a running cluster: its status, its totals and the control room's files.
#include <gmock/gmock.h>

#include <future>
#include "build_paths.h"
#include "ctl/operator_client.h"
#include "http/http_server.h"
#include "support/io_harness.h"
#include "support/program.h"
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

using ::testing::ContainsRegex;
using ::testing::HasSubstr;

TEST(Operating, EveryNodeShowsTheNetworkAndALostSite) {
  running_cluster cluster(3, 1);
  cluster.create_match("cup");
  static_cast<void>(cluster.join("s1-m0", "cup"));
  for (const char* node : {"origin1", "s2-m0"}) {
    EXPECT_EQ(http("GET", cluster.url(node) + "/v1/status").status, 401);
    EXPECT_TRUE(eventually([&] {
      util::json status = cluster.operate(node, "/v1/status").json();
      return status["network"]["machines_up"] == 3 && status["sites"][1]["viewers"] == 1 &&
             status["matches"][0]["name"] == "cup";
    })) << node;
    for (const char* file : {"control.html", "control.js", "hls.min.js"}) {
      EXPECT_EQ(http("GET", cluster.url(node) + "/ui/" + file).status, 200) << file;
    }
  }
  EXPECT_EQ(run_program({"status", "--cluster", cluster.dir()}).status, 0);

  cluster.kill("s0-m0");
  cluster.kill("origin0");
  EXPECT_TRUE(eventually(
      [&] { return cluster.operate("origin1", "/v1/status").json()["sites"][0]["state"] == "down"; }));
  const outcome shown = run_program({"status", "--cluster", cluster.dir()});
  EXPECT_EQ(shown.status, 1);
  EXPECT_THAT(shown.output, ContainsRegex("s0 +down +0/1"));
  EXPECT_THAT(shown.output, HasSubstr("origin0: NOT HEALTHY"));
}

TEST(Operating, StatusReadsAgainOnlyForANodeThatHasRecoveredSinceItsReport) {
  io::loop loop;
  std::string url;
  int health = 503;
  int reads = 0;
  const http::http_server origin(
      loop, {.listen = "127.0.0.1:0"}, [&](const http::request& request, const http::response_handle& reply) {
        if (request.path == "/healthz") {
          reply.json(health, "{}");
          return;
        }
        util::json status = R"({"network":{"state":"ok"},"origins":[],"lost":[]})"_json;
        if (++reads == 1) {
          status["network"]["state"] = "degraded";
          status["unready"] = {url};
        }
        reply.json(200, util::dump(status));
      });
  url = fmt::format("http://127.0.0.1:{}", origin.port());
  const scratch_folder folder;
  ctl::write_cluster_file(folder.path() / "cluster.json",
                          {.nodes = {{.name = "origin0", .role = ctl::process_role::origin, .url = url}}});
  const auto exit_status = [&] {
    reads = 0;
    auto shown = std::async(std::launch::async, [&] {
      return run_program({"status", "--cluster", folder.path(), "--format", "json"}).status;
    });
    harness::run_until(loop,
                       [&] { return shown.wait_for(std::chrono::seconds(0)) == std::future_status::ready; });
    return shown.get();
  };
  EXPECT_EQ(exit_status(), 1);
  EXPECT_EQ(reads, 1);
  health = 200;
  EXPECT_TRUE(eventually([&] { return exit_status() == 0; }));
}

struct FailingOver : ::testing::Test {
  void SetUp() override {
    cluster.create_match("cup");
    cluster.publish_segment("cup", 0, "video");
    urls = cluster.join("s0-m0", "cup").at("urls");
    ASSERT_TRUE(eventually([&] { return fetches(0); }));
    ASSERT_TRUE(eventually([&] { return counted_at(0); }));
    cluster.signal("s0-m0", SIGSTOP);
  }

  [[nodiscard]] bool fetches(std::size_t place) const {
    return http("GET", urls.at(place).get<std::string>() + "/0.m4s").status == 200;
  }
  bool counted_at(std::size_t site) {
    status = cluster.operate("origin0", "/v1/status").json();
    return status["sites"][site]["viewers"] == 1;
  }
  /// The old place is released after 2.5 s, and the status shows that a second or two later.
  void thaw_and_expect_one_viewer() {
    cluster.signal("s0-m0", SIGCONT);
    ASSERT_TRUE(
        eventually([&] { return fetches(1) && counted_at(1) && status["network"]["machines_up"] == 2; }));
    const auto counted_once = [&] {
      return fetches(1) && counted_at(1) && status["network"]["machines_up"] == 2 &&
             status["network"]["viewers"] == 1;
    };
    EXPECT_TRUE(eventually(counted_once, 8000)) << status;
  }

  running_cluster cluster{2, 1};
  util::json urls;
  util::json status;
};

TEST_F(FailingOver, AViewerIsCountedOnceAfterAShortFreeze) {
  ASSERT_TRUE(eventually([&] { return fetches(1) && counted_at(1); }));
  thaw_and_expect_one_viewer();
}

TEST_F(FailingOver, AViewerIsCountedOnceAfterItsSiteWasDown) {
  ASSERT_TRUE(eventually([&] { return !counted_at(0) && status["sites"][0]["state"] == "down"; }));
  ASSERT_TRUE(eventually([&] { return fetches(1) && counted_at(1); }));
  const millis thaw_ms = wall_ms() + 4000;  // after the fallback would have told it
  ASSERT_TRUE(eventually([&] { return fetches(1) && wall_ms() > thaw_ms; }));
  thaw_and_expect_one_viewer();
}

TEST(Operating, TroubleAtTheOriginsIsBlamedOnNoSite) {
  running_cluster cluster(3, 1);
  const auto status_without_blame = [&] {
    util::json status = cluster.operate("origin0", "/v1/status").json();
    for (const util::json& site : status["sites"]) {
      EXPECT_NE(site["state"], "down") << status;
    }
    return status;
  };
  cluster.restart("origin0");
  ASSERT_TRUE(eventually([&] { return status_without_blame()["network"]["state"] == "ok"; }));

  for (const char* name : {"origin1", "etcd1", "origin2", "etcd2"}) {
    cluster.kill(name);
  }
  ASSERT_TRUE(eventually([&] { return status_without_blame()["origins"][2]["state"] == "down"; }));
  std::this_thread::sleep_for(std::chrono::seconds(3));  // until any earlier report has lapsed
  EXPECT_TRUE(eventually([&] {
    const util::json status = status_without_blame();
    return status["network"]["state"] == "degraded" &&
           std::ranges::all_of(status["sites"], [](const util::json& site) { return site["state"] == "ok"; });
  }));
}

TEST(Operating, WhenEtcdStallsEdgesLoseTheFeedButNoneIsCutOff) {
  running_cluster cluster(3, 1);
  const auto shows = [&](const char* edge, std::string_view line) {
    return cluster.operate(edge, "/metrics").body.find(fmt::format("\n{}\n", line)) != std::string::npos;
  };
  for (const char* member : {"etcd0", "etcd1", "etcd2"}) {
    cluster.signal(member, SIGSTOP);
  }
  EXPECT_TRUE(eventually([&] {
    return shows("s0-m0", "touchline_feed_current 0") && shows("s0-m0", "touchline_feed_cut_off 0");
  }));
  cluster.signal("s1-m0", SIGSTOP);
  cluster.signal("s2-m0", SIGSTOP);
  EXPECT_TRUE(eventually([&] { return shows("s0-m0", "touchline_feed_cut_off 1"); }));
}

TEST(Operating, AStalledEncoderShowsInTheStatusAndTheMetrics) {
  const running_cluster cluster(1, 1);
  cluster.create_match("cup");
  cluster.publish_segment("cup", 0, "video");
  EXPECT_TRUE(eventually([&] {
    return cluster.operate("origin0", "/metrics").body.find(R"(touchline_matches{state="stalled"} 1)") !=
           std::string::npos;
  }));
  const outcome shown = run_program({"status", "--cluster", cluster.dir()});
  EXPECT_EQ(shown.status, 1);
  EXPECT_THAT(shown.output, HasSubstr("1 segments, stalled for"));
}

TEST(Operating, AnEdgeThatStartsDuringAPauseDoesNotBlameItsLinks) {
  running_cluster cluster(1, 1);
  cluster.create_match("cup");
  cluster.kill("s0-m0");
  cluster.publish_segment("cup", 0, "video");
  std::this_thread::sleep_for(std::chrono::seconds(5));
  cluster.restart("s0-m0");
  cluster.wait_until_healthy();
  const std::string segment = cluster.join("s0-m0", "cup").at("urls").at(0).get<std::string>() + "/0.m4s";
  util::json site;
  ASSERT_TRUE(eventually([&] {
    site = cluster.operate("origin0", "/v1/status").json()["sites"][0];
    return http("GET", segment).status == 200 && site["segments_per_s"] > 0;
  }));
  EXPECT_EQ(site["feed_lag_ms"], 0);
  EXPECT_THAT(site["unhealthy"].dump(), ::testing::Not(HasSubstr("Check its links")));
}

TEST(Operating, EveryMetricInTheAlertRulesExists) {
  const running_cluster cluster(1, 1, 1);
  cluster.create_match("cup");
  cluster.publish_segment("cup", 0, "video");
  // Three metrics of a match exist only once it is in trouble. This one's archive has nowhere to go.
  for (const char* origin : {"origin0", "origin1", "origin2"}) {
    const std::filesystem::path archive =
        std::filesystem::path(cluster.file().node(origin).data_dir) / "archive-1";
    std::filesystem::remove_all(archive);
    std::filesystem::create_symlink("/dev/null", archive);
  }
  util::json catalogue = util::json::parse(small_catalogue);
  catalogue["rewind_s"] = 600;
  cluster.create_match("derby", catalogue.dump());
  for (segment_number number = 0; number < 40; ++number) {
    cluster.publish_segment("derby", number, "video");
  }
  ASSERT_EQ(http("POST", cluster.url("origin0") + "/v1/matches/cup/events", "wrong", "{}").status, 401);
  std::istringstream rules(util::read_file(TOUCHLINE_SOURCE_DIR "/packaging/alerts.yml"));
  std::set<std::string> missing;
  for (std::string word; rules >> word;) {
    if (const std::size_t start = word.find("touchline_"); start != std::string::npos) {
      missing.insert(word.substr(start, word.find_first_of("[{)", start) - start));
    }
  }
  ASSERT_GT(missing.size(), 5U);
  // Only a node that has a certificate reports on it.
  const running_cluster secure({.sites = 1, .machines = 1, .https = true});
  // The same goes for a CDN. This one is never asked, since its cluster has no match.
  const running_cluster cached({.sites = 1, .machines = 1, .cdn_urls = {cluster.url("s0-m0")}});
  const std::string authorization = fmt::format("Authorization: Bearer {}\r\n", secure.file().operator_token);
  eventually([&] {
    http("POST", cluster.url("s0-m0") + "/v1/matches/cup/sessions", cluster.member_token(), usual_choice);
    const std::string text =
        cluster.operate("s0-m0", "/metrics").body + cached.operate("s0-m0", "/metrics").body +
        cluster.operate("origin0", "/metrics").body +
        http::fetch(secure.url("s0-m0"), {.target = "/metrics", .headers = authorization},
                    ctl::client_options_for(secure.file()))
            .body;
    std::erase_if(missing,
                  [&](const std::string& name) { return text.find("\n" + name) != std::string::npos; });
    return missing.empty();
  });
  EXPECT_THAT(missing, ::testing::IsEmpty());
}

TEST(Operating, AMintedTokenJoinsAndItsImpressionReachesTheSpreadsheet) {
  const running_cluster cluster(1, 1);
  cluster.create_match("cup", R"({"languages":["en"],"stats":["none"],"sponsors":["=1+1"],"cost":1})");
  cluster.publish_segment("cup", 0, "video");
  std::string token = run_program({"token", "--cluster", cluster.dir(), "--subject", "alice"}).output;
  token.pop_back();
  answer joined;
  ASSERT_TRUE(eventually([&] {
    joined = http("POST", cluster.url("s0-m0") + "/v1/matches/cup/sessions", token,
                  R"({"language":"en","stats":"none","sponsor":"=1+1"})");
    return joined.status == 201;
  }));
  const std::string session = joined.json()["urls"][0];
  const std::string segment = http("GET", session + "/0.m4s").body;
  const std::string mark = R"("receipt":")";
  const std::size_t start = segment.find(mark) + mark.size();
  const util::json receipts{{"receipts", {segment.substr(start, segment.find('"', start) - start)}}};
  ASSERT_EQ(http("POST", session + "/acks", {}, receipts.dump()).status, 200);

  const auto csv = [&](const char* by) {
    return run_program({"impressions", "cup", "--cluster", cluster.dir(), "--format", "csv", "--by", by})
        .output;
  };
  EXPECT_TRUE(eventually([&] { return csv("sponsor") == "sponsor,impressions\r\n'=1+1,1\r\n"; }));
  EXPECT_TRUE(eventually([&] { return csv("stretch").ends_with("\r\n0,149,0,'=1+1,1\r\n"); }))
      << csv("stretch");
  EXPECT_THAT(run_program({"impressions", "other", "--cluster", cluster.dir()}).output, HasSubstr("404"));
}

}  // namespace
}  // namespace touchline::testing
