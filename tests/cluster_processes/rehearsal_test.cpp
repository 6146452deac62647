// `touchline rehearse` and `touchline watch`, as a user runs them.
#include <gmock/gmock.h>

#include <csignal>
#include <fstream>
#include <map>
#include <numeric>
#include <regex>
#include <set>

#include "build_paths.h"
#include "ctl/child_process.h"
#include "support/running_cluster.h"
#include "util/files.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

class program_run : scratch_folder {
 public:
  explicit program_run(std::vector<std::string> words)
      : child_({with_program(std::move(words)), path() / "output"}) {}

  void interrupt() { child_.signal(SIGINT); }
  void signal(int number) { child_.signal(number); }
  int status() { return child_.wait(); }
  [[nodiscard]] std::string output() const { return util::read_file(path() / "output"); }
  [[nodiscard]] util::json report() const {
    return util::json::parse(util::read_file(path() / "report.json"));
  }
  [[nodiscard]] std::string page() const { return util::read_file(path() / "report.html"); }

 private:
  [[nodiscard]] std::vector<std::string> with_program(std::vector<std::string> words) const {
    if (words.front() == "rehearse") {
      words.insert(words.end(), {"--report", path() / "report.json"});
    }
    // A rehearsal that has findings keeps its nodes' logs in the temporary folder.
    words.insert(words.begin(), {"env", "TMPDIR=" + path().string(), TOUCHLINE_PROGRAM});
    return words;
  }

  ctl::child_process child_;
};

void expect_every_promise_kept(program_run& run) {
  ASSERT_EQ(run.status(), 0) << run.output();
  const util::json counts = run.report()["impressions"];
  EXPECT_GT(counts["acknowledged"], 0);
  EXPECT_EQ(counts["confirmed"], counts["acknowledged"]);
  EXPECT_EQ(counts["counted"], counts["acknowledged"]);
}

std::string scenario_with(const scratch_folder& folder, std::string_view rest) {
  const std::filesystem::path file = folder.path() / "scenario.toml";
  util::write_file(file, fmt::format(R"(name = "<b>"
seed = 1
duration_s = 10
network = {{ sites = 2, machines_per_site = 2, capacity = 100 }}
match = {{ cost = 10, incidents_per_minute = 60 }}
audience = {{ viewers = [[0, 0], [2, 60]], changes_per_hour = 600, leaves_per_hour = 200, playlist_share = 0.2 }}
{})",
                                     rest));
  return file;
}

/// They spend their time waiting for the next segment, so they run side by side, with a light audience.
TEST(Rehearsal, TheNamedFaultCasesKeepEveryPromise) {
  std::map<std::string, program_run> runs;
  for (const char* name : {"origins-down", "frozen-site-wakes", "two-neighbours", "restart-while-site-down",
                           "death-before-answer", "encoder-stall", "receipt-at-two-sites"}) {
    const std::string file = fmt::format("{}/scenarios/cases/{}.toml", TOUCHLINE_SOURCE_DIR, name);
    const program_run& run = runs.try_emplace(name, std::vector<std::string>{"rehearse", file, "--density",
                                                                             "0.02", "--cost", "10"})
                                 .first->second;
    ASSERT_TRUE(eventually([&] { return run.output().find("viewers  wait") != std::string::npos; }, 120000))
        << run.output();
  }
  for (auto& [name, run] : runs) {
    SCOPED_TRACE(name);
    expect_every_promise_kept(run);
    EXPECT_EQ(run.report()["displaced_viewers"] > 0, name != "origins-down" && name != "encoder-stall");
  }
  EXPECT_EQ(runs.at("encoder-stall").report()["moves"], 0);
  // Once they have backed off, from second 16 to 26, viewers ask no more than three times a second.
  const util::json outage = runs.at("origins-down").report();
  const auto failed = outage["by_second"]["failed_requests"].get<std::vector<int>>();
  EXPECT_LE(std::accumulate(failed.begin() + 16, failed.begin() + 26, 0),
            3 * 10 * outage["peak_viewers"].get<int>());
}

