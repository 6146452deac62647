// Real processes whose wall clocks step.
#include <gmock/gmock.h>

#include "support/running_cluster.h"

namespace touchline::testing {
namespace {

constexpr millis minute_ms = 60'000;
constexpr millis hour_ms = 60 * minute_ms;

std::string own_time(millis time_ms) {
  return fmt::format("Touchline-Time: {}\r\n", time_ms);
}

std::string goal_at(millis time_ms) {
  return fmt::format(R"({{"seq":1,"time":{},"type":"goal","team":"home","player":"h9"}})", time_ms);
}

/// The first answer that is not "try again".
answer retried(std::string_view verb, const std::string& url, std::string_view body = {},
               std::string_view token = {}, const std::string& headers = {}) {
  answer got;
  eventually([&] {
    got = http(verb, url, token, body, headers);
    return got.status != 0 && got.status != 503;
  });
  return got;
}

answer segment(const std::string& session, segment_number number) {
  return retried("GET", fmt::format("{}/{}.m4s", session, number));
}

/// A slow host may send a plain segment, which has no receipt.
std::string first_receipts(const std::string& session) {
  std::string receipt;
  EXPECT_TRUE(eventually([&] { return !(receipt = receipt_in(segment(session, 0).body)).empty(); }));
  return util::json{{"receipts", {receipt}}}.dump();
}

class Clocks : public ::testing::Test {
 protected:
  explicit Clocks(std::optional<millis> hold_ms = std::nullopt)
      : cluster(
            {.sites = 3, .machines = 1, .capacity = 100, .steppable_clocks = true, .step_hold_ms = hold_ms}) {
    cluster.create_match("cup");
    cluster.publish_segment("cup", 0, "video 0");
  }

  [[nodiscard]] answer health(std::string_view node) const {
    return http("GET", cluster.url(node) + "/healthz");
  }
  [[nodiscard]] answer at_origin0(std::string_view verb, const std::string& path, std::string_view body = {},
                                  const std::string& headers = {}) const {
    return retried(verb, cluster.url("origin0") + "/v1/matches/cup" + path, body,
                   cluster.file().publisher_token, headers);
  }
  /// The first totals that are complete beyond this time.
  [[nodiscard]] util::json totals_after(std::string_view node, millis time_ms) const {
    util::json totals;
    EXPECT_TRUE(eventually([&] {
      totals = cluster.operate(node, "/v1/matches/cup/impressions").json();
      return totals.contains("complete_as_of") && totals["complete_as_of"] > time_ms;
    })) << node;
    return totals;
  }
  void step_origin0(millis by_ms, const std::string& reason) {
    cluster.step_clock("origin0", by_ms);
    ASSERT_TRUE(eventually([&] { return health("origin0").body.find(reason) != std::string::npos; }))
        << health("origin0").body;
    EXPECT_EQ(health("origin0").status, 503);
  }
  /// Every origin and edge goes down, and comes back with its clock stepped.
  void lose_power(millis step_ms) {
    for (const char* node : nodes) {
      cluster.kill(node);
      cluster.step_clock(node, step_ms);
    }
    for (const char* node : nodes) {
      cluster.restart(node);
    }
    cluster.wait_until_healthy();
  }

  static constexpr std::array nodes{"origin0", "origin1", "origin2", "s0-m0", "s1-m0", "s2-m0"};
  running_cluster cluster;
};

TEST_F(Clocks, AnOriginIsUnhealthyForAsLongAsItsClockIsWrong) {
  step_origin0(6 * minute_ms, "s ahead of cluster time");
  cluster.restart("origin0");
  step_origin0(0, "s ahead of cluster time");
  for (const char* other : {"origin1", "origin2", "s0-m0"}) {
    EXPECT_TRUE(eventually([&] { return health(other).status == 200; })) << other;
  }
  cluster.step_clock("origin0", -6 * minute_ms);
  EXPECT_TRUE(eventually([&] { return health("origin0").status == 200; }));
}

TEST_F(Clocks, AnOriginSixMinutesAheadErasesNothingAndDatesNothingAhead) {
  const std::string session = cluster.join("s0-m0", "cup")["urls"][0];
  step_origin0(6 * minute_ms, "s ahead of cluster time");
  EXPECT_EQ(at_origin0("PUT", "/segments/1", "video 1", own_time(wall_ms())).status, 201);
  EXPECT_EQ(at_origin0("POST", "/events", goal_at(wall_ms() + 5 * minute_ms)).status, 422);
  const millis stepped_ms = wall_ms();
  for (const char* node : {"origin0", "origin1", "s0-m0"}) {
    const millis complete_as_of = totals_after(node, stepped_ms)["complete_as_of"];
    EXPECT_LE(complete_as_of, wall_ms() + 1000) << node;
  }
  EXPECT_EQ(segment(session, 1).status, 200);
  EXPECT_EQ(segment(session, 0).status, 200);
}

TEST_F(Clocks, AMatchEndedAtAnOriginTwoHoursBehindStillTakesReceipts) {
  const std::string session = cluster.join("s0-m0", "cup")["urls"][0];
  const std::string receipts = first_receipts(session);
  step_origin0(-2 * hour_ms, "s behind cluster time");
  EXPECT_EQ(at_origin0("POST", "/events", goal_at(wall_ms())).status, 200);
  EXPECT_EQ(at_origin0("POST", "/end").status, 200);
  EXPECT_EQ(totals_after("s0-m0", wall_ms())["final"], false);
  EXPECT_EQ(retried("POST", session + "/acks", receipts).status, 200);
  EXPECT_EQ(totals_after("origin1", wall_ms())["total"], 1);
}

TEST_F(Clocks, ThreeOriginsThatStepTwoHoursAheadCloseNoMatch) {
  const std::string session = cluster.join("s0-m0", "cup")["urls"][0];
  const std::string receipts = first_receipts(session);
  cluster.end_match("cup");
  for (const char* origin : {"origin0", "origin1", "origin2"}) {
    cluster.step_clock(origin, 2 * hour_ms);
  }
  const auto stepped_ms = totals_after("origin0", wall_ms() + hour_ms).value<millis>("complete_as_of", 0);
  cluster.restart("origin0");
  cluster.restart(cluster.node_at(session));
  EXPECT_EQ(totals_after("origin0", stepped_ms + 5000)["final"], false);
  EXPECT_EQ(retried("POST", session + "/acks", receipts).status, 200);
  EXPECT_TRUE(eventually([&] { return totals_after("origin1", stepped_ms)["total"] == 1; }));
}

TEST_F(Clocks, ThatAreAllTwoHoursAheadAfterAPowerLossCloseNoMatch) {
  const std::string session = cluster.join("s0-m0", "cup")["urls"][0];
  const std::string receipts = first_receipts(session);
  cluster.end_match("cup");
  lose_power(2 * hour_ms);
  const auto started_ms = totals_after("origin0", wall_ms() + hour_ms).value<millis>("complete_as_of", 0);
  EXPECT_EQ(totals_after("origin0", started_ms + 2000)["final"], false);
  EXPECT_EQ(retried("POST", session + "/acks", receipts).status, 200);
  EXPECT_TRUE(eventually([&] { return totals_after("origin1", started_ms)["total"] == 1; }));
}

class ShortHold : public Clocks {
 protected:
  static constexpr millis hold_ms = 10'000;
  ShortHold() : Clocks(hold_ms) {}

