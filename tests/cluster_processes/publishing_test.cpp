// The publishing API against real origins and a real etcd.
#include <gmock/gmock.h>

#include <csignal>
#include <future>

#include "faults/disks.h"
#include "faults/etcd_leader.h"
#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

std::string goal(std::uint64_t seq, millis time_ms, std::string_view team = "home") {
  return fmt::format(R"({{"seq":{},"time":{},"type":"goal","team":"{}"}})", seq, time_ms, team) + "\n";
}

class Publishing : public ::testing::Test {
 protected:
  void SetUp() override { cluster.create_match("final"); }

  [[nodiscard]] answer ask(std::size_t origin, std::string_view verb, const std::string& target,
                           std::string_view body = {}, const std::string& headers = {}) const {
    return http(verb, fmt::format("{}/v1/matches/{}", cluster.url(fmt::format("origin{}", origin)), target),
                cluster.file().publisher_token, body, headers);
  }
  [[nodiscard]] answer put(std::size_t origin, std::uint64_t number, millis time_ms,
                           std::string_view bytes = "video") const {
    return ask(origin, "PUT", fmt::format("final/segments/{}", number), bytes,
               fmt::format("Touchline-Time: {}\r\n", time_ms));
  }
  [[nodiscard]] answer post(std::size_t origin, std::string_view lines) const {
    return ask(origin, "POST", "final/events", lines);
  }

  /// One more goal and one more segment, as a publisher sends them.
  void play_on() {
    cluster.publish_events("final", goal(played + 1, own_time_ms(played)));
    cluster.publish_segment("final", played, picture(played), own_time_ms(played));
    ++played;
  }
  void expect_nothing_lost() {
    cluster.wait_until_healthy();
    const std::string session = cluster.join("s0-m0", "final")["urls"][0];
    for (segment_number number = 0; number < played; ++number) {
      EXPECT_EQ(put(number % 3, number, own_time_ms(number), picture(number)).status, 200);
      answer got;
      eventually(
          [&] { return (got = http("GET", fmt::format("{}/{}.m4s", session, number))).status == 200; });
      EXPECT_TRUE(got.body.ends_with(picture(number))) << number;
      EXPECT_THAT(got.body, HasSubstr(fmt::format(R"("feed_seq":{},)", number + 1)));
    }
    EXPECT_EQ(post(2, "").json()["stored_through"], played);
  }
  std::size_t leader() {
    std::optional<std::size_t> found;
    eventually([&] { return (found = faults::ask_for_etcd_leader(cluster.file())).has_value(); });
    return found.value();
  }
  /// Until the member answers a linearizable read.
  void await_member(std::size_t index) {
    const auto& member = cluster.file().node(fmt::format("etcd{}", index));
    const auto access = cluster::load_node_settings(cluster.file().settings_file, member.name).etcd;
    const http::http_client_options client{
        http::make_tls_client(access.ca_file, access.certificate_file, access.key_file)};
    ASSERT_TRUE(eventually([&] {
      return http::fetch(member.url, {"POST", "/v3/kv/range", "", R"({"key":"AA=="})", 1000}, client)
                 .status == 200;
    }));
  }

  static std::string picture(segment_number number) { return fmt::format("picture {}", number); }
  [[nodiscard]] millis own_time_ms(segment_number number) const { return kickoff_ms + number; }

  running_cluster cluster{1, 3};
  millis kickoff_ms = wall_ms();
  segment_number played = 0;
};

