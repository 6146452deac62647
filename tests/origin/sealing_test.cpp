#include <gmock/gmock.h>

#include "origin/unmarked_figures.h"
#include "overlay/match/goal_marks.h"
#include "overlay/match/match_tracker.h"
#include "overlay/match/timed_figures.h"
#include "three_origins.h"

namespace touchline::origin {
namespace {

using ::testing::HasSubstr;

TEST(Matches, AreCreatedOnceWhicheverOriginIsAsked) {
  three_origins rig;
  rig.drop_commit_notices();
  EXPECT_EQ(rig.create(1, "semi").status, 201);
  EXPECT_EQ(rig.create(2, "semi").status, 200);
  EXPECT_EQ(rig.create(0, "semi", 2).status, 409);
}

TEST(Matches, CreatedAtOnceGetDifferentIds) {
  three_origins rig;
  const std::array requests{rig.send(0, create_match(rig.at(0), "a", {})),
                            rig.send(1, create_match(rig.at(1), "b", {})),
                            rig.send(2, create_match(rig.at(2), "a", {}))};
  EXPECT_EQ(rig.await(requests[1]).status, 201);
  EXPECT_EQ(rig.await(requests[0]).status + rig.await(requests[2]).status, 201 + 200);
  rig.world.run_for(200);
  EXPECT_EQ(rig.feed(0).heads().size(), 3U);
}

TEST(Sealing, TakesOneWriteAndIsKnownEverywhereAtOnce) {
  three_origins rig;
  rig.post(1, note(1, 100));
  rig.world.run_for(2);
  const std::size_t before = rig.stored.writes;
  EXPECT_EQ(rig.put(0, 0, 1000).status, 201);
  EXPECT_EQ(rig.stored.writes - before, 1U);
  rig.world.run_for(1);
  EXPECT_EQ(rig.seal(2, 0).feed_seq(), 1U);
  EXPECT_EQ(rig.read(2, rig.seal(2, 0).base_hash()), "video");
}

TEST(Sealing, AnOriginThatIsBehindRefusesNothingOnOldKnowledge) {
  three_origins rig;
  rig.drop_commit_notices();
  for (segment_number number = 0; number < 9; ++number) {
    EXPECT_EQ(rig.put(number % 3, number, 1000 + number).status, 201);
    EXPECT_EQ(rig.post((number + 1) % 3, note(number + 1, 0)).status, 200);
  }
  EXPECT_EQ(rig.put(0, 20, 5000).expected, 9U);
}

TEST(Sealing, CoversAnEventThatThisOriginHasNotHeardOf) {
  three_origins rig;
  rig.world.run_for(200);
  rig.drop_commit_notices();
  ASSERT_EQ(rig.post(1, note(1, 100) + note(2, 1000) + note(3, 1001) + note(4, 5)).status, 200);
  ASSERT_EQ(rig.feed(0).match("final")->stored_through(), 0U);
  EXPECT_EQ(rig.put(0, 0, 1000).status, 201);
  EXPECT_EQ(rig.seal(0, 0).feed_seq(), 2U);
}

TEST(Sealing, IsNotStarvedByAFloodOfEventsElsewhere) {
  three_origins rig;
  rig.etcd(0).one_way_ms = 30;
  for (std::uint64_t seq = 1; seq <= 500; ++seq) {
    rig.send(1, post_events(rig.at(1), "final", note(seq, 0)));
  }
  const millis began_ms = rig.world.now_ms();
  EXPECT_EQ(rig.put(0, 0, 1000).status, 201);
  EXPECT_LT(rig.world.now_ms() - began_ms, 3 * 60);
  EXPECT_LT(rig.feed(1).match("final")->stored_through(), 500U);
}

TEST(Sealing, OfTwoRivalsOneWins) {
  three_origins rig;
  rig.world.run_for(10);
  const auto first = rig.send(0, put_segment(rig.at(0), "final", 0, 1000, "one"));
  const auto second = rig.send(1, put_segment(rig.at(1), "final", 0, 1000, "two"));
  EXPECT_EQ(rig.await(first).status + rig.await(second).status, 201 + 409);
  rig.world.run_for(1);  // the commit notice is on its way
  EXPECT_EQ(rig.read(2, rig.seal(2, 0).base_hash()), rig.await(first).status == 201 ? "one" : "two");
}

TEST(Sealing, KnowsItsOwnWriteWhenATransactionRunsTwice) {
  three_origins rig;
  rig.etcd(0).runs_twice = true;
  EXPECT_EQ(rig.create(0, "semi").status, 201);
  EXPECT_EQ(rig.ask(0, put_init(rig.at(0), "final", "init")).status, 201);
  EXPECT_EQ(rig.put(0, 0, 1000).status, 201);
  EXPECT_EQ(rig.put(0, 0, 1000).status, 200);
  EXPECT_EQ(rig.post(0, note(1, 0)).text, R"({"stored_through":1})");
}

TEST(Sealing, WithoutEtcdConfirmsNothingAndSaysWhy) {
  three_origins rig;
  rig.etcd(0).reachable = false;
  const publish_result refused = rig.put(0, 0, 1000);
  EXPECT_EQ(refused.status, 503);
  EXPECT_THAT(refused.text, HasSubstr("etcd"));
  EXPECT_EQ(rig.put(0, 5, 1000).status, 503);
  EXPECT_EQ(rig.put(1, 0, 1000).status, 201);
}

TEST(Sealing, ANewInitIsADiscontinuity) {
  three_origins rig;
  for (segment_number number = 0; number < 4; ++number) {
    rig.overwrite(0, [&] { return put_init(rig.at(0), "final", number < 2 ? "small" : "large"); });
    rig.put(0, number, 1000 + number);
    EXPECT_EQ(rig.seal(0, number).source_discontinuities(), number < 2 ? 0U : 1U);
  }
  EXPECT_EQ(rig.feed(0).heads().front().init_revision, 2U);
}

TEST(Events, ALargeBatchIsStoredWholeOutsideEtcdAndOutlivesItsOrigin) {
  three_origins rig;
  const std::string lines = notes(1, 3000, 50, std::string(700, 'x'));
  EXPECT_EQ(rig.post(0, lines + note(3002, 50)).expected, 1U);
  EXPECT_EQ(rig.post(0, lines + note(3001, rig.wall_ms() + 20'000)).status, 422);
  EXPECT_EQ(rig.post(0, lines).text, R"({"stored_through":3000})");
  for (const auto& [key, entry] : rig.stored.keys) {
    EXPECT_LT(entry.value.size(), 1000U) << key;
  }
  rig.wipe(0);
  rig.start(0);
  EXPECT_EQ(rig.put(0, 0, 1000).status, 201);
  EXPECT_EQ(rig.seal(0, 0).feed_seq(), 3000U);
}

TEST(Events, AppliedAheadGiveTheSameFiguresAsAppliedInOrder) {
  three_origins rig;
  std::string lines;
  for (std::uint64_t seq = 1; seq <= 5000; ++seq) {
    lines += fmt::format(R"({{"seq":{0},"time":{0},"type":"{1}","team":"away"}})", seq,
                         seq % 97 == 0 ? "goal" : "note") +
             "\n";
  }
  rig.post(0, lines);
  rig.world.run_for(200);
  EXPECT_EQ(rig.at(1).context().checkpoints.nearest(*rig.feed(1).match("final"), 5000).feed_seq, 4096U);
  const auto events = overlay::parse_events(lines).events;
  overlay::match_tracker model;
  std::string figures;
  segment_number number = 0;
  for (const std::uint64_t shown : {10, 1024, 2047, 4200, 5000}) {
    const std::uint64_t before = model.feed_seq();
    while (model.feed_seq() < shown) {
      model.apply(events[model.feed_seq()]);
    }
    ASSERT_EQ(rig.put(1, number, static_cast<millis>(shown)).status, 201);
    const auto sealed = rig.seal(1, number++);
    figures = overlay::timed_figures(model.figures(before), sealed.time_ms(), figures, before);
    EXPECT_EQ(unmarked_figures(sealed), figures);
    EXPECT_EQ(overlay::goal_marks_json(sealed).size(), shown / 97);
  }
}

TEST(Events, ABatchMayOverlapTheFeedAndRepeatItself) {
  three_origins rig;
  rig.post(0, notes(1, 3, 0));
  EXPECT_EQ(rig.post(1, notes(2, 5, 0) + note(4, 0)).text, R"({"stored_through":5})");
  EXPECT_EQ(rig.post(1, note(6, 0) + note(6, 1)).expected, 6U);
  EXPECT_EQ(rig.post(2, note(5, 1) + note(6, 0)).expected, 6U);
  EXPECT_EQ(rig.post(2, "").text, R"({"stored_through":5})");
}

std::string frame(std::uint64_t seq, std::string_view players = R"({"id":"9","x":1,"y":2})") {
  return fmt::format(R"({{"seq":{},"time":1,"type":"tracking","players":[{}]}})", seq, players) + "\n";
}

TEST(Events, ATrackersGlitchHoldsUpNothingAndIsReported) {
  three_origins rig;
  const std::string_view far = R"({"id":"9","x":9999,"y":2})";
  EXPECT_EQ(rig.post(0, frame(1, far)).status, 400) << "nothing shows that this feed can be right";
  EXPECT_THAT(rig.post(0, frame(1, far) + frame(2) + note(3, 1)).text,
              HasSubstr(R"("stored_through":3,"not_shown":{"frames":1,"first":"line 1: a position)"));
  std::uint64_t seq = 4;
  for (const std::string_view glitch :
       {R"({"id":"9","x":1,"y":null})", R"({"id":"9","x":1,"y":2},{"id":"9","x":3,"y":4})",
        R"({"id":"9","x":70,"y":2},{"id":"4","x":3,"y":50})"}) {
    EXPECT_THAT(rig.post(seq % 3, frame(seq, glitch)).text, HasSubstr("not_shown")) << glitch;
    ++seq;
  }
  EXPECT_EQ(rig.post(0, notes(7, 251, 1) + frame(252, far)).status, 200);
  EXPECT_EQ(rig.post(1, frame(253, far)).status, 400) << "the feed has changed its units";
  EXPECT_EQ(rig.post(1, frame(252, far)).status, 200) << "a repeat";
}

TEST(PublishQueue, RefusesWhatItCannotQueue) {
  three_origins rig;
  rig.etcd(0).reachable = false;
  for (std::uint64_t seq = 1; seq <= 1024; ++seq) {
    ASSERT_FALSE(rig.send(0, post_events(rig.at(0), "final", note(seq, 0)))->has_value());
  }
  EXPECT_THAT(rig.post(0, note(1025, 0)).text, HasSubstr("Too many"));
  rig.etcd(0).reachable = true;
  EXPECT_EQ(rig.put(0, 0, 1000).status, 201);
}

}  // namespace
}  // namespace touchline::origin