/// Pauses the only site. Gives the report.
util::json expect_late_video(const std::string& machines) {
  const scratch_folder folder;
  program_run run(
      {"rehearse",
       scenario_with(folder, R"(happening = [{ at_s = 3, do = "pause", target = "site:0", for_s = 5 }])"),
       "--sites", "1", "--machines", machines});
  EXPECT_EQ(run.status(), 1) << run.output();
  EXPECT_GT(run.report()["violations"]["delay"], 0);
  EXPECT_EQ(run.report()["violations"]["impressions"], 0);
  EXPECT_THAT(run.page(), HasSubstr("Rehearsal of &lt;b&gt;"));
  EXPECT_THAT(run.page(), HasSubstr("Promise 4"));
  EXPECT_THAT(run.page(), ::testing::Not(HasSubstr("Promise 3")));
  EXPECT_THAT(run.page(), HasSubstr("Longest wait for video"));
  const util::json longest = run.report()["by_segment"]["video_max_ms"];
  EXPECT_TRUE(longest.is_array() && *std::ranges::max_element(longest) > 2300)
      << "the plot shows what the findings say: " << longest;
  EXPECT_LT(run.report()["on_time_share"], 0.9) << "and so do the tiles";
  return run.report();
}

TEST(Rehearsal, FailsWhenVideoIsLate) {
  const util::json headline = expect_late_video("1")["worst_window_p99_ms"];
  EXPECT_TRUE(headline.is_null() || headline > 2300) << headline;
}

/// All may wake up at the other machine, and the headline leaves out those who were displaced.
TEST(Rehearsal, FailsWhenDisplacedViewersVideoIsLate) {
  util::json report = expect_late_video("2");
  const util::json headline = report["worst_window_p99_ms"];
  EXPECT_TRUE(headline.is_null() || headline > 2300 || report["displaced_max_ms"] > 2300) << headline;
}

TEST(Rehearsal, FailsWhenOneOfItsNodesDiesUnbidden) {
  const scratch_folder folder;
  program_run run(
      {"rehearse", scenario_with(folder, ""), "--duration", "4", "--dir", folder.path() / "cluster"});
  ASSERT_TRUE(eventually([&] { return run.output().find("second 0 is") != std::string::npos; }, 120000));
  const int pid = ctl::read_cluster_file(folder.path() / "cluster").node("s1-m1").pid;
  ASSERT_GT(pid, 0);
  kill(pid, SIGKILL);
  ASSERT_EQ(run.status(), 1) << run.output();
  EXPECT_EQ(run.report()["violations"]["error"], 1);
  EXPECT_THAT(run.page(), HasSubstr("s1-m1 had died"));
}

TEST(Rehearsal, NamesEdgesThatCrashAndFindsNoImpressionLost) {
  running_cluster cluster(5, 1);
  const scratch_folder folder;
  program_run run({"rehearse", scenario_with(folder, ""), "--cluster", cluster.dir(), "--density", "0.5"});
  ASSERT_TRUE(eventually([&] { return run.output().find("viewers  wait") != std::string::npos; }, 120000));
  cluster.kill("s1-m0");
  cluster.kill("s3-m0");
  ASSERT_LE(run.status(), 1) << run.output();
  const util::json report = run.report();
  EXPECT_EQ(report["violations"]["impressions"], 0) << run.output();
  EXPECT_EQ(report["complete"], true) << "every sampled session was read";
  std::set<std::string> stopped;
  for (const util::json& each : report["unplanned_stops"]) {
    if (each["until_s"].is_null()) {
      stopped.insert(each["node"].get<std::string>());
    }
  }
  EXPECT_THAT(stopped, ::testing::ElementsAre("s1-m0", "s3-m0"));
  const std::string page = run.page();
  EXPECT_THAT(page.substr(0, page.find("</header>")), HasSubstr("s3-m0 stopped answering"));
  EXPECT_THAT(page.substr(page.find("<svg")), HasSubstr("s3-m0 stopped"));
  EXPECT_GT(report["node_messages"]["total"], 0);
  EXPECT_GT(report["by_second"]["node_messages"][1], 0);
}

