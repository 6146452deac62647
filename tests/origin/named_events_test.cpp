// Events that the origins number, from a source and an id.
#include <gmock/gmock.h>

#include <random>

#include "origin/three_origins.h"
#include "overlay/descriptors.h"
#include "overlay/input/event_register.h"
#include "overlay/match/goal_marks.h"

namespace touchline::origin {
namespace {

using ::testing::HasSubstr;
using util::json;

class named_events : public ::testing::Test, protected three_origins {
 protected:
  [[nodiscard]] std::string line(std::string_view source, int id, std::string_view members,
                                 millis after_ms = 0) const {
    return fmt::format(R"({{"source":"{}","id":{},"time":{},{}}})", source, id, start_ms + after_ms,
                       members) +
           '\n';
  }
  json listed(node_id id, std::uint64_t from = 1) {
    return json::parse(ask(id, list_events(at(id), "final", from)).text);
  }
  json shown() {
    EXPECT_EQ(put(0, segments, start_ms + 10'000 + (2000 * millis{segments})).status, 201);
    return json::parse(overlay::descriptors({}, seal(0, segments++)).plain());
  }

  static constexpr std::string_view goal = R"("type":"goal","team":"home","player":"h9")";
  const millis start_ms = wall_ms() - 60'000;
  segment_number segments = 0;
};

TEST_F(named_events, a_result_has_a_goal_that_lies_behind_an_event_from_a_fast_clock) {
  shown();
  const std::string_view against = R"("type":"goal","team":"away")";
  EXPECT_EQ(post(0, line("desk", 1, against, wall_ms() + 4000 - start_ms)).status, 200);
  EXPECT_EQ(post(0, line("opta", 1, goal, 30'000)).status, 200);
  ASSERT_EQ(end(0).status, 200);
  EXPECT_THAT(overlay::result_json(feed(0).match("final")->video().info()),
              HasSubstr(R"("home":1,"away":0)"));
}

TEST_F(named_events, each_source_is_known_by_what_it_has_reported_on) {
  ASSERT_EQ(post(0, line("scouts", 1, goal) + line("cameras", 1, R"("type":"tracking")") +
                        line("idle", 1, R"("type":"heartbeat")"))
                .status,
            200);
  ASSERT_EQ(post(0, line("scouts", 2, R"("type":"figures","figures":{})")).status, 200);
  shown();
  std::map<std::string, std::uint32_t> subjects;
  for (const overlay::event_source& each : feed(0).match("final")->events().sources()) {
    subjects[each.name()] = each.subjects();
  }
  EXPECT_EQ(subjects, (decltype(subjects){{"cameras", overlay::on_tracking},
                                          {"idle", 0},
                                          {"scouts", overlay::on_play | overlay::on_figures}}));
}

TEST_F(named_events, a_repeat_is_known_at_a_restarted_origin_after_its_batch_is_erased) {
  std::string lines = line("opta", 7, goal);
  for (int frame = 0; frame < 1100; ++frame) {
    lines += line("cameras", frame, R"("type":"tracking","ball":{"x":9,"y":-9})", frame);
  }
  EXPECT_EQ(post(0, lines.substr(0, lines.find('\n'))).text, R"({"stored_through":1,"repeats":0})");
  EXPECT_EQ(post(1, lines).text, R"({"stored_through":1101,"repeats":1})");
  shown();
  ASSERT_GT(feed(0).match("final")->video().dropped_events(), 0U);
  wipe(2);
  start(2);
  ASSERT_TRUE(becomes_healthy(2));
  EXPECT_EQ(post(2, lines).text, R"({"stored_through":1101,"repeats":1101})");
  EXPECT_EQ(post(2, line("second", 7, goal, -120'000)).status, 200) << "an id belongs to its source";
  EXPECT_EQ(shown()["score"]["home"], 2);
  EXPECT_EQ(listed(1)["events"].size(), 2U);
  EXPECT_EQ(listed(1, 2)["events"][0]["seq"], 1102);
}

TEST_F(named_events, only_a_higher_revision_amends_and_a_retraction_names_an_id) {
  post(0, line("opta", 7, goal));
  EXPECT_EQ(shown()["banner"]["player"], "h9");
  const std::string corrected = R"("type":"goal","team":"home","player":"h4")";
  EXPECT_THAT(post(1, line("opta", 7, corrected)).text, HasSubstr(R"("revision" above 0)"));
  EXPECT_EQ(post(1, line("opta", 7, corrected + R"(,"revision":2)")).status, 200);
  EXPECT_EQ(post(2, line("opta", 7, goal)).text, R"({"stored_through":2,"repeats":1})");
  const json amended = shown();
  EXPECT_EQ(amended["events"], json::array({amended["banner"]}));
  EXPECT_EQ(amended["banner"]["player"], "h4");
  EXPECT_EQ(amended["score"]["home"], 1);

  EXPECT_EQ(post(0, line("opta", 8, R"("type":"retract","ref":1)")).status, 409) << "that is its seq";
  EXPECT_EQ(post(0, line("opta", 8, R"("type":"retract","ref":7)")).status, 200);
  EXPECT_EQ(shown()["banner"]["text"], "Goal disallowed");
}

TEST_F(named_events, a_conflict_is_named_and_holds_up_no_other_event) {
  post(0, line("opta", 7, goal));
  const publish_result answer = post(1, line("opta", 7, goal, 1000) + line("opta", 8, goal) +
                                            line("opta", 9, R"("type":"retract","ref":7)"));
  EXPECT_EQ(answer.status, 409);
  EXPECT_THAT(answer.text, HasSubstr("line 1"));
  EXPECT_EQ(shown()["score"]["home"], 2);
  EXPECT_EQ(overlay::goal_marks_json(seal(0, 0)).size(), 2U) << "although the match has no archive";
}

TEST_F(named_events, the_desk_and_the_supplier_each_number_their_own_revisions) {
  const std::string by_desk =
      line("opta", 7, R"("type":"goal","team":"home","player":"h4","amended_by":"desk","revision":1)");
  EXPECT_EQ(post(0, by_desk).status, 409) << "there is nothing to amend";
  post(0, line("opta", 7, goal));
  EXPECT_EQ(post(1, by_desk + line("opta", 7, goal)).status, 200);
  EXPECT_EQ(shown()["banner"]["player"], "h4");
  EXPECT_EQ(
      post(2, line("opta", 7, R"("type":"goal","team":"home","player":"h5","revision":1)") + by_desk).status,
      200);
  const json last = shown();
  EXPECT_EQ(last["banner"]["player"], "h5");
  EXPECT_EQ(last["score"]["home"], 1);
}

TEST_F(named_events, a_long_log_is_read_in_pages) {
  std::string lines;
  for (int id = 0; id < 1500; ++id) {
    lines += line("opta", id, R"("type":"pass","qualifiers":[1,2])");
  }
  post(0, lines);
  EXPECT_EQ(listed(1)["next"], 1001);
  EXPECT_EQ(listed(1, 1001)["events"].size(), 500U);
  EXPECT_FALSE(listed(1, 1001).contains("next"));
  EXPECT_EQ(json::parse(ask(1, list_events(at(1), "final", 1, "1400")).text)["events"],
            json::array({listed(1, 1401)["events"][0]}));
}

TEST(named_event_races, each_goal_counts_once_whichever_origins_get_it_or_die) {
  for (std::uint64_t seed = 1; seed <= 20; ++seed) {
    three_origins rig(seed);
    std::mt19937_64 random(seed);
    if (seed % 2 == 0) {
      rig.drop_commit_notices();
    }
    const millis time_ms = rig.wall_ms();
    constexpr int goals = 12;
    const auto revision = [time_ms](int id, std::uint64_t number) {
      return fmt::format(R"({{"source":"s{}","id":{},"revision":{},"time":{},"type":"goal","team":"{}"}})",
                         id % 2, id, number, time_ms - (id * 120'000), number == 2 ? "away" : "home");
    };
    for (int id = 0; id < goals; ++id) {
      for (node_id at = 0; at < 3; ++at) {
        rig.send(
            at, post_events(rig.at(at), "final", revision(static_cast<int>(random() % goals), random() % 3)));
      }
      rig.world.run_for(static_cast<millis>(random() % 8));
      const auto victim = static_cast<node_id>(random() % 3);
      rig.kill(victim);
      rig.start(victim);
      ASSERT_EQ(rig.post((victim + 1) % 3, revision(id, 2)).status, 200) << seed;
      ASSERT_TRUE(rig.becomes_healthy(victim));
    }
    rig.put(0, 0, time_ms);
    EXPECT_EQ(json::parse(overlay::descriptors({}, rig.seal(0, 0)).plain())["score"],
              json({{"home", 0}, {"away", goals}}))
        << seed;
  }
}

}  // namespace
}  // namespace touchline::origin
