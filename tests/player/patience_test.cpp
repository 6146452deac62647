// How a viewer treats a machine that says it is slow, on a simulated clock.
#include <absl/strings/match.h>
#include <fmt/format.h>
#include <gmock/gmock.h>
#include <gtest/gtest.h>

#include <list>

#include "player/viewer.h"
#include "support/fake_world.h"

namespace touchline::player {
namespace {

using ::testing::ElementsAre;
using ::testing::IsEmpty;
using ::testing::Not;

constexpr http::http_field slow{"Touchline-Wait", "8000"};
constexpr http::http_field stay{"Touchline-Stay", "1"};
constexpr http::http_field alarm{"Touchline-Silent", "1"};

struct asked {
  std::string name;  // such as "b 5.m4s hedge=1"
  millis wait_ms = 0;
  http::http_connection::callback done;  // empty once it has been answered or closed
};

/// Its requests go into a list, from which the test answers them.
class listed_connection final : public edge_connection {
 public:
  listed_connection(std::string origin, std::list<asked>& requests)
      : origin_(std::move(origin)), requests_(requests) {}
  listed_connection(const listed_connection&) = delete;
  listed_connection& operator=(const listed_connection&) = delete;
  ~listed_connection() override { ignore_answer(); }

  void send(const http::client_request& request, http::http_connection::callback done) override {
    const std::string target(request.target.substr(request.target.rfind('/') + 1));
    const std::size_t hedge = target.find("hedge=");
    last_ = &requests_.emplace_back(
        asked{.name = fmt::format("{} {}{}", origin_.back(), target.substr(0, target.find('?')),
                                  hedge == std::string::npos ? "" : " " + target.substr(hedge, 7)),
              .wait_ms = request.verb == "POST" ? 0 : std::stol(target.substr(target.find("wait=") + 5)),
              .done = std::move(done)});
  }
  void ignore_answer() override {
    if (last_ != nullptr) {
      last_->done = nullptr;
    }
  }
  void pause_reading(bool /*paused*/) override {}
  [[nodiscard]] const std::string& origin() const override { return origin_; }
  [[nodiscard]] bool is_open() const override { return last_ != nullptr; }
  [[nodiscard]] bool busy() const override { return last_ != nullptr && last_->done; }
  [[nodiscard]] millis sent_wall_ms() const override { return 0; }
  [[nodiscard]] millis first_input_ms() const override { return 0; }
  [[nodiscard]] millis last_input_ms() const override { return 0; }

 private:
  std::string origin_;
  std::list<asked>& requests_;
  asked* last_ = nullptr;
};

class listed_network final : public edge_network {
 public:
  explicit listed_network(std::list<asked>& requests) : requests_(requests) {}

  std::unique_ptr<edge_connection> connect(std::string origin, const http::http_client_options& /*options*/,
                                           millis /*round_trip_ms*/) override {
    return std::make_unique<listed_connection>(std::move(origin), requests_);
  }
  void send(std::string_view /*origin*/, const http::client_request& /*request*/,
            http::http_connection::callback /*done*/) override {}

 private:
  std::list<asked>& requests_;
};

/// A viewer of the plain HTTP nodes a, b and c. It has had segment 4, has a standby at b, and wants 5 from a.
struct Patience : ::testing::Test, viewer_observer {
  void SetUp() override {
    live.attach({"http://a/v1/s/T", "http://b/v1/s/T", "http://c/v1/s/T"}, 4);
    answer("a 4.m4s", {}, 200);
    while (world[0].now_ms() < began_ms + segment_period_ms) {
      answer("a 5.m4s", {});
    }
    ASSERT_TRUE(last("b standby").done);
  }

  std::string join_origin(unsigned /*attempt*/) override { return "http://a"; }
  void joined(std::string_view /*session*/, std::string_view /*origin*/, segment_number /*next*/) override {}
  void join_failed(int /*status*/, std::string_view /*detail*/) override {}
  void delivered(const delivery& got) override { numbers.push_back(got.number); }
  void undelivered(segment_number /*number*/, int /*status*/, std::string_view /*origin*/) override {}

