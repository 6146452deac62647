#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "overlay/folded_match.h"

namespace touchline::overlay {
namespace {

using util::json;

constexpr std::string_view home_goal = R"("type":"goal","team":"home","player":"h9")";

std::string retraction(std::uint64_t ref) {
  return fmt::format(R"("type":"retract","ref":{})", ref);
}

json plain_of(const folded_match& match, std::uint64_t previous_feed_seq = 0) {
  return json::parse(descriptors({}, match.seal(previous_feed_seq)).plain());
}

TEST(tracker, a_retraction_cancels_once_and_only_an_earlier_goal_or_card) {
  folded_match match;
  const auto first = match.add(1, home_goal);
  match.add(2, home_goal);
  const auto cancelling = match.add(3, retraction(first));
  for (const std::uint64_t ref : {first, cancelling, match.folded.feed_seq() + 4}) {
    match.add(4, retraction(ref));
  }
  match.add(5, home_goal);  // the last retraction named this one before it happened
  const json shown = plain_of(match);
  EXPECT_EQ(shown["score"].dump(), R"({"home":2,"away":0})");
  EXPECT_EQ(shown["events"].size(), 7U);
  EXPECT_EQ(shown["events"][2]["text"], "Goal disallowed");
  EXPECT_EQ(shown["events"][3]["text"], "Correction");
}

TEST(tracker, unknown_types_and_fields_change_only_feed_seq) {
  folded_match usual;
  folded_match unusual;
  usual.add(1, home_goal);
  usual.add(2, R"("type":"tracking")");
  unusual.add(1, std::string(home_goal) + R"(,"assist":"h7","text":"mine","colour":"red")");
  unusual.add(2, R"("type":"corner","team":"home")");
  EXPECT_EQ(plain_of(unusual), plain_of(usual));
}

TEST(tracker, refuses_a_snapshot_of_another_format) {
  EXPECT_TRUE(match_tracker::restore(match_tracker().snapshot()));
  EXPECT_FALSE(match_tracker::restore(""));
  EXPECT_FALSE(match_tracker::restore("\x08\x02"));
  EXPECT_FALSE(match_tracker::restore("not a snapshot"));
}

/// A feed of every kind of event, with stamps in any order, beside a naive account of it.
struct random_feed {
  std::vector<std::pair<millis, std::string>> events;
  std::vector<std::uint64_t> incidents;
  std::set<std::uint64_t> standing_home_goals;

  random_feed() {
    for (std::uint64_t seq = 1, count = *rc::gen::inRange(1U, 80U); seq <= count; ++seq) {
      const int kind = *rc::gen::inRange(0, 5);
      std::string members = R"("type":"card","team":"home","colour":"yellow")";
      if (kind == 0) {
        members = home_goal;
        standing_home_goals.insert(seq);
      } else if (kind == 1) {
        const auto ref = *rc::gen::inRange<std::uint64_t>(1, seq + 3);
        members = retraction(ref);
        standing_home_goals.erase(ref);
      } else if (kind > 2) {
        members = fmt::format(
            R"("type":"tracking","ball":{{"x":{0},"y":1}},"players":[{{"id":"h{1}","team":"home","x":{0},"y":0}}])",
            *rc::gen::inRange(-50, 50), *rc::gen::inRange(8, 11));
      }
      if (kind <= 2) {
        incidents.push_back(seq);
      }
      events.emplace_back(*rc::gen::inRange<millis>(0, 200) * 100, members);
    }
  }
};

RC_GTEST_PROP(tracker, lists_all_that_is_new_and_the_last_five_and_keeps_the_score, ()) {
  const random_feed feed;
  folded_match match;
  for (const auto& [time_ms, members] : feed.events) {
    match.add(time_ms, members);
  }
  const auto previous = *rc::gen::inRange<std::uint64_t>(0, feed.events.size() + 1);
  std::vector<std::uint64_t> expected;
  for (std::size_t index = 0; index < feed.incidents.size(); ++index) {
    if (feed.incidents[index] > previous || index + 5 >= feed.incidents.size()) {
      expected.push_back(feed.incidents[index]);
    }
  }
  const json shown = plain_of(match, previous);
  std::vector<std::uint64_t> listed;
  for (const json& each : shown["events"]) {
    listed.push_back(each["seq"]);
  }
  RC_ASSERT(listed == expected);
  RC_ASSERT(shown["score"]["home"].get<std::size_t>() == feed.standing_home_goals.size());
}

RC_GTEST_PROP(tracker, resuming_from_snapshots_gives_the_same_bytes, ()) {
  const random_feed feed;
  folded_match straight;
  folded_match resumed;
  for (const auto& [time_ms, members] : feed.events) {
    straight.add(time_ms, members);
    resumed.add(time_ms, members);
    if (*rc::gen::arbitrary<bool>()) {
      resumed.folded = *match_tracker::restore(resumed.folded.snapshot());
    }
    RC_ASSERT(resumed.folded.figures(3) == straight.folded.figures(3));
  }
}

}  // namespace
}  // namespace touchline::overlay
