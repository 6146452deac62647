// Each test takes an answer that keeps every promise, breaks one thing, and sees just that caught.
#include "rehearsal/checker/response_checker.h"

#include <gtest/gtest.h>

#include "rehearsal/report/report.h"
#include "rehearsal/small_cluster.h"
#include "support/handmade_segment.h"
#include "util/json.h"

namespace touchline::rehearsal {
namespace {

using util::json;

constexpr millis published_ms(segment_number number) {
  return kick_off_ms + number * segment_period_ms;
}

struct draft {
  segment_number number = 0;
  json box;
  json descriptor;
  std::string base;
  std::string origin = "http://s0-m0";
  millis wanted_ms = 0;
  millis received_ms = 0;
};

/// A home goal, a card and the goal's retraction come before every segment, and a goal after all of them.
struct ResponseChecker : ::testing::Test {
  ResponseChecker() {
    tell_start(facts);
    for (const json& event : feed) {
      wire::update update;
      *update.mutable_incident() = *log.event_sending(event["time"].get<millis>(), util::dump(event));
      facts.apply(update);
    }
    log.events_confirmed(2);
    for (segment_number number = 0; number < 8; ++number) {
      publish(number);
    }
    who.preferences.confirmed.push_back({});
    checker.take_join(who);
  }

  void publish(segment_number number, bool backlog = false) {
    wire::segment segment;
    segment.set_number(number);
    segment.set_own_time_ms(100 + number);
    segment.set_published_ms(published_ms(number));
    segment.add_parts_published_ms(published_ms(number) - 1000);
    segment.set_base_digest(digest_of(fmt::format("video {}", number)));
    segment.set_backlog(backlog);
    log.segment_sending(segment);
    wire::update update;
    *update.mutable_segment() = log.segment_confirmed(number);
    facts.apply(update);
  }

  [[nodiscard]] draft valid(segment_number number) const {
    return {.number = number,
            .box = {{"session", "S"},
                    {"segment", number},
                    {"preferences",
                     {{"version", 0}, {"language", "en"}, {"stats", "none"}, {"sponsor", "aurora"}}},
                    {"receipt", "R"}},
            .descriptor = {{"match", "final"},
                           {"segment", number},
                           {"time", 100 + number},
                           {"plain", false},
                           {"language", "en"},
                           {"stats", "none"},
                           {"sponsor", "aurora"},
                           {"feed_seq", 3},
                           {"score", {{"home", 0}, {"away", 0}}},
                           {"events", {feed[0], feed[1], feed[2]}},
                           {"layer", json::object()}},
            .base = fmt::format("video {}", number),
            .wanted_ms = published_ms(number) - 1900,
            .received_ms = published_ms(number) + 50};
  }

  [[nodiscard]] draft plain(segment_number number) const {
    draft answer = valid(number);
    answer.descriptor["plain"] = true;
    for (const char* key : {"language", "stats", "sponsor", "layer"}) {
      answer.descriptor.erase(key);
    }
    answer.box.erase("receipt");
    return answer;
  }

  /// The site held the base 10 ms after its PUT began.
  std::string hand_in(const draft& answer, std::size_t bytes_lost = 0) {
    const std::string bytes =
        testing::handmade_segment(util::dump(answer.box), util::dump(answer.descriptor), "00", answer.base)
            .substr(bytes_lost);
    player::delivery got{answer.number,
                         answer.origin,
                         answer.wanted_ms,
                         answer.wanted_ms,
                         answer.received_ms,
                         published_ms(answer.number) + 10,
                         player::split_segment(bytes)};
    got.box = got.parts ? player::read_viewer_box(got.parts->viewer_json) : std::nullopt;
    checker.take(who, got);
    checker.check_some(never, true);
    return broken(results);
  }