TEST(Rehearsal, ViewersAreLateWhenHostsPassTooFewPackets) {
  const scratch_folder folder;
  const std::filesystem::path scarce = folder.path() / "scarce.toml";
  util::write_file(
      scarce, fmt::format("based_on = {:?}\nnetwork = {{ packets_s = 40 }}\n", scenario_with(folder, "")));
  program_run run(
      {"rehearse", scarce, "--sites", "1", "--machines", "1", "--density", "2", "--duration", "6"});
  ASSERT_LE(run.status(), 2);
  if (run.output().find("cannot be applied here") != std::string::npos) {
    GTEST_SKIP() << run.output();
  }
  EXPECT_LT(run.report()["good_share"], 0.7) << run.output();
}

TEST(Rehearsal, TakesEveryTunableThatIsListed) {
  program_run listing({"tunables"});
  ASSERT_EQ(listing.status(), 0);
  const std::string table = listing.output();
  const std::regex row(R"(\| `(\w+)` \| ([0-9.e+]+))");
  std::string assignments;
  for (std::sregex_iterator each(table.begin(), table.end(), row); each != std::sregex_iterator(); ++each) {
    assignments += each->format("$1=$2,");
  }
  ASSERT_THAT(assignments, HasSubstr("unseen_video_mbit_s="));
  const scratch_folder folder;
  ctl::child_process check({{"env", "TOUCHLINE_TUNABLES=" + assignments, TOUCHLINE_PROGRAM, "rehearse",
                             "--check", scenario_with(folder, "")},
                            folder.path() / "output"});
  EXPECT_EQ(check.wait(), 0) << util::read_file(folder.path() / "output");
}

TEST(Rehearsal, EndsItsMatchThoughItsTerminalAndTheFirstOriginHaveGone) {
  running_cluster cluster(1, 1);
  const scratch_folder folder;
  program_run run({"rehearse", scenario_with(folder, ""), "--cluster", cluster.dir(), "--duration", "5000"});
  ASSERT_TRUE(eventually([&] { return run.output().find("second 0 is") != std::string::npos; }, 120000));
  cluster.kill("origin0");
  run.signal(SIGHUP);
  ASSERT_LE(run.status(), 2) << run.output();
  EXPECT_THAT(run.output(), HasSubstr("origin0 did not answer"));
  program_run listing({"matches", "--cluster", cluster.dir()});
  listing.status();
  EXPECT_THAT(listing.output(), ::testing::ContainsRegex("rehearsal-[0-9a-f]+ +ended"));
}

TEST(Rehearsal, AnInterruptedRunShowsHowLongItPlayed) {
  const scratch_folder folder;
  program_run run({"rehearse", scenario_with(folder, ""), "--sites", "1", "--duration", "5000"});
  ASSERT_TRUE(eventually([&] { return run.output().find("viewers  wait") != std::string::npos; }, 120000));
  run.interrupt();
  ASSERT_EQ(run.status(), 2) << run.output();
  EXPECT_THAT(run.page(), HasSubstr(" s of 5000 s, seed"));
  EXPECT_THAT(run.page(), ::testing::Not(HasSubstr(">5000 s</text>"))) << "the plots end where it did";
  EXPECT_LT(run.report().value("played_s", 5000.0), 500);
}

