// What is on air follows from the events that stand, whatever the order in which they arrived.
#include <gmock/gmock.h>

#include <random>

#include "overlay/folded_match.h"
#include "overlay/input/looks.h"

namespace touchline::overlay {
namespace {

using ::testing::HasSubstr;
using util::json;

constexpr millis kick_off_ms = 1799100000000;
constexpr millis one_minute_ms = 60'000;

struct report {
  millis minute;
  std::string members;
};

std::string period(const char* name) {
  return fmt::format(R"("type":"period","period":"{}")", name);
}

/// Less what names events by their place in the feed.
json on_air(const std::vector<report>& feed, millis minute) {
  static const model::match_info info =
      match_with(R"({"languages":["en"],"stats":["figure:xg"],"sponsors":["a"]})");
  folded_match match;
  for (const report& each : feed) {
    match.add(kick_off_ms + (each.minute * one_minute_ms), each.members);
    match.folded = match_tracker::restore(match.folded.snapshot()).value();
  }
  json shown =
      json::parse(descriptors(info, match.seal_at(kick_off_ms + (minute * one_minute_ms), {})).of({}));
  for (const char* key : {"events", "substitutions", "kicks", "banner", "feed_seq", "period_seq"}) {
    shown.erase(key);
  }
  for (const char* layer : {"score", "player:h1", "player:a1"}) {
    shown[fmt::format("layer {}", layer)] = match.layer(layer);
  }
  return shown;
}

std::string random_incident(std::mt19937& dice) {
  const char* team = dice() % 2 == 0 ? "home" : "away";
  const std::array kinds{
      fmt::format(R"("type":"goal","team":"{}","player":"{}1")", team, dice() % 2 == 0 ? 'h' : 'a'),
      fmt::format(R"("type":"card","team":"{}","player":"{}1","colour":"yellow")", team, *team),
      fmt::format(R"("type":"shootout_kick","team":"{}","scored":{})", team, dice() % 2 == 0)};
  return kinds.at(dice() % kinds.size());
}

/// One event a minute, up to a random point of the match.
std::vector<report> random_match(std::mt19937& dice) {
  std::vector<report> feed;
  for (const char* name : {"first_half", "half_time", "second_half", "shootout", "full_time"}) {
    feed.push_back({std::ssize(feed), period(name)});
    for (int count = 0; count < 5; ++count) {
      const std::array kinds{
          random_incident(dice), random_incident(dice),
          fmt::format(R"("type":"added_time","minutes":{})", dice() % 6),
          fmt::format(R"("type":"var","state":"{}")", dice() % 2 == 0 ? "check" : "over"),
          fmt::format(R"("type":"figures","figures":{{"xg":{{"home":{},"away":0}}}})", feed.size())};
      feed.push_back({std::ssize(feed), kinds.at(dice() % kinds.size())});
    }
  }
  feed.resize(1 + (dice() % feed.size()));
  return feed;
}

TEST(arrival_order, makes_no_difference) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 dice(seed);
    std::vector<report> feed = random_match(dice);
    const json timely = on_air(feed, std::ssize(feed));
    std::ranges::shuffle(feed, dice);
    ASSERT_EQ(on_air(feed, std::ssize(feed)), timely) << "seed " << seed;
  }
}

TEST(arrival_order, an_incident_that_is_taken_back_leaves_nothing) {
  for (unsigned seed = 0; seed < 300; ++seed) {
    std::mt19937 dice(seed);
    std::vector<report> feed = random_match(dice);
    const json without = on_air(feed, 60);
    const auto at = static_cast<millis>(dice() % feed.size());
    feed.insert(feed.begin() + at, {at, random_incident(dice)});
    feed.push_back(
        {at,
         fmt::format("{}:{}", seed % 2 == 0 ? R"("type":"retract","ref")" : R"("type":"deleted","amends")",
                     at + 1)});
    ASSERT_EQ(on_air(feed, 60), without) << "seed " << seed;
  }
}

TEST(arrival_order, a_period_that_was_sent_too_soon_and_mended_leaves_nothing) {
  const json shown = on_air({{60, period("second_half")},
                             {105, R"("type":"added_time","minutes":5)"},
                             {106, period("full_time")},
                             {60, period("second_half") + R"(,"amends":3)"},
                             {59, period("second_half") + R"(,"amends":1)"}},
                            107);
  EXPECT_EQ(shown.value("added_minutes", 0), 5);
  EXPECT_EQ(shown["clock_s"], 93 * 60);
}

TEST(spelling, of_an_amendment_is_understood_like_the_rest) {
  const std::string goal = R"("Type":"goal","Team":"home")";
  EXPECT_EQ(on_air({{1, goal}, {1, goal + R"(,"Amends":1)"}}, 2)["score"]["home"], 1);
  EXPECT_THAT(parse_events(R"({"seq":2,"time":1,"amend":1,)" + goal + "}").error,
              HasSubstr(R"(mean "amends")"));
  const std::string named = R"({"Source":"s","ID":"g","Time":1,)" + goal;
  EXPECT_EQ(parse_events(named + "}\n" + named + R"(,"Revision":1,"Player":"h4"})").events.size(), 2U);
}

TEST(spelling, of_a_line_up_loses_no_player) {
  model::looks looks;
  EXPECT_THAT(put_players(looks, R"({"9":"Ana","4":"Bea","9":"Kim"})"),
              HasSubstr(R"(the key "9" two values)"));
  EXPECT_THAT(put_players(looks, R"({"home:9":"Ana","Home:9":"Kim"})"), HasSubstr("twice"));
  ASSERT_EQ(put_players(looks, R"({"Home: 9":"Ana","h4 ":"Bea"})"), "");
  EXPECT_EQ(players_body(looks).dump(), R"({"h4":"Bea","home:9":"Ana"})");
}

}  // namespace
}  // namespace touchline::overlay
