// What one member's token can take and earn, as a client sees it.
#include <future>
#include <thread>

#include "support/live_match.h"

namespace touchline::testing {
namespace {

using util::json;

class MemberLimit : public ::testing::Test {
 protected:
  static constexpr segment_number newest = 11;

  void SetUp() override {
    cluster.create_match("final");
    for (segment_number number = 0; number <= newest; ++number) {
      cluster.publish_segment("final", number, "video", wall_ms() - 2000 * (newest - number));
    }
    for (const std::string& edge : edges) {
      ASSERT_TRUE(eventually([&] {
        const json joined = cluster.join(edge, "final");
        http("DELETE", joined.at("urls").at(0));
        return joined.at("next_segment") == newest;
      }));
    }
  }

  /// Its first URL, or empty if the join is refused.
  [[nodiscard]] std::string join(std::size_t turn) const {
    const answer got = http("POST", cluster.url(edges[turn % edges.size()]) + "/v1/matches/final/sessions",
                            token, usual_choice);
    EXPECT_TRUE(got.status == 201 || got.status == 429) << got.body;
    return got.status == 201 ? got.json().at("urls").at(0) : "";
  }
  static answer get(const std::string& session, segment_number number) {
    return http("GET", fmt::format("{}/{}.m4s", session, number));
  }
  /// Empty if the segment has none.
  static std::string receipt(const std::string& session, segment_number number) {
    return receipt_in(get(session, number).body);
  }
  static int acknowledge(const std::string& session, const std::string& receipt) {
    return http("POST", session + "/acks", "", util::dump({{"receipts", {receipt}}})).status;
  }
  /// How many of the match's segments the session gets counted.
  static int earn_all(const std::string& session) {
    int earned = 0;
    for (segment_number number = 0; number <= newest && !session.empty(); ++number) {
      const std::string found = receipt(session, number);
      earned += static_cast<int>(!found.empty() && acknowledge(session, found) == 200);
    }
    return earned;
  }
  [[nodiscard]] double viewers() const {
    double sum = 0;
    for (const std::string& edge : edges) {
      sum += metric(cluster, edge, "touchline_viewers ");
    }
    return sum;
  }

  running_cluster cluster{3, 1};
  const std::vector<std::string> edges{"s0-m0", "s1-m0", "s2-m0"};
  const std::string token = cluster.member_token();
};

TEST_F(MemberLimit, JoiningAgainAndAgainEarnsEachRecentSegmentFiveTimes) {
  int earned = 0;
  for (std::size_t turn = 0; turn < 20; ++turn) {
    const std::string session = join(turn);
    ASSERT_FALSE(session.empty());
    earned += earn_all(session);
    if (turn % 2 == 0) {
      http("DELETE", session);
    }
  }
  EXPECT_EQ(earned, 5 * 6);

  cluster.publish_segment("final", newest + 1, "video");
  const std::string reloaded = join(0);
  EXPECT_EQ(acknowledge(reloaded, receipt(reloaded, newest + 1)), 200);
}

TEST_F(MemberLimit, JoinsAtEverySiteAtOnceHoldFiveSlotsAndOnlyThoseEarn) {
  std::vector<std::future<std::string>> joins(45);
  for (std::size_t turn = 0; turn < joins.size(); ++turn) {
    joins[turn] = std::async(std::launch::async, [this, turn] { return join(turn); });
  }
  std::ranges::for_each(joins, &std::future<std::string>::wait);
  EXPECT_TRUE(eventually([&] { return viewers() <= 5; }, 10000));
  int earned = 0;
  for (auto& session : joins) {
    earned += earn_all(session.get());
  }
  EXPECT_GE(earned, 6);
  EXPECT_LE(earned, 5 * 6);
  EXPECT_LE(viewers(), 5);
}

TEST_F(MemberLimit, TheSessionThatFetchedLongestAgoEndsEverywhereEvenWithASiteFrozen) {
  const std::string oldest = join(0);
  const std::string unsent = receipt(oldest, newest);
  auto held = std::async(std::launch::async, [&] { return get(oldest, newest + 1).status; });
  cluster.signal("s2-m0", SIGSTOP);
  const std::vector<std::string> others{join(0), join(1), join(0), join(1)};
  std::this_thread::sleep_for(std::chrono::milliseconds(1100));
  for (const std::string& other : others) {
    EXPECT_EQ(get(other, newest).status, 200);
  }
  EXPECT_FALSE(join(0).empty());
  EXPECT_EQ(held.get(), 403);
  EXPECT_EQ(acknowledge(oldest, unsent), 403);
  EXPECT_EQ(get(oldest, newest).status, 403);
  cluster.signal("s2-m0", SIGCONT);
  const std::string at_woken_site = cluster.url("s2-m0") + http::split_url(oldest).target;
  EXPECT_TRUE(eventually([&] { return get(at_woken_site, newest).status == 403; }));
}

TEST_F(MemberLimit, JoinsThatNeverFetchDoNotEndTheTelevision) {
  const std::string television = join(0);
  for (std::size_t turn = 0; turn < 12; ++turn) {
    ASSERT_EQ(get(television, newest).status, 200) << "after " << turn << " joins";
    ASSERT_FALSE(join(turn).empty());
  }
  EXPECT_EQ(acknowledge(television, receipt(television, newest)), 200);
}

}  // namespace
}  // namespace touchline::testing