TEST_F(Publishing, AnswersWithEveryStatusThatIsPromised) {
  const std::string semi = cluster.url("origin1") + "/v1/matches/semi";
  const std::string& token = cluster.file().operator_token;
  EXPECT_EQ(ask(0, "PUT", "semi", small_catalogue).status, 401);
  EXPECT_EQ(http("PUT", semi, token, "{").status, 400);
  EXPECT_EQ(http("PUT", semi + "%0A", token, small_catalogue).status, 400);
  EXPECT_EQ(http("POST", semi + "/events", token, goal(1, 0)).status, 401);
  EXPECT_EQ(ask(0, "POST", "semi/events", goal(1, 0)).status, 404);
  EXPECT_EQ(http("PUT", semi, token, small_catalogue).status, 201);
  EXPECT_EQ(http("PUT", semi, token, small_catalogue).status, 200);
  EXPECT_EQ(http("PUT", semi, token, R"({"languages":["fr"],"stats":["none"],"sponsors":["a"]})").status,
            409);

  EXPECT_EQ(ask(0, "PUT", "final/init", "init").status, 201);
  EXPECT_EQ(ask(1, "PUT", "final/init", "init").status, 200);
  EXPECT_EQ(ask(0, "PUT", "final/segments/0", "video").status, 400);
  EXPECT_EQ(ask(0, "PUT", "final/segments/-1", "video", "Touchline-Time: 1\r\n").status, 400);
  EXPECT_EQ(put(0, 0, kickoff_ms, "").status, 400);
  EXPECT_EQ(put(0, 0, kickoff_ms * 1000).status, 422);
  EXPECT_EQ(put(0, 0, kickoff_ms).status, 201);
  EXPECT_EQ(put(1, 0, kickoff_ms).status, 200);
  EXPECT_EQ(put(2, 0, kickoff_ms, "other").json()["expected"], 1);
  const answer gap = put(0, 2, kickoff_ms + 1);
  EXPECT_EQ(gap.status, 409);
  EXPECT_EQ(gap.headers.at("Content-Type"), "application/problem+json");
  EXPECT_EQ(put(1, 1, kickoff_ms).status, 422);
  EXPECT_EQ(put(2, 1, kickoff_ms + 1, std::string((8 << 20) + 1, 'x')).status, 413);
  EXPECT_EQ(put(2, 1, kickoff_ms + 1, std::string(8 << 20, 'x')).status, 201);

  EXPECT_EQ(post(0, "\xEF\xBB\xBF" + goal(1, kickoff_ms + 5) + "\r\n\r\n" + goal(2, kickoff_ms + 4))
                .json()["stored_through"],
            2);
  EXPECT_EQ(post(1, goal(2, kickoff_ms + 4) + goal(3, kickoff_ms + 4)).json()["stored_through"], 3);
  EXPECT_EQ(post(2, goal(3, kickoff_ms + 4, "away")).json()["expected"], 4);
  EXPECT_EQ(post(0, goal(4, kickoff_ms + 4) + goal(6, kickoff_ms + 4)).json()["expected"], 4);
  EXPECT_EQ(post(1, goal(4, kickoff_ms + 4) + "nonsense").status, 400);
  EXPECT_EQ(post(2, goal(4, kickoff_ms + 4) + goal(5, wall_ms() + 60'000)).status, 422);
  EXPECT_EQ(post(0, "").json()["stored_through"], 3);

  EXPECT_EQ(ask(0, "POST", "final/end").status, 200);
  EXPECT_EQ(ask(1, "POST", "final/end").status, 200);
  EXPECT_EQ(put(2, 2, kickoff_ms + 2).status, 409);
  EXPECT_EQ(put(2, 0, kickoff_ms).status, 200);
  EXPECT_THAT(cluster.operate("origin2", "/metrics").body,
              HasSubstr(R"(touchline_publish_requests_total{route="segment",status="409"} 2)"));
  EXPECT_THAT(cluster.operate("origin2", "/metrics").body,
              HasSubstr(R"(touchline_match_publishing_refused_total{match="final"})"));

  cluster.kill("etcd0");
  cluster.kill("etcd1");
  EXPECT_EQ(ask(2, "POST", "semi/events", goal(1, 0)).status, 503);
  EXPECT_EQ(http("GET", cluster.url("origin2") + "/healthz").status, 503);
}

TEST_F(Publishing, OfRivalsAtDifferentOriginsExactlyOneWins) {
  for (segment_number number = 0; number < 20; ++number) {
    const auto race = [&](std::size_t origin) {
      const int segment = put(origin, number, own_time_ms(number), std::to_string(origin)).status;
      return std::pair(segment,
                       post(origin, goal(number + 1, kickoff_ms + static_cast<millis>(origin))).status);
    };
    std::array rivals{std::async(std::launch::async, race, 0), std::async(std::launch::async, race, 1),
                      std::async(std::launch::async, race, 2)};
    std::multiset<int> segments;
    std::multiset<int> events;
    for (auto& rival : rivals) {
      const auto [segment, event] = rival.get();
      segments.insert(segment);
      events.insert(event);
    }
    ASSERT_EQ(segments, (std::multiset{201, 409, 409}));
    ASSERT_EQ(events, (std::multiset{200, 409, 409}));
  }
}

TEST_F(Publishing, GoesOnWhileTheLeadersMachineIsFrozenKilledOrWiped) {
  play_on();
  for (const std::string_view fault : {"freeze", "kill", "wipe", "wipe", "wipe"}) {
    const std::size_t index = leader();
    const auto machine = cluster.file().origin_machine(index);
    for (const std::string& name : machine) {
      fault == "freeze" ? cluster.signal(name, SIGSTOP) : cluster.kill(name);
      ASSERT_EQ(fault == "wipe" ? faults::wipe_disk(cluster.file().node(name).data_dir) : "", "");
    }
    play_on();
    for (const std::string& name : machine) {
      fault == "freeze" ? cluster.signal(name, SIGCONT) : cluster.restart(name);
    }
    play_on();
    await_member(index);
    cluster.wait_until_healthy();
  }
  expect_nothing_lost();
}

TEST_F(Publishing, LosesNothingWhenEverythingRestartsAtOnce) {
  for (const bool one_disk_is_lost : {false, true}) {
    play_on();
    const auto nodes = cluster.file().nodes;
    for (const auto& node : nodes) {
      cluster.kill(node.name);
    }
    for (const std::string& name : cluster.file().origin_machine(0)) {
      ASSERT_EQ(one_disk_is_lost ? faults::wipe_disk(cluster.file().node(name).data_dir) : "", "");
    }
    for (const auto& node : nodes) {
      cluster.restart(node.name);
    }
    play_on();
    for (std::size_t index = 0; index < 3; ++index) {
      await_member(index);
    }
    expect_nothing_lost();
  }
}

/// Members 0 and 1 alone hold a write. If the wiped member 0 could vote, it and member 2 would forget it.
TEST_F(Publishing, AWipedEtcdMemberDoesNotVote) {
  cluster.kill("etcd2");
  play_on();
  cluster.kill("etcd0");
  cluster.kill("etcd1");
  ASSERT_EQ(faults::wipe_disk(cluster.file().node("etcd0").data_dir), "");
  cluster.restart("etcd0");
  cluster.restart("etcd2");
  EXPECT_EQ(post(2, "").status, 503);
  EXPECT_EQ(faults::ask_for_etcd_leader(cluster.file()), std::nullopt);
  cluster.restart("etcd1");
  await_member(0);
  cluster.wait_until_healthy();
  expect_nothing_lost();
}

}  // namespace
}  // namespace touchline::testing