TEST(Rehearsal, PlaysSeveralMatchesToDistantViewersOverLimitedLinks) {
  const scratch_folder folder;
  const std::filesystem::path file = folder.path() / "scenario.toml";
  util::write_file(file, R"(name = "far"
seed = 1
duration_s = 10
network = { sites = 1, machines_per_site = 1, capacity = 100, viewer_rtt_ms = 60, link_mbit_s = 40 }
match = { cost = 10, segment_bytes = 100000, other_matches = 2 }
audience = { viewers = [[0, 0], [2, 20]], leaves_per_hour = 0 })");
  program_run run({"rehearse", file});
  expect_every_promise_kept(run);
  const util::json report = run.report();
  EXPECT_EQ(report["peak_viewers"], 20 + 1 + 1);
  EXPECT_EQ(report["impressions"]["sessions_checked"], 20 + 1 + 1);
  EXPECT_GE(report["join_ms"]["p50"], 2 * 60);
  EXPECT_GE(report["wait_ms"]["max"], 20 * 100'000 * 8 / 40'000) << "a burst takes this long on the link";
}

TEST(Rehearsal, PlaysThroughASharedQueueThatDropsWhatOverflows) {
  if (!std::fstream("/dev/net/tun")) {
    GTEST_SKIP() << "this user has no TUN device";
  }
  const scratch_folder folder;
  const std::filesystem::path file = folder.path() / "scenario.toml";
  util::write_file(file, R"(name = "shared"
seed = 1
duration_s = 10
match = { cost = 10, segment_bytes = 20000 }
audience = { viewers = [[0, 0], [2, 20]], leaves_per_hour = 0 }
happening = [{ at_s = 4, do = "squeeze", mbit_s = 8 }]
[network]
sites = 1
machines_per_site = 1
capacity = 100
viewer_rtt_ms = 60
shared_mbit_s = 100
shared_queue_ms = 20
other_downloads = 1)");
  program_run run({"rehearse", file});
  ASSERT_LT(run.status(), 2) << run.output();
  const util::json report = run.report();
  for (const auto& [kind, count] : report["violations"].items()) {
    // Whether lost packets make video late is chance here. tests/edge/shared_queue_test.cpp judges that.
    EXPECT_TRUE(kind == "delay" || count == 0) << kind << '\n' << run.output();
  }
  EXPECT_EQ(report["late"], report["violations"]["delay"]);
  EXPECT_GE(report["join_ms"]["p50"], 2 * 60);
  const util::json& queue = report["shared_queue"];
  EXPECT_EQ(queue["least_mbit_s"], 8);
  EXPECT_GT(queue["dropped"], 0);
  EXPECT_GT(queue["goodput_share"], 0);
  EXPECT_GT(queue["downloads_share"], 0);
  EXPECT_THAT(queue["viewers_that_fit"].get<int>(), ::testing::AllOf(::testing::Gt(80), ::testing::Lt(100)));
}

TEST(Rehearsal, InPartsKeepsEveryPromiseWhileAnOriginDiesAndTheEncoderStalls) {
  const scratch_folder folder;
  const std::filesystem::path file = folder.path() / "scenario.toml";
  util::write_file(file, R"(name = "parts"
seed = 1
duration_s = 18
network = { sites = 1, machines_per_site = 2, capacity = 100 }
match = { cost = 102 }
audience = { viewers = [[0, 0], [4, 40]], changes_per_hour = 600 }
happening = [{ at_s = 4.2, do = "stall_video", for_s = 5 }, { at_s = 12.2, do = "kill", target = "origin:leader" }])");
  program_run run({"rehearse", file, "--parts", "4"});
  expect_every_promise_kept(run);
  EXPECT_EQ(run.report()["parts"], 4);
  EXPECT_GE(run.report()["segments_closed_short"], 1);
  EXPECT_GT(run.report()["generator"]["proofs_checked"], 0);
  EXPECT_THAT(run.output(), HasSubstr("with 4 parts"));
}