  /// In two parts, the first as `first` has it. Only the box that ends the stream has `last`'s receipt.
  std::string hand_in_streamed(const draft& first, const draft& last, bool early_receipt = false) {
    results = counters();
    who.next = last.number;
    std::string bytes;
    for (const auto& [part, base] :
         {std::pair(first, first.base.substr(0, 3)), {last, last.base.substr(3)}}) {
      const std::string rest = testing::emsg(testing::txxx("touchline.overlay", util::dump(part.descriptor)) +
                                             testing::txxx("touchline.proof", "00")) +
                               base;
      json box = part.box;
      box.erase(early_receipt ? "" : "receipt");
      box["bytes"] = rest.size();
      bytes += testing::emsg(testing::txxx("touchline.viewer", util::dump(box))) + rest;
    }
    bytes += testing::emsg(testing::txxx("touchline.viewer", util::dump(last.box)));
    const player::segment_stream stream = player::split_stream(bytes).value();
    checker.take(who, {.number = last.number,
                       .origin = last.origin,
                       .wanted_ms = last.wanted_ms,
                       .sent_ms = last.wanted_ms,
                       .received_ms = last.received_ms,
                       .parts = stream.parts.back(),
                       .box = player::read_viewer_box(stream.last_viewer_json),
                       .streamed = stream.parts});
    checker.check_some(never, true);
    return broken(results);
  }

  std::string spoilt(const std::function<void(draft&)>& spoil) {
    results = counters();
    who.next = 0;
    draft answer = valid(0);
    spoil(answer);
    return hand_in(answer);
  }

  [[nodiscard]] std::optional<millis> longest(timing what) const { return results.total(what).quantile(1); }

  [[nodiscard]] std::uint64_t lacking(shortfall kind) const {
    return results.at(count::shortfalls, static_cast<std::uint32_t>(kind));
  }