  void connecting() override { ++connections; }

  int connections = 0;

  asked& last(const std::string& name) {
    const auto found = std::find_if(requests.rbegin(), requests.rend(),
                                    [&](const asked& each) { return each.name == name; });
    if (found == requests.rend()) {
      throw std::runtime_error(name + " was never asked for");
    }
    return *found;
  }

  void answer(const std::string& name, const std::vector<http::http_field>& fields, int status = 204) {
    world.run_for(10);
    std::exchange(last(name).done, nullptr)({.status = status, .fields = fields});
    world.run_for(10);
  }

  [[nodiscard]] std::vector<std::string> hedges() const {
    std::vector<std::string> names;
    for (const asked& each : requests) {
      if (absl::StrContains(each.name, "hedge")) {
        names.push_back(each.name);
      }
    }
    return names;
  }

  void run_until_hedged() {
    world.run_until([this, before = hedges().size()] { return hedges().size() > before; }, 20'000);
  }

  touchline::testing::fake_world world{1};
  millis began_ms = world[0].now_ms();
  std::list<asked> requests;
  viewer_group group{world[0], std::make_unique<listed_network>(requests), "final"};
  viewer live{group, *this, player_kind::live};
  std::vector<segment_number> numbers;
};

TEST_F(Patience, AsksWithTheWaitThatItWasGivenAndDoesNotHedgeBeforeThatEnds) {
  answer("a 5.m4s", {slow});
  EXPECT_NEAR(last("a 5.m4s").wait_ms, 8000, 10);
  world.run_for(7900);
  answer("a 5.m4s", {slow}, 200);
  EXPECT_NEAR(last("a 6.m4s").wait_ms, 8000, 10);
  EXPECT_THAT(hedges(), IsEmpty());
  EXPECT_THAT(numbers, ElementsAre(4, 5));
}

TEST_F(Patience, HedgesOnceThatWaitHasEnded) {
  answer("a 5.m4s", {slow});
  world.run_for(7900);
  EXPECT_THAT(hedges(), IsEmpty());
  world.run_for(600);
  EXPECT_THAT(hedges(), ElementsAre("c 5.m4s hedge=1"));
}

TEST_F(Patience, EndsWithAnAnswerThatLacksTheHeader) {
  answer("a 5.m4s", {slow});
  answer("a 5.m4s", {});
  EXPECT_LE(last("a 5.m4s").wait_ms, 1000);
  world.run_for(2000);
  EXPECT_THAT(hedges(), Not(IsEmpty()));
}

TEST_F(Patience, PausesAsToldForAtMostASecondAndIgnoresNonsense) {
  segment_number next = 5;
  for (const auto& [text, pause_ms] : {std::pair{"600", 600}, {"99999", 1000}, {"-5", 0}, {"soon", 0}}) {
    answer(fmt::format("a {}.m4s", next), {{"Touchline-Pause", text}}, 200);
    const millis answered_ms = world.now_ms();
    world.run_until([&, name = fmt::format("a {}.m4s", ++next)] { return requests.back().name == name; },
                    5000);
    EXPECT_NEAR(world.now_ms() - answered_ms, pause_ms, 15) << text;
  }
}

TEST_F(Patience, HeedsAnAlarmThatCameDuringThePause) {
  answer("a 5.m4s", {{"Touchline-Pause", "1000"}}, 200);
  answer("b standby", {alarm});
  world.run_for(segment_period_ms - 100);
  EXPECT_THAT(hedges(), ::testing::Contains("b 6.m4s hedge=1"));
}

TEST_F(Patience, NeedsAStandby) {
  answer("b standby", {});
  answer("a 5.m4s", {slow});
  EXPECT_LE(last("a 5.m4s").wait_ms, 1000);
  world.run_for(2000);
  EXPECT_THAT(hedges(), Not(IsEmpty()));
}

TEST_F(Patience, ASilentFallbackDoesNotPutTheNextHedgeOffPastTheDeadline) {
  live.leave(false);
  viewer newcomer(group, *this, player_kind::live);  // its timers are long, and it has no standby yet
  newcomer.attach({"http://a/v1/s/T", "http://b/v1/s/T", "http://c/v1/s/T"}, 5);
  world.run_for(plain_deadline_ms - 10);
  EXPECT_THAT(hedges(), ElementsAre("b 5.m4s hedge=1"));
  world.run_for(20);
  EXPECT_THAT(hedges(), ElementsAre("b 5.m4s hedge=1", "c 5.m4s hedge=1"));
}

TEST_F(Patience, IsAtMostTenSecondsAndIgnoresNonsense) {
  answer("a 5.m4s", {{"Touchline-Wait", "99999999"}});
  EXPECT_NEAR(last("a 5.m4s").wait_ms, 10'000, 10);
  for (const char* text : {"-5", "soon"}) {
    answer("a 5.m4s", {{"Touchline-Wait", text}});
    EXPECT_THAT(last("a 5.m4s").wait_ms, ::testing::AllOf(::testing::Ge(200), ::testing::Le(1000)));
  }
}

TEST_F(Patience, GivesWayToTheAlarmAtOnce) {
  answer("a 5.m4s", {slow});
  world.run_for(3000);
  answer("b standby", {alarm});
  EXPECT_THAT(hedges(), ElementsAre("b 5.m4s hedge=1"));
  answer("b 5.m4s hedge=1", {}, 200);
  EXPECT_THAT(numbers, ElementsAre(4, 5));
  EXPECT_TRUE(last("b 6.m4s").done);
}

TEST_F(Patience, HedgesFurtherIfTheStandbyIsSilentAfterItsAlarm) {
  answer("a 5.m4s", {slow});
  world.run_for(3000);
  answer("b standby", {alarm});
  world.run_for(500);
  EXPECT_THAT(hedges(), ElementsAre("b 5.m4s hedge=1", "c 5.m4s hedge=1"));
}

TEST_F(Patience, ResumesIfTheAlarmIsTakenBack) {
  answer("a 5.m4s", {slow});
  answer("b standby", {alarm});
  answer("b 5.m4s hedge=1", {stay});
  const std::size_t sent = hedges().size();
  world.run_for(7000);
  EXPECT_LE(hedges().size(), sent + 1) << "it may ask the same fallback once more";
}

TEST_F(Patience, AStayWithAWaitIsNotOverruledUntilThatEndsAndTheRequestStaysOpen) {
  run_until_hedged();
  answer("c 5.m4s hedge=1", {stay, slow});
  world.run_for(7900);
  EXPECT_THAT(hedges(), ElementsAre("c 5.m4s hedge=1"));
  run_until_hedged();
  answer("c 5.m4s hedge=2", {stay, slow});
  world.run_for(7900);
  answer("a 5.m4s", {}, 200);
  EXPECT_THAT(numbers, ElementsAre(4, 5));
}

TEST_F(Patience, WhenNothingAnswersTheRequestFailsAndGoesToTheNextUrl) {
  answer("a 5.m4s", {slow});
  world.run_for(18'000);
  EXPECT_TRUE(last("a 5.m4s").done);
  world.run_for(4000);
  EXPECT_FALSE(last("a 5.m4s").done);
  EXPECT_TRUE(last("b 5.m4s").done);
}

TEST_F(Patience, AViewerWhoseConnectionBreaksOpensNoConnectionUntilLater) {
  const int before = connections;
  answer("a 5.m4s", {}, 0);
  const millis failed_over_ms = world[0].now_ms();
  while (connections == before && world[0].now_ms() < failed_over_ms + 20'000) {
    answer("b 5.m4s", {});
  }
  EXPECT_TRUE(last("c standby").done);
  EXPECT_GT(world[0].now_ms() - failed_over_ms, segment_period_ms);
}

TEST_F(Patience, AStandbyThatFailsIsOpenedAtTheNextFallbackSomeSecondsLaterAndStaysThere) {
  const int before = connections;
  answer("b standby", {}, 0);
  const millis failed_ms = world[0].now_ms();
  for (const auto& [until_ms, opened] : {std::pair(1900, 0), {12'000, 1}, {40'000, 1}}) {
    while (world[0].now_ms() < failed_ms + until_ms) {
      answer("a 5.m4s", {});
    }
    EXPECT_EQ(connections - before, opened) << until_ms;
  }
  EXPECT_TRUE(last("c standby").done);
}

TEST_F(Patience, AHedgeOutlivesTheViewersOwnConnection) {
  const int before = connections;
  answer("b standby", {alarm});
  answer("a 5.m4s", {}, 0);
  ASSERT_TRUE(last("b 5.m4s hedge=1").done);
  answer("b 5.m4s hedge=1", {}, 200);
  EXPECT_THAT(numbers, ElementsAre(4, 5));
  EXPECT_TRUE(last("b 6.m4s").done);
  EXPECT_EQ(connections, before);
}

TEST_F(Patience, AViewerWhoseConnectionHasBrokenDoesNotStayWhenItIsToldTo) {
  answer("b standby", {alarm});
  answer("a 5.m4s", {}, 0);
  ASSERT_TRUE(last("b 5.m4s hedge=1").done);
  answer("b 5.m4s hedge=1", {stay});
  world.run_for(600);
  EXPECT_TRUE(last("b 5.m4s").done);
}

TEST_F(Patience, AViewerWhoseConnectionAloneBreaksFailsOverAtOnceOnItsStandbys) {
  const int before = connections;
  answer("a 5.m4s", {}, 0);
  EXPECT_TRUE(last("b 5.m4s").done);
  EXPECT_EQ(connections, before);
}

TEST_F(Patience, AViewerWhoseConnectionsAllBreakDialsItsOwnMachineOnceBeforeAnyOther) {
  const int before = connections;
  answer("a 5.m4s", {}, 0);
  answer("b 5.m4s", {}, 0);
  EXPECT_TRUE(last("a 5.m4s").done);
  EXPECT_EQ(connections, before + 1);
  answer("a 5.m4s", {}, 0);
  EXPECT_TRUE(last("c 5.m4s").done);
}

TEST_F(Patience, AFallbackThatHasSaidToStayIsAskedAgainOnTheSameConnection) {
  run_until_hedged();
  answer("c 5.m4s hedge=1", {stay});
  answer("a 5.m4s", {}, 200);
  const int before = connections;
  run_until_hedged();
  EXPECT_EQ(hedges().back(), "c 6.m4s hedge=1");
  EXPECT_EQ(connections, before);
}

TEST_F(Patience, AViewerWhoIsRedirectedToItsStandbySwapsItsTwoConnections) {
  const int before = connections;
  answer("a 5.m4s", {{"Location", "http://b/v1/s/T/5.m4s"}}, 307);
  EXPECT_TRUE(last("b 5.m4s").done);
  EXPECT_TRUE(last("a standby").done);
  EXPECT_EQ(connections, before);
}

TEST_F(Patience, AViewerOpensItsStandbyOnlyAtTheTimeThatItsJoinGave) {
  live.leave(false);
  requests.clear();
  viewer joiner(group, *this, player_kind::live);
  joiner.join("token", {});
  std::exchange(last("a sessions").done, nullptr)(
      {.status = 201,
       .body =
           R"({"session":"S","next_segment":4,"standby_after_ms":5000,"urls":["http://a/v1/s/T","http://b/v1/s/T"]})"});
  const millis joined_ms = world[0].now_ms();
  while (std::ranges::count(requests, "b standby", &asked::name) == 0 &&
         world[0].now_ms() < joined_ms + 9000) {
    answer("a 4.m4s", {});
  }
  EXPECT_GE(world[0].now_ms() - joined_ms, 5000);
  EXPECT_LT(world[0].now_ms() - joined_ms, 7000);
}

}  // namespace
}  // namespace touchline::player