TEST(Rehearsal, ALadderWithPixelsKeepsEveryPromiseWhileAMachineDies) {
  const scratch_folder folder;
  program_run run(
      {"rehearse",
       scenario_with(folder, R"(happening = [{ at_s = 6, do = "kill", target = "machine:busiest" }])"),
       "--ladder", "200:60,180:50", "--pixels", "--density", "0.2", "--capacity", "100"});
  expect_every_promise_kept(run);
  const util::json ladder = run.report()["ladder"];
  EXPECT_GT(ladder["answers_by_height"]["200"], 0);
  EXPECT_GT(ladder["answers_by_height"]["180"], 0);
  EXPECT_GT(ladder["commentary_answers"], 0);
  EXPECT_GT(ladder["decoded"], 0);
  EXPECT_GT(ladder["decoded_whole"], 0);
}

TEST(Rehearsal, OverHttpsEachViewerKeepsAStandbyConnection) {
  const scratch_folder folder;
  const std::filesystem::path file = folder.path() / "scenario.toml";
  util::write_file(file, R"(name = "secure"
seed = 1
duration_s = 8
network = { sites = 3, machines_per_site = 1, capacity = 100, https = true }
audience = { viewers = [[0, 0], [1, 30]], leaves_per_hour = 0 })");
  program_run run({"rehearse", file, "--cost", "10"});
  expect_every_promise_kept(run);
  EXPECT_GE(run.report()["connections"], 2 * 30);
}

TEST(Rehearsal, ReportsARunningClustersOwnCapacityAndTheJoinsThatItRefuses) {
  running_cluster cluster({.sites = 1, .machines = 2, .capacity = 20});
  const scratch_folder folder;
  program_run run({"rehearse", scenario_with(folder, ""), "--cluster", cluster.dir(), "--duration", "4",
                   "--density", "2"});
  expect_every_promise_kept(run);
  EXPECT_EQ(run.report()["capacity"], util::json({{"machine", 20}, {"site", 40}}));
  EXPECT_GT(run.report()["joins_refused"], 0);
  EXPECT_GT(run.report()["shortfalls"]["not_admitted"], 0);
  EXPECT_GT(run.report()["good_share"], 0);
  EXPECT_LT(run.report()["good_share"], 1);
}

TEST(Rehearsal, MergesWorkersThatItDidNotStartAndJudgesAFaultFromOutside) {
  running_cluster cluster({.sites = 3, .machines = 1, .capacity = 100});
  const scratch_folder folder;
  const std::string file = scenario_with(folder, R"(happening = [
{ at_s = 5, do = "kill", target = "site:1" },
{ at_s = 1, do = "crowd", target = "site:0", viewers = 20, for_s = 7 },
{ at_s = 3, do = "goal", share = 0.5 },
{ at_s = 3, do = "stall_events", for_s = 3 },
{ at_s = 7, do = "herd", share = 0.5 }])");
  const std::string node = cluster.url("s0-m0");
  const std::string listen = node.substr(node.find("127"), node.rfind(':') - node.find("127")) + ":7900";
  const auto worker = [&](const char* sites, const char* processes) {
    return program_run({"rehearse-worker", "--cluster", cluster.dir(), "--coordinator", "http://" + listen,
                        "--sites", sites, "--processes", processes});
  };
  program_run near = worker("s0", "1");
  program_run far = worker("s1,s2", "2");
  program_run run({"rehearse", file, "--cluster", cluster.dir(), "--listen", listen, "--workers", "3"});
  ASSERT_TRUE(eventually([&] { return run.output().find("** kill site s1") != std::string::npos; }, 60000))
      << run.output();
  cluster.kill("s1-m0");
  EXPECT_THAT(http("GET", "http://" + listen + "/faults", "").body, HasSubstr(R"("nodes":["s1-m0"])"));

  expect_every_promise_kept(run);
  EXPECT_THAT(run.output(),
              HasSubstr(R"(APPLY FROM OUTSIDE {"do":"kill","target":"site s1","nodes":["s1-m0"])"));
  EXPECT_GT(run.report()["displaced_viewers"], 0);
  EXPECT_GT(run.report()["peak_viewers"], 45);
  EXPECT_GT(run.report()["generator"]["wait_clock_error_ms"], 0);
  EXPECT_EQ(near.status() + far.status(), 0);
}

