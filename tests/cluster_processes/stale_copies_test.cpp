// Nodes whose copy of the matches is old, or comes from their disks alone.
#include <future>

#include "cluster_processes/watched_match.h"

namespace touchline::testing {
namespace {

using namespace std::chrono_literals;

constexpr std::array origins{"origin0", "origin1", "origin2"};
constexpr std::array edges{"s0-m0", "s1-m0", "s2-m0"};

/// The edges come back, with what they have saved. The origins do not.
void lose_power(watched_match& match, std::string_view saved_word) {
  for (const std::string edge : edges) {
    ASSERT_TRUE(eventually([&] {
      const auto file = match.data_of(edge) / "feed.state";
      return std::filesystem::exists(file) && util::read_file(file).find(saved_word) != std::string::npos;
    }));
  }
  std::ranges::for_each(origins, [&](const char* name) { match.cluster.kill(name); });
  std::ranges::for_each(edges, [&](const char* name) { match.cluster.kill(name); });
  std::ranges::for_each(edges, [&](const char* name) { match.cluster.restart(name); });
  ASSERT_TRUE(eventually([&] { return match.ask("s0-m0", "GET", "/preferences").status == 200; }));
}

TEST(stale_copies, an_edge_with_only_its_disk_confirms_nothing_and_refuses_nothing_for_good) {
  watched_match match(3, 1);
  lose_power(match, "final");
  EXPECT_EQ(match.acknowledge("s0-m0", 1), 503);
  EXPECT_EQ(match.ask("s0-m0", "PUT", "/preferences", other_choice).status, 503);
  for (const std::string resource : {"/live.m3u8?_HLS_msn=4", "/master.m3u8", "/3.m4s?rendition=1"}) {
    const int status = http("GET", match.url_at("s0-m0") + resource, {}, {}, {}, 500).status;
    EXPECT_TRUE(status == 503 || status == 0) << resource << " got " << status;
  }
  EXPECT_EQ(match.cluster.operate("s0-m0", "/v1/matches/final").status, 503);
}

TEST(stale_copies, a_choice_outside_the_catalogue_is_refused_only_by_an_edge_with_the_feed) {
  watched_match match(3, 1);
  constexpr std::string_view choice = R"({"language":"es","stats":"radar","sponsor":"zest"})";
  const auto statuses = [&] {
    return std::pair(match.ask("s0-m0", "PUT", "/preferences", choice).status,
                     http("POST", match.cluster.url("s0-m0") + "/v1/matches/final/sessions",
                          match.cluster.member_token(), choice)
                         .status);
  };
  EXPECT_EQ(statuses(), std::pair(422, 422));
  std::ranges::for_each(origins, [&](const char* name) { match.cluster.kill(name); });
  EXPECT_EQ(match.ask("s0-m0", "GET", "/live.m3u8?_HLS_msn=9").status, 503) << "it has just lost the feed";
  EXPECT_EQ(statuses(), std::pair(503, 503));
  EXPECT_EQ(match.acknowledge("s0-m0", 1), 200) << "receipts go on with every origin down";
}

TEST(stale_copies, a_closed_match_cannot_be_joined) {
  watched_match match(
      {.sites = 1, .machines = 1, .capacity = 100, .steppable_clocks = true, .step_hold_ms = 0});
  match.cluster.end_match("final");
  std::ranges::for_each(origins, [&](const char* name) { match.cluster.step_clock(name, 2 * 3'600'000); });
  const std::string sessions = match.cluster.url("s0-m0") + "/v1/matches/final/sessions";
  EXPECT_TRUE(eventually(
      [&] { return http("POST", sessions, match.cluster.member_token(), usual_choice).status == 410; }));
}

TEST(stale_copies, a_master_playlist_waits_for_the_first_segment) {
  running_cluster cluster(1, 1);
  cluster.create_match("final");
  const std::string url = cluster.join("s0-m0", "final").at("playlist");
  auto master = std::async([&] { return http("GET", url); });
  EXPECT_EQ(master.wait_for(300ms), std::future_status::timeout);
  cluster.publish_segment("final", 0, "video", wall_ms());
  EXPECT_EQ(master.get().status, 200);
}

}  // namespace
}  // namespace touchline::testing