  /// Steps the origins' clocks, and gives how long the condition then took to hold.
  millis step_until(millis by_ms, const std::function<bool()>& condition) {
    const millis stepped_ms = wall_ms();
    for (const char* origin : {"origin0", "origin1", "origin2"}) {
      cluster.step_clock(origin, by_ms);
    }
    EXPECT_TRUE(eventually(condition, 90'000));
    return wall_ms() - stepped_ms;
  }
};

TEST_F(ShortHold, AMatchClosesOnceAStepHasLastedAndAPowerLossDoesNotOpenItAgain) {
  const std::string session = cluster.join("s0-m0", "cup")["urls"][0];
  cluster.end_match("cup");
  const auto is_final_at = [&](const std::string& node) {
    return cluster.operate(node, "/v1/matches/cup/impressions").json()["final"] == true;
  };
  EXPECT_GE(step_until(2 * hour_ms, [&] { return is_final_at("origin0"); }), hold_ms);

  lose_power(-4 * hour_ms);
  ASSERT_TRUE(eventually([&] { return is_final_at(cluster.node_at(session)); }));
  EXPECT_EQ(segment(session, 0).status, 410);

  // By its date, this one will have ended long before the first.
  cluster.create_match("replay");
  const std::string later = cluster.join("s0-m0", "replay")["urls"][0];
  cluster.end_match("replay");
  EXPECT_GE(step_until(4 * hour_ms, [&] { return http("GET", later + "/preferences").status == 410; }),
            hold_ms);
}

TEST_F(Clocks, AnEdgesClockDecidesNoExpiry) {
  const auto join_status = [&](const char* edge, millis lifetime_ms) {
    return retried("POST", cluster.url(edge) + "/v1/matches/cup/sessions", usual_choice,
                   ctl::mint_member_token(cluster.file().member_secret, edge, lifetime_ms))
        .status;
  };
  const std::string session = cluster.join("s0-m0", "cup")["urls"][0];
  cluster.step_clock("s1-m0", 2 * hour_ms);
  cluster.step_clock("s2-m0", -2 * hour_ms);
  EXPECT_EQ(join_status("s1-m0", 10 * minute_ms), 201);
  EXPECT_EQ(join_status("s2-m0", -10 * minute_ms), 401);

  cluster.end_match("cup");
  cluster.restart("s1-m0");
  const std::string at_fast_edge = cluster.url("s1-m0") + std::string(http::split_url(session).target);
  EXPECT_EQ(retried("POST", at_fast_edge + "/acks", first_receipts(session)).status, 200);
}

TEST_F(Clocks, ASegmentStampedAnHourAheadDoesNotBlockItsMatch) {
  EXPECT_EQ(at_origin0("PUT", "/segments/1", "video 1", own_time(wall_ms() + hour_ms)).status, 422);
  EXPECT_EQ(at_origin0("PUT", "/segments/1", "video 1", own_time(wall_ms())).status, 201);
}

TEST_F(Clocks, AnEdgeGivesArrivalsInClusterTime) {
  const std::string session = cluster.join("s0-m0", "cup")["urls"][0];
  cluster.step_clock(cluster.node_at(session), hour_ms);
  const millis before_ms = wall_ms();
  cluster.publish_segment("cup", 1, "video 1");
  answer got = segment(session, 1);
  ASSERT_EQ(got.status, 200);
  EXPECT_THAT(std::stoll(got.headers["Touchline-Arrived"]),
              ::testing::AllOf(::testing::Gt(before_ms - 1000), ::testing::Lt(wall_ms() + 1000)));
}

}  // namespace
}  // namespace touchline::testing
