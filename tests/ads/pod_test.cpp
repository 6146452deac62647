#include "ads/pod.h"

#include <gmock/gmock.h>

#include <map>

#include "ads/breaks.h"
#include "ads/plan.h"
#include "ads/tracking.h"

namespace touchline::ads {
namespace {

using ::testing::ElementsAre;
using ::testing::HasSubstr;
using ::testing::UnorderedElementsAre;

/// Its creatives are named a, b, c and so on.
model::catalogue with_creatives(std::initializer_list<std::uint32_t> lengths, std::uint32_t per_segment = 2) {
  model::catalogue choices;
  choices.add_languages("en");
  choices.add_languages("es-MX");
  model::advertising& all = *choices.mutable_advertising();
  all.set_slots_per_segment(per_segment);
  all.set_slot_s(1);
  for (const std::uint32_t slots : lengths) {
    model::creative& added = *all.add_creatives();
    added.set_name(std::string(1, static_cast<char>('a' + all.creatives_size() - 1)));
    added.set_slots(slots);
    added.add_page_hashes("page");
  }
  return choices;
}

session_claims viewer(std::uint64_t random) {
  return {.session = {.random = random}};
}

TEST(Pods, HaveOnlyWholeAdsAndLeaveNoRoomForAnother) {
  model::advertising all = with_creatives({30, 15, 15, 6, 20, 60}).advertising();
  begin_break(all, {.first_segment = 7, .duration_ms = 50'000});
  for (std::uint64_t session = 0; session < 1000; ++session) {
    const pod drawn = planned_pod(all, all.latest_break(), viewer(session));
    std::uint32_t slots = 0;
    for (const creative_id each : drawn) {
      slots += all.creatives(each).slots();
    }
    ASSERT_LE(slots, 50);
    for (creative_id each = 0; each < 6; ++each) {
      const auto times = std::ranges::count(drawn, each);
      ASSERT_TRUE(times == 1 || (times == 0 && slots + all.creatives(each).slots() > 50));
    }
  }
}

TEST(Pods, FollowTheWeightsAndDifferBetweenBreaks) {
  model::catalogue choices = with_creatives({30, 30, 30});
  ASSERT_EQ(put_plan(choices, R"({"ads": [{"creative": "a", "weight": 3}, {"creative": "c"}]})"), "");
  model::advertising all = choices.advertising();
  std::map<creative_id, int> shown;
  for (int pause = 0; pause < 4000; ++pause) {
    begin_break(all, {.duration_ms = 30'000});
    ++shown[planned_pod(all, all.latest_break(), viewer(999)).at(0)];
  }
  EXPECT_NEAR(shown[0], 3000, 120);
  EXPECT_EQ(shown[1], 0);
}

TEST(Pods, KeepToAnAdsCountriesAndLanguages) {
  model::catalogue choices = with_creatives({10, 10, 10});
  ASSERT_EQ(put_plan(choices, R"({"ads": [{"creative": "a", "countries": ["gb"]},
                                          {"creative": "b", "languages": ["es-mx"]}, {"creative": "c"}]})"),
            "");
  model::advertising all = choices.advertising();
  begin_break(all, {.duration_ms = 60'000});
  EXPECT_THAT(planned_pod(all, all.latest_break(), {}), ElementsAre(2));
  EXPECT_THAT(planned_pod(all, all.latest_break(), {.country = {{'G', 'B'}}}), UnorderedElementsAre(0, 2));
  EXPECT_THAT(planned_pod(all, all.latest_break(), {.first_choice = {.language = 1}}),
              UnorderedElementsAre(1, 2));
}

TEST(Pods, TwoAdsShareASegmentAndTheMatchFollows) {
  model::advertising all = with_creatives({3, 4}).advertising();
  begin_break(all, {.first_segment = 10, .duration_ms = 20'000});
  const auto window = [&](segment_number number) {
    return window_of(all, all.latest_break(), {0, 1}, number);
  };
  EXPECT_EQ(window(10), (ad_window{{0}, 1, 0}));
  EXPECT_EQ(window(11), (ad_window{{0, 1}, 2, 2}));
  EXPECT_EQ(window(12), (ad_window{{1}, 1, 1}));
  EXPECT_EQ(window(13), (ad_window{{1}, 1, 3}));
  EXPECT_FALSE(window(14));
}

TEST(Pods, AnAdServersStaysAsItWasInABreakBeforeOneOfItsCreativesWasWithdrawn) {
  model::advertising all = with_creatives({10, 10, 10}).advertising();
  begin_break(all, {.duration_ms = 20'000});
  const model::ad_break first = all.latest_break();
  withdraw(all, 0);
  begin_break(all, {.duration_ms = 20'000});
  EXPECT_THAT(fitting_pod(all, first, {0, 1, 2}), ElementsAre(0, 1));
  EXPECT_THAT(fitting_pod(all, all.latest_break(), {0, 1, 2}), ElementsAre(1, 2));
  withdraw(all, 0);  // as all are when the match is retired
  EXPECT_THAT(fitting_pod(all, all.latest_break(), {0, 1, 2}), ElementsAre(1, 2));
}

TEST(Breaks, AnEarlyReturnChangesNobodysPod) {
  model::advertising all = with_creatives({30, 15, 15}).advertising();
  begin_break(all, {.first_segment = 10, .duration_ms = 45'000});
  const pod before = planned_pod(all, all.latest_break(), viewer(5));
  EXPECT_TRUE(covers(all.latest_break(), 32));
  EXPECT_FALSE(end_break(all, 33));
  EXPECT_TRUE(end_break(all, 14));
  EXPECT_TRUE(covers(all.latest_break(), 13));
  EXPECT_FALSE(covers(all.latest_break(), 14));
  EXPECT_EQ(planned_pod(all, all.latest_break(), viewer(5)), before);
}

TEST(Tracking, EachEventCountsOnceAndNeverEarlyWhereverTheAdStarts) {
  for (std::uint32_t per_segment = 1; per_segment <= 6; ++per_segment) {
    for (std::uint32_t before = per_segment; before < 2 * per_segment; ++before) {
      for (std::uint32_t slots = per_segment; slots <= 40; ++slots) {
        model::advertising all = with_creatives({before, slots}, per_segment).advertising();
        begin_break(all, {.duration_ms = 60'000});
        std::vector<std::uint64_t> counts(first_ad_counter + 10);
        for (segment_number number = 0;
             const ad_window window = window_of(all, all.latest_break(), {0, 1}, number); ++number) {
          const ad_play play = ad_play::of(play_of(all, window, number).receipt_for(number)).value();
          for (const impression& event : play.events()) {
            if (event.segment == number && play.creative == 1) {
              ++counts.at(event.sponsor);
              ASSERT_EQ(play.begins_in(), before / per_segment);
              ASSERT_GE(4 * (window.first_slot + per_segment),
                        (events_of(all, event.sponsor).value().end - 1) * slots);
            }
          }
        }
        ASSERT_EQ(util::dump(counts_json(all, counts)),
                  R"({"b":{"start":1,"first_quartile":1,"midpoint":1,"third_quartile":1,"complete":1}})")
            << per_segment << " " << before << " " << slots;
      }
    }
  }
}

TEST(Plans, AreRefusedWithTheCause) {
  const auto error_of = [](std::string_view body) {
    model::catalogue choices = with_creatives({10});
    return put_plan(choices, body);
  };
  EXPECT_THAT(error_of(R"({"ads": 1})"), HasSubstr("Send a plan"));
  EXPECT_THAT(error_of(R"({"ads": [],})"), HasSubstr("at byte 12"));
  EXPECT_THAT(error_of(R"({"ads": [{"creative": "z"}]})"), HasSubstr("no creative"));
  EXPECT_THAT(error_of(R"({"ads": [{"creative": "a", "wieght": 2}]})"), HasSubstr("wieght"));
  EXPECT_THAT(error_of(R"({"ads": [{"creative": "a", "countries": ["UK"]}]})"), HasSubstr("UK"));
  EXPECT_THAT(error_of(R"({"ads": [{"creative": "a", "countries": []}]})"), HasSubstr("at least one"));
  EXPECT_THAT(error_of(R"({"ads": [{"creative": "a", "languages": ["fr"]}]})"), HasSubstr("fr"));
  EXPECT_THAT(error_of(R"({"ads": [{"creative": "a"}, {"creative": "a"}]})"), HasSubstr("twice"));
  for (const char* body :
       {"", "[1]", "7", R"({"duration_s": "30"})", R"({"duration_s": 1201})", R"({"duration_s": 0})"}) {
    EXPECT_TRUE(std::holds_alternative<std::string>(parse_break(body))) << body;
  }
}

TEST(Creative, PlaysInTheTracksThatItKnowsWhileItKnowsSomePictureAndSomeSound) {
  model::seal sealed;
  sealed.set_init_hash("uhd");
  for (const std::string name : {"uhd", "hd", "stereo", "5.1"}) {
    model::track& track = *sealed.add_tracks();
    track.set_kind(name.ends_with("hd") ? model::video_track : model::audio_track);
    track.mutable_media()->set_init_hash(name);
    track.mutable_media()->add_hashes("base");
  }
  model::creative one;
  const auto tracks_with_it = [&] {
    std::string found;
    for (track_id track = 0; track < 5; ++track) {
      found += plays_in(one, sealed, track) ? std::to_string(track) : "";
    }
    return found;
  };
  one.add_init_hashes("hd");
  EXPECT_EQ(tracks_with_it(), "") << "every viewer would hear the match over it";
  one.add_init_hashes("stereo");
  EXPECT_EQ(tracks_with_it(), "12");
  EXPECT_EQ(cause_to_go_without(one, sealed, 0), new_to_creative);
  EXPECT_EQ(cause_to_go_without(one, sealed, 1), "");
}

}  // namespace
}  // namespace touchline::ads