TEST(Watch, PrintsEachOverlaySavesTheVideoAndIsCounted) {
  const running_cluster cluster(1, 1);
  cluster.create_match("final");
  cluster.publish_segment("final", 0, "first ");
  ASSERT_TRUE(eventually([&] {
    return http("GET", cluster.url("s0-m0") + "/v1/matches/final", cluster.member_token()).status == 200;
  }));
  const std::filesystem::path video = cluster.dir() / "video";
  program_run run(
      {"watch", "--cluster", cluster.dir(), "--language", "es", "--segments", "2", "--output", video});
  ASSERT_TRUE(eventually([&] { return run.output().find(R"({"segment":0)") != std::string::npos; }))
      << run.output();
  cluster.publish_segment("final", 1, "second");

  EXPECT_EQ(run.status(), 0);
  EXPECT_THAT(run.output(), HasSubstr(R"("language":"es")"));
  EXPECT_THAT(run.output(), HasSubstr("2 segments watched, 2 impressions confirmed"));
  EXPECT_EQ(util::read_file(video), "first second");
}

TEST(Watch, GoesOnFromTheLiveEdgeWhenItsNextSegmentIsTooOld) {
  const running_cluster cluster(1, 1);
  cluster.create_match("final");
  constexpr segment_number newest = 160;
  const millis began_ms = wall_ms() - (2000 * millis{newest});
  cluster.publish_segment("final", 0, "video", began_ms);
  ASSERT_TRUE(cluster.join("s0-m0", "final").contains("session"));
  program_run run({"watch", "--cluster", cluster.dir()});
  ASSERT_TRUE(eventually([&] { return run.output().find(R"({"segment":0,)") != std::string::npos; }))
      << run.output();
  run.signal(SIGSTOP);
  for (segment_number number = 1; number <= newest; ++number) {
    cluster.publish_segment("final", number, "video", began_ms + (2000 * millis{number}));
  }
  EXPECT_TRUE(eventually([&] { return cluster.join("s0-m0", "final").at("next_segment") == newest; }));
  run.signal(SIGCONT);

  EXPECT_TRUE(eventually([&] { return run.output().find(R"({"segment":160,)") != std::string::npos; }))
      << run.output();
  EXPECT_THAT(run.output(), HasSubstr("is too old, so the video goes on from"));
  run.interrupt();
  EXPECT_EQ(run.status(), 0);
}

TEST(Watch, SavesEachInitBeforeItsSegmentsThoughItJoinedBeforeTheFirst) {
  const running_cluster cluster(1, 1);
  cluster.create_match("final");
  ASSERT_TRUE(cluster.join("s0-m0", "final").contains("session"));
  const std::filesystem::path video = cluster.dir() / "video";
  program_run run({"watch", "--cluster", cluster.dir(), "--segments", "2", "--output", video});
  ASSERT_TRUE(eventually([&] { return run.output().find("session") != std::string::npos; })) << run.output();
  for (const segment_number number : {0, 1}) {
    const std::string init = fmt::format("init {} ", number);
    const std::string target = "/v1/matches/final/init";
    const answer got = number == 1 ? cluster.overwrite("PUT", target, cluster.file().publisher_token, init)
                                   : cluster.ask_origins("PUT", target, cluster.file().publisher_token, init);
    ASSERT_EQ(got.status / 100, 2);
    cluster.publish_segment("final", number, "video ");
  }
  EXPECT_EQ(run.status(), 0);
  EXPECT_EQ(util::read_file(video), "init 0 video init 1 video ");
}

}  // namespace
}  // namespace touchline::testing