  std::vector<json> feed = {{{"seq", 1}, {"time", 10}, {"type", "goal"}, {"team", "home"}, {"player", "h9"}},
                            {{"seq", 2}, {"time", 5}, {"type", "card"}, {"team", "away"}, {"colour", "red"}},
                            {{"seq", 3}, {"time", 30}, {"type", "retract"}, {"ref", 1}},
                            {{"seq", 4}, {"time", 900}, {"type", "goal"}, {"team", "away"}}};
  name_table names{small_cluster(), small_catalogue()};
  match_facts facts;
  feed_log log;
  counters results;
  response_checker checker{names, facts, results, "final", false};
  viewer_record who{.session = "S",
                    .first_join_sent_ms = kick_off_ms - 20,
                    .join_sent_ms = kick_off_ms - 20,
                    .joined_ms = kick_off_ms - 10,
                    .node = 0};
};

TEST_F(ResponseChecker, CountsEachWantedSegmentAsGoodOrByItsWorstShortfall) {
  EXPECT_EQ(good_share(results, 0, 8), std::nullopt);
  hand_in(valid(0));
  hand_in(valid(1));
  hand_in(valid(2));
  hand_in(plain(3));
  draft wrong = valid(4);
  wrong.base = "other video";
  hand_in(wrong);
  draft late = plain(5);
  late.received_ms = published_ms(5) + promised_video_ms + 1;
  hand_in(late);
  draft just_in_time = valid(6);
  just_in_time.received_ms = published_ms(6) + promised_video_ms;
  hand_in(just_in_time);
  checker.take_departure(who, published_ms(7) + promised_video_ms + 1);
  checker.check_some(never, true);
  EXPECT_EQ(lacking(shortfall::plain), 1);
  EXPECT_EQ(lacking(shortfall::wrong), 1);
  EXPECT_EQ(lacking(shortfall::late), 2);
  EXPECT_EQ(good_share(results, 0, 8), 4.0 / 8);
  EXPECT_EQ(worst_window_good_share(results, 8), 1.0 / 5);
}

TEST_F(ResponseChecker, CountsWhatAViewerMissedWhileItWasRefused) {
  who.first_join_sent_ms = published_ms(0) + 500;
  who.join_sent_ms = who.joined_ms = published_ms(4) + 20;
  who.next = 4;
  hand_in(valid(4));
  hand_in(valid(5));
  EXPECT_EQ(lacking(shortfall::not_admitted), 3);
  EXPECT_EQ(good_share(results, 0, 8), 2.0 / 5);
}

TEST_F(ResponseChecker, CountsWhatAViewerWhoNeverGotInWantedUntilItLeft) {
  viewer_record refused{.first_join_sent_ms = published_ms(1) + 1};
  checker.take_departure(refused, published_ms(5) + 1);
  checker.check_some(never, true);
  EXPECT_EQ(lacking(shortfall::not_admitted), 4);
  EXPECT_EQ(good_share(results, 0, 8), 0);
  EXPECT_EQ(broken(results), "none");
}

TEST_F(ResponseChecker, PassesASoundAnswerAndTimesItFromTheSite) {
  EXPECT_EQ(hand_in(valid(0)), "none");
  EXPECT_EQ(longest(timing::headline), 40);
  EXPECT_EQ(longest(timing::from_publish), 50);
  EXPECT_EQ(longest(timing::first_segment), 70);
  EXPECT_EQ(results.total(count::on_time), 1);
  EXPECT_EQ(checker.take_overlays_seen().size(), 1);
}

TEST_F(ResponseChecker, CatchesWrongBytes) {
  EXPECT_EQ(spoilt([](draft& it) { it.base = "video 1"; }), "bytes 1");
  EXPECT_EQ(longest(timing::headline), std::nullopt);
  EXPECT_EQ(spoilt([](draft& it) { it.box["session"] = "another"; }), "bytes 1");
  EXPECT_EQ(spoilt([](draft& it) { it.descriptor["match"] = "semi"; }), "bytes 1");
  EXPECT_EQ(spoilt([](draft& it) { it.descriptor["time"] = 99; }), "bytes 1");
  EXPECT_EQ(spoilt([](draft& it) { it.descriptor.erase("layer"); }), "bytes 1");
  EXPECT_EQ(spoilt([](draft& it) { it.descriptor["plain"] = true; }), "bytes 1");
  EXPECT_EQ(hand_in(valid(1), 1), "bytes 2");
}

TEST_F(ResponseChecker, CatchesAnEventFromTheFuture) {
  EXPECT_EQ(spoilt([&](draft& it) { it.descriptor["events"].push_back(feed[3]); }), "events 1");
  EXPECT_EQ(spoilt([&](draft& it) {
              it.descriptor["feed_seq"] = 4;
              it.descriptor["score"]["away"] = 1;
              it.descriptor["events"].push_back(feed[3]);
            }),
            "events 1");
}

TEST_F(ResponseChecker, AllowsAPrefixWithoutAnUnconfirmedEventButNotWithoutAConfirmedOne) {
  const auto showing = [&](std::ptrdiff_t events) {
    return spoilt([&](draft& it) {
      it.descriptor["feed_seq"] = events;
      it.descriptor["score"]["home"] = 1;
      it.descriptor["events"] = std::vector(feed.begin(), feed.begin() + events);
    });
  };
  EXPECT_EQ(showing(2), "none");
  EXPECT_EQ(showing(1), "events 1");
}

TEST_F(ResponseChecker, CatchesAWrongScoreAndAWrongList) {
  EXPECT_EQ(spoilt([](draft& it) { it.descriptor["score"]["home"] = 1; }), "events 1");
  EXPECT_EQ(spoilt([&](draft& it) { it.descriptor["events"] = {feed[1], feed[0], feed[2]}; }), "events 1");
  EXPECT_EQ(spoilt([](draft& it) { it.descriptor["events"].erase(0); }), "events 1");
  EXPECT_EQ(spoilt([](draft& it) { it.descriptor["events"][0]["player"] = "h10"; }), "events 1");
}

TEST_F(ResponseChecker, CatchesStalePreferencesFromFourSecondsOn) {
  who.preferences.confirmed.push_back(
      {.version = 9, .choice = {1, 0, 0}, .confirmed_ms = published_ms(1) - 4000});
  EXPECT_EQ(hand_in(valid(0)), "none");
  EXPECT_EQ(hand_in(valid(1)), "preferences 1");
  EXPECT_EQ(hand_in(plain(2)), "preferences 2");
  EXPECT_EQ(spoilt([](draft& it) { it.wanted_ms = it.received_ms = published_ms(1); }), "preferences 1");
}

TEST_F(ResponseChecker, CatchesPreferencesThatTheViewerNeverChose) {
  const auto spanish = [](int version) {
    return [version](draft& it) {
      it.box["preferences"]["version"] = version;
      it.box["preferences"]["language"] = it.descriptor["language"] = "es";
    };
  };
  EXPECT_EQ(spoilt([](draft& it) { it.descriptor["language"] = "es"; }), "preferences 1");
  EXPECT_EQ(spoilt([](draft& it) { it.box["preferences"] = nullptr; }), "preferences 1");
  EXPECT_EQ(spoilt(spanish(5)), "preferences 1");
  who.preferences.pending = {1, 0, 0};
  EXPECT_EQ(spoilt(spanish(5)), "none");
  EXPECT_EQ(spoilt(spanish(0)), "preferences 1");
}

TEST(PreferenceHistory, CatchesAnEarlierChoiceThatReturnsUnderAHigherVersion) {
  constexpr combination earlier{0, 0, 1};
  constexpr combination later{0, 0, 2};
  const preference_history history{.confirmed = {{}, {4, earlier, 1000}, {8, later, 2000}}};
  EXPECT_NE(history.violation_reason({9, earlier}, 3000), "");
  EXPECT_EQ(history.violation_reason({5, earlier}, 3000), "");
  EXPECT_EQ(history.violation_reason({9, later}, 9000), "");
}

TEST_F(ResponseChecker, CatchesAMissingReceiptAndOneOnAPlainSegment) {
  EXPECT_EQ(spoilt([](draft& it) { it.box.erase("receipt"); }), "impressions 1");
  EXPECT_EQ(spoilt([&](draft& it) { it.descriptor = plain(0).descriptor; }), "impressions 1");
}

TEST_F(ResponseChecker, CatchesARepeatedSkippedOrInventedNumber) {
  EXPECT_EQ(spoilt([](draft& it) { it.box["segment"] = 1; }), "sequence 1");
  EXPECT_EQ(spoilt([](draft& it) { it.descriptor["segment"] = 1; }), "sequence 1");
  EXPECT_EQ(hand_in(valid(2)), "sequence 2");
  EXPECT_EQ(hand_in(valid(2)), "sequence 3");
  EXPECT_EQ(spoilt([&](draft& it) { it = valid(50); }), "sequence 1");
}

TEST_F(ResponseChecker, CatchesLateVideo) {
  EXPECT_EQ(spoilt([](draft& it) { it.received_ms = published_ms(0) + 2300; }), "none");
  EXPECT_EQ(spoilt([](draft& it) { it.received_ms = published_ms(0) + 2301; }), "delay 1");
  broadcast_fault(facts, 4, published_ms(0), true);
  EXPECT_EQ(spoilt([](draft& it) { it.received_ms = published_ms(0) + 9000; }), "none");
}

TEST_F(ResponseChecker, SaysWhichLateVideoTheViewersOwnStallsExplain) {
  checker.take_stall(published_ms(0) - 100, 9000);
  checker.take_stall(published_ms(0) + 100, 200);
  checker.take_stall(published_ms(0) + 3400, 1000);
  checker.take_stall(published_ms(0) + 40'000, 25'000);
  for (const auto& [wait_ms, at_viewer] :
       {std::pair(2350, 0), {3400, 1}, {6000, 0}, {45'000, 1}, {60'000, 0}}) {
    EXPECT_EQ(spoilt([ms = wait_ms](draft& it) { it.received_ms = published_ms(0) + ms; }), "delay 1");
    EXPECT_EQ(results.total(count::late), 1);
    EXPECT_EQ(results.total(count::late_at_viewer), at_viewer) << wait_ms;
  }
}

TEST_F(ResponseChecker, CatchesSegmentsThatNeverCame) {
  hand_in(valid(0));
  checker.take_departure(who, published_ms(2) + 2400);
  checker.check_some(never, true);
  EXPECT_EQ(broken(results), "delay 2");
  EXPECT_EQ(results.total(count::due), 3);
  EXPECT_EQ(worst_window_p99_ms(results, 8), std::nullopt);
}

TEST_F(ResponseChecker, ExcusesDelayOnlyWhileMostOriginsAreDownOrRecovering) {
  stop_origin(facts, 4, published_ms(0) - 9000, published_ms(0) + 2000);
  stop_origin(facts, 5, published_ms(0), published_ms(0) + 60'000);
  EXPECT_EQ(spoilt([](draft& it) { it.received_ms = published_ms(0) + 19'300; }), "none");
  EXPECT_EQ(spoilt([](draft& it) { it.received_ms = published_ms(0) + 19'301; }), "delay 1");
}

TEST_F(ResponseChecker, CatchesVideoThatNeverComesBackAfterAnOutageOfTheOrigins) {
  hand_in(valid(0));
  stop_origin(facts, 4, published_ms(1), published_ms(1) + 2000);
  stop_origin(facts, 5, published_ms(1), published_ms(1) + 2000);
  checker.take_departure(who, published_ms(1) + 20'000);
  checker.check_some(never, true);
  EXPECT_GT(results.found(topic::delay), 0U);
}

TEST_F(ResponseChecker, APlainSegmentBreaksNoPromiseButHasNotArrived) {
  EXPECT_EQ(hand_in(plain(0)), "none");
  EXPECT_EQ(longest(timing::headline), std::nullopt);
  EXPECT_EQ(longest(timing::video), 40);
  EXPECT_EQ(results.total(count::plain), 1);
}

TEST_F(ResponseChecker, TimesADisplacedViewerFromThePutAndApartFromTheHeadline) {
  broadcast_fault(facts, 0, published_ms(0) - 5);
  draft moved = valid(0);
  moved.origin = "http://s1-m0";
  moved.received_ms = published_ms(0) + 900;
  hand_in(moved);
  draft settled = valid(1);
  settled.origin = "http://s1-m1";
  EXPECT_EQ(hand_in(settled), "none");
  EXPECT_EQ(longest(timing::displaced), 900);
  EXPECT_EQ(longest(timing::headline), 40);
  EXPECT_EQ(results.found(topic::bystander), 0);
}

TEST_F(ResponseChecker, CountsABystanderWhoIsMovedLateOrGivenPlainOnce) {
  const auto hurt_by = [&](const std::function<void(draft&)>& harm) {
    who.hurt = false;
    spoilt(harm);
    return results.found(topic::bystander);
  };
  const auto lateness = [](draft& it) { it.received_ms += 300; };
  EXPECT_EQ(hurt_by(lateness), 0);
  broadcast_fault(facts, 3, published_ms(0) - 5);
  EXPECT_EQ(hurt_by(lateness), 1);
  EXPECT_EQ(hurt_by([&](draft& it) { it = plain(0); }), 1);
  EXPECT_EQ(hurt_by([](draft& it) { it.origin = "http://s0-m1"; }), 1);
  hand_in(plain(1));
  EXPECT_EQ(results.found(topic::bystander), 1);
}

TEST_F(ResponseChecker, TimesSlowViewersAndBacklogsApart) {
  who.kind = behaviour::slow;
  EXPECT_EQ(spoilt([](draft& it) {
              it.wanted_ms = published_ms(5);
              it.received_ms = it.wanted_ms + 7;
            }),
            "none");
  EXPECT_EQ(longest(timing::slow), 7);
  who.kind = behaviour::live;
  who.next = 8;
  publish(8, true);
  hand_in(valid(8));
  EXPECT_EQ(longest(timing::backlog), 50);
  EXPECT_EQ(results.total(count::due), 0);
}

TEST(Layer, MustShowTheLastFrameOfThePrefixAndItsScore) {
  feed_log log;
  for (const int frame : {1, 2, 3}) {
    log.event_sending(
        frame * 100,
        fmt::format(
            R"({{"type":"tracking","ball":{{"x":{0}.04,"y":0}},"players":[{{"id":"h9","team":"home","x":5,"y":{0}}}]}})",
            frame));
  }
  log.events_confirmed(1);
  wire::segment published;
  published.set_own_time_ms(250);
  log.segment_sending(published);
  published = log.segment_confirmed(0);
  const name_table names(small_cluster(), small_catalogue());
  const auto passes = [&](int feed_seq, std::string_view stats, std::string_view layer) {
    const std::string descriptor = fmt::format(
        R"({{"match":"m","segment":0,"time":250,"plain":false,"language":"en","stats":"{}","sponsor":"aurora",)"
        R"("feed_seq":{},"score":{{"home":0,"away":0}},"events":[],"layer":{}}})",
        stats, feed_seq, layer);
    return !check_descriptor(descriptor, {match_facts(), names, "m", published}).wrong;
  };
  EXPECT_TRUE(passes(1, "radar", R"({"ball":[1.0,0],"home":{"h9":[5,1]}})"));
  EXPECT_TRUE(passes(2, "radar", R"({"ball":[2.0,0],"home":{"h9":[5,2]}})"));
  EXPECT_FALSE(passes(2, "radar", R"({"ball":[3.0,0],"home":{"h9":[5,2]}})"));
  EXPECT_FALSE(passes(1, "radar", R"({"ball":[1.0,0],"home":{"h9":[5,2]}})"));
  EXPECT_TRUE(passes(1, "score", R"({"home":0,"away":0})"));
  EXPECT_FALSE(passes(1, "score", R"({"home":0,"away":1})"));
}

TEST(Proof, MatchesAPublishedVectorAndNothingElse) {
  // RFC 7914, section 11, cut to 32 bytes.
  const std::string proof = "55ac046e56e3089fec1691c22544b605f94185216dde0465e68b9d57c20dacbc";
  EXPECT_TRUE(proof_holds("passwd", "salt", 1, proof));
  EXPECT_FALSE(proof_holds("passwd", "salt", 2, proof));
  EXPECT_FALSE(proof_holds("passwd", "sale", 1, proof));
}

TEST(ClosingShort, OnlyThePublishersOwnStallExcusesADelay) {
  EXPECT_EQ(excused_wait_ms(500), 0);
  EXPECT_EQ(excused_wait_ms(2000), 300);
  EXPECT_EQ(excused_wait_ms(60'000), 2800);
}

TEST(ClosingShort, NeedsALatePartOrAFaultAtAnOrigin) {
  match_facts facts;
  const auto explained = [&facts](const std::vector<millis>& parts_sent_ms) {
    return closing_short_is_explained(facts, {4}, parts_sent_ms, 2, 15'000);
  };
  const std::vector<millis> on_time{10'000, 10'500, 11'000, 11'500};
  EXPECT_FALSE(explained(on_time));
  EXPECT_FALSE(explained({10'000, 10'500, 12'400}));
  EXPECT_TRUE(explained({10'000, 10'500, 14'900}));
  EXPECT_TRUE(explained({10'000, 10'500}));
  broadcast_fault(facts, 0, 10'600);
  EXPECT_FALSE(explained(on_time)) << "an edge has no say";
  broadcast_fault(facts, 4, 10'600);
  EXPECT_TRUE(explained(on_time));
}

TEST_F(ResponseChecker, JudgesEachPartOfAStream) {
  EXPECT_EQ(hand_in_streamed(valid(0), valid(0)), "none");
  EXPECT_EQ(hand_in_streamed(valid(0), valid(0), true), "impressions 1");
  EXPECT_EQ(hand_in_streamed(plain(0), valid(0)), "impressions 1") << "a plain part earns nothing";
  draft first = valid(0);
  first.base = "another";
  EXPECT_EQ(hand_in_streamed(first, valid(0)), "bytes 1");
  first = valid(0);
  first.descriptor["score"]["home"] = 1;
  EXPECT_EQ(hand_in_streamed(first, valid(0)), "events 1");
}

TEST_F(ResponseChecker, AllowsAPartOldChoicesUntil4sBeforeThatPartWasPublished) {
  who.preferences.confirmed.push_back({.version = 1, .confirmed_ms = published_ms(3) - 4500});
  for (const segment_number number : {3, 4}) {
    draft last = valid(number);
    last.box["preferences"]["version"] = 1;
    EXPECT_EQ(hand_in_streamed(valid(number), last), number == 3 ? "none" : "preferences 1");
  }
  EXPECT_EQ(hand_in_streamed(valid(3), valid(3)), "preferences 1");
}

}  // namespace
}  // namespace touchline::rehearsal
