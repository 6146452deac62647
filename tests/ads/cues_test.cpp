#include "ads/cues.h"

#include <gmock/gmock.h>

#include <random>

#include "media/scte35.h"
#include "support/seeds.h"

namespace touchline::ads {
namespace {

using media::splice;

struct sent_cue {
  segment_number with = 0;  // the segment that brings it
  splice::kind type = splice::break_start;
  millis at_ms = 0;
  std::uint32_t for_ms = 0;
  std::uint32_t segmentation = 0;
  std::uint32_t id = 0;
};

/// For each of ten segments of 2 s, the number of its break, or `!` where no ad fitted. The only ad lasts 3
/// s.
std::string play(const std::vector<sent_cue>& cues,
                 const std::function<void(model::advertising&, segment_number)>& by_hand = {},
                 millis lost_before_fifth_ms = 0) {
  model::catalogue choices;
  model::advertising& all = *choices.mutable_advertising();
  all.set_slots_per_segment(2);
  all.set_slot_s(1);
  all.add_creatives()->set_slots(3);
  all.mutable_creatives(0)->add_page_hashes("page");
  cue_schedule schedule;
  std::string shown;
  for (segment_number number = 0; number < 10; ++number) {
    if (by_hand) {
      by_hand(all, number);
    }
    std::vector<splice> splices;
    for (const sent_cue& cue : cues) {
      if (cue.with == number) {
        splice& one = splices.emplace_back();
        one.set_type(cue.type);
        one.set_time_ms(cue.at_ms - (millis{number} * 2000));
        one.set_duration_ms(cue.for_ms);
        one.set_segmentation(cue.segmentation);
        one.set_event_id(cue.id);
        one.set_notice_ms(one.time_ms());
      }
    }
    const millis lost_ms = number == 4 ? lost_before_fifth_ms : 0;
    advance(schedule, 2000 + lost_ms);
    add_splices(schedule, splices);
    if (apply_cues(schedule, choices, {number, 2000, 0, lost_ms > 0}).unfilled) {
      shown += '!';
    } else {
      shown += covers(all.latest_break(), number) ? std::to_string(all.latest_break().number()) : ".";
    }
  }
  return shown;
}

constexpr auto start = splice::break_start;
constexpr auto end = splice::break_end;

TEST(cues, a_break_starts_at_the_nearest_boundary_and_keeps_its_length) {
  EXPECT_EQ(play({{0, start, 4900, 6000}, {3, end, 10'900}}), "..111.....");
  EXPECT_EQ(play({{0, start, 5100, 6000}, {3, end, 11'100}}), "...111....");
}

TEST(cues, an_early_return_is_at_the_next_boundary) {
  EXPECT_EQ(play({{0, start, 4000}, {2, end, 8100}}), "..111.....");
  EXPECT_EQ(play({{0, start, 4000, 60'000}, {2, end, 8001}}), "..11......");
}

TEST(cues, repeats_start_nothing_even_after_the_break_was_ended) {
  const std::vector<sent_cue> repeats{
      {0, start, 4000, 14'000}, {2, start, 4001, 14'000}, {5, start, 3999, 14'000}};
  EXPECT_EQ(play(repeats), "..1111111.");
  EXPECT_EQ(play(repeats, [](model::advertising& all,
                             segment_number next) { return next == 4 && end_break(all, next); }),
            "..11......");
  EXPECT_EQ(play({repeats[0], {3, end, 8000}, repeats[2]}), "..11......");
}

TEST(cues, a_cancelled_break_does_not_start_and_one_that_runs_is_not_cancelled) {
  EXPECT_EQ(play({{0, start, 6000, 6000}, {2, splice::cancellation, 4000}}), "..........");
  EXPECT_EQ(play({{0, start, 6000, 6000}, {4, splice::cancellation, 8000}}), "...111....");
}

TEST(cues, ads_within_a_break_do_not_end_it) {
  EXPECT_EQ(play({{1, start, 2000, 4000, 0x30},
                  {1, start, 2000, 0, 0x22},
                  {3, end, 6000, 0, 0x30},
                  {3, start, 6000, 4000, 0x30},
                  {6, end, 12'000, 0, 0x22}}),
            ".11111....");
}

TEST(cues, a_break_with_an_ad_within_it_keeps_its_return) {
  EXPECT_EQ(play({{0, start, 2000, 16'000, 0x22, 1},
                  {1, start, 4000, 4000, 0x30, 2},
                  {3, end, 8000, 0, 0x30, 2},
                  {5, end, 12'000, 0, 0x22, 1}}),
            ".11111....");
}

TEST(cues, an_ads_end_does_not_end_a_splice_insert) {
  EXPECT_EQ(
      play({{0, start, 2000, 10'000, 0, 1}, {1, start, 4000, 4000, 0x30, 2}, {3, end, 8000, 0, 0x30, 2}}),
      ".11111....");
}

TEST(cues, breaks_can_follow_each_other_at_once) {
  EXPECT_EQ(play({{0, start, 2000, 0, 0x34}, {2, start, 6500, 4000, 0x34}, {2, end, 6500, 0, 0x34}}),
            ".11122....");
  EXPECT_EQ(play({{0, start, 2000, 3000}, {1, start, 5000, 3000}}), ".1122.....");
}

TEST(cues, a_return_at_the_moment_of_the_start_leaves_the_stated_length) {
  EXPECT_EQ(play({{1, start, 2000, 6000}, {1, end, 2000}, {2, end, 2000}}), ".111......");
}

TEST(cues, a_late_cue_gets_what_is_left_of_its_break) {
  EXPECT_EQ(play({{3, start, 4000, 6000}}), "...111....");
  EXPECT_EQ(play({{3, start, -50'000, 60'000}}), "...11.....");
  EXPECT_EQ(play({{3, start, -52'000, 60'000}}), "...!......");
  EXPECT_EQ(play({{3, start, -60'000, 60'000}}), "..........");
}

TEST(cues, a_break_that_was_started_by_hand_takes_the_place_of_the_cued_one) {
  const auto by_hand = [](model::advertising& all, segment_number next) {
    if (next == 1) {
      begin_break(all, {next, 4000});
    }
  };
  EXPECT_EQ(play({{0, start, 2000, 5000}}, by_hand), ".11.......");
  EXPECT_EQ(play({{0, start, 4000, 12'000}}, by_hand), ".1122222..") << "which keeps its rest";
  EXPECT_EQ(play({{0, start, 2500}, {0, end, 4000}}, by_hand), ".11.......")
      << "whose return does not end it";
}

TEST(cues, a_break_whose_return_is_lost_holds_up_no_other_once_it_is_ended_by_hand) {
  const auto by_hand = [](model::advertising& all, segment_number next) {
    return next == 3 && end_break(all, next);
  };
  EXPECT_EQ(play({{0, start, 2000, 0, 0, 1}, {5, start, 12'000, 4000, 0, 2}}, by_hand), ".11...22..");
  EXPECT_EQ(play({{0, start, 2000}, {5, start, 12'000, 4000}}, by_hand), ".11...22..");
  EXPECT_EQ(play({{0, start, 2000}, {5, start, 10'000, 0, 0, media::continuing_event}}, by_hand),
            ".11.......");
  EXPECT_EQ(play({{0, start, 2000, 0, 0x22, 1}, {5, start, 12'000, 4000, 0x30, 2}}, by_hand), ".11.......");
}

TEST(cues, a_break_whose_return_is_lost_ends_at_the_next_of_its_kind) {
  for (const std::uint32_t kind : {0, 0x22}) {
    EXPECT_EQ(play({{0, start, 2000, 0, kind, 1}, {3, start, 8000, 4000, kind, 2}}), ".11122....");
    EXPECT_EQ(
        play({{0, start, 2000, 0, kind, 1}, {3, start, 8000, 0, kind, 2}, {5, end, 12'000, 0, kind, 2}}),
        ".11122....");
    EXPECT_EQ(play({{0, start, 2000, 0, kind}, {3, start, 8000, 4000, kind}}), ".11122....");
  }
  EXPECT_EQ(play({{0, start, 2000, 0, 0x22, 1}, {3, start, 8000, 4000, 0x30, 2}}), ".111111111");
}

TEST(cues, an_ad_that_was_announced_within_a_break_goes_with_its_early_return) {
  const sent_cue ad{2, start, 10'000, 8000, 0x30, 2};
  sent_cue repeat = ad;
  repeat.with = 4;
  EXPECT_EQ(play({{0, start, 2000, 16'000, 0x22, 1}, ad, {3, end, 6000, 0, 0x22, 1}, repeat}), ".11.......");
  EXPECT_EQ(play({{0, start, 2000, 16'000, 0x22, 1}, {3, end, 6000, 0, 0x22, 1}, repeat}), ".11..2222.");
  EXPECT_EQ(play({{0, start, 2000, 0, 0, 1}, ad, {3, end, 6000, 0, 0, 1}}), ".11..2222.")
      << "no stated length";
}

TEST(cues, the_return_of_an_earlier_break_ends_no_other) {
  EXPECT_EQ(play({{0, start, 2000, 12'000, 0, 1},
                  {2, end, 6000, 0, 0, 1},
                  {4, start, 10'000, 8000, 0, 2},
                  {6, end, 14'000, 0, 0, 1}}),
            ".11..2222.");
}

TEST(cues, one_that_is_sent_again_with_another_time_moves_unless_it_has_taken_effect) {
  EXPECT_EQ(play({{0, start, 6000, 4000, 0, 1}, {1, start, 14'000, 4000, 0, 1}}), ".......11.");
  EXPECT_EQ(play({{0, start, 6000, 4000, 0, 1}, {4, start, 14'000, 4000, 0, 1}}), "...11..22.");
}

TEST(cues, a_break_may_overlap_the_one_before_by_a_frame) {
  EXPECT_EQ(play({{0, start, 2000, 4040, 0, 1}, {1, start, 6000, 4000, 0, 2}, {2, end, 6040, 0, 0, 1}}),
            ".1122.....");
  EXPECT_EQ(play({{0, start, 2000, 4040}, {1, start, 6000, 4000}}), ".1122.....");
}

TEST(cues, a_return_at_the_moment_of_a_start_with_no_length_means_no_break_unless_it_ends_another) {
  EXPECT_EQ(play({{1, start, 2000}, {1, end, 2000}, {2, start, 2000}, {4, start, 8000, 4000}}), "....11....");
  EXPECT_EQ(play({{1, end, 2000}, {1, start, 2000}}), "..........");
  EXPECT_EQ(play({{1, start, 2000}, {3, end, 6000}, {3, start, 6000}, {5, end, 10'000}}), ".1122.....");
}

TEST(cues, either_return_ends_a_break_that_was_cued_twice) {
  for (const std::uint32_t for_ms : {0, 16'000}) {
    for (const std::uint32_t kind : {0, 0x34}) {
      for (const millis at_ms : {1960, 2000, 2040}) {
        EXPECT_EQ(play({{0, start, at_ms, for_ms, kind, 1},
                        {0, start, 2000, for_ms, 0, 2},
                        {3, end, 8000, 0, 0, 2}}),
                  ".111......")
            << for_ms << " " << kind << " " << at_ms;
      }
    }
  }
}

TEST(cues, a_return_also_ends_what_began_within_its_break) {
  EXPECT_EQ(
      play(
          {{0, start, 2000, 10'000, 0x22, 1}, {1, start, 4000, 12'000, 0x30, 2}, {3, end, 8000, 0, 0x22, 1}}),
      ".111......");
  EXPECT_EQ(play({{0, start, 2000, 12'000, 0, 1}, {1, start, 4000, 12'000, 0, 2}, {3, end, 8000, 0, 0, 1}}),
            ".111......");
  EXPECT_EQ(play({{0, start, 2000, 6000, 0x22, 1}, {2, start, 7000, 0, 0x30, 2}, {3, end, 8000, 0, 0x22, 1}}),
            ".111......");
}

TEST(cues, an_immediate_one_that_is_repeated_throughout_its_break_does_not_lengthen_it) {
  std::vector<sent_cue> sent;
  for (segment_number with = 1; with < 6; ++with) {
    sent.push_back({with, start, 2000 * millis{with}, 12'000, 0, 1});
  }
  EXPECT_EQ(play(sent), ".111111...");
}

TEST(cues, a_return_may_have_an_id_of_its_own) {
  EXPECT_EQ(play({{0, start, 2000, 0, 0, 1}, {2, end, 6000, 0, 0, 2}}), ".11.......");
}

TEST(cues, no_nested_event_and_no_repeat_or_order_of_timely_cues_changes_a_break) {
  for (const std::uint64_t seed : testing::seeds(500)) {
    std::mt19937_64 random(seed);
    const auto below = [&random](std::uint64_t limit) {
      return static_cast<std::uint32_t>(random() % limit);
    };
    std::vector<sent_cue> cues;
    const auto send = [&](sent_cue cue) {
      cue.with = below(cue.at_ms / 2000);
      cues.push_back(cue);
      for (std::uint32_t repeats = below(3); repeats > 0; --repeats) {
        cues.emplace_back(cue).with = below(10);
      }
    };
    const std::array<std::uint32_t, 3> kinds{0, 0x22, 0x34};
    for (std::uint32_t id = 1; id <= 3; ++id) {
      const millis at_ms = id == 1 ? 4000 : 4000 + (1000 * millis{below(8)});
      const std::uint32_t for_ms = id == 1 ? 12'000 : 4000;
      const std::uint32_t kind = kinds.at(below(3));
      send({0, start, at_ms, id == 1 && below(2) == 0 ? 60'000 : for_ms, kind, id});
      send({0, end, at_ms + for_ms, 0, kind, id});
    }
    std::ranges::shuffle(cues, random);
    ASSERT_EQ(play(cues), "..111111..") << seed;
  }
}

TEST(cues, lost_video_counts_toward_a_break) {
  EXPECT_EQ(play({{0, start, 4000, 14'000}}, {}, 6000), "..1111....");
  EXPECT_EQ(play({{0, start, 4000, 14'000}}, {}, 60'000), "..11......");
  EXPECT_EQ(play({{0, start, 10'000, 6000}}, {}, 60'000), "..........");
}

TEST(breaks, hold_the_ads_that_add_up_to_them_whatever_the_length_of_a_slot) {
  model::advertising all;
  all.set_slots_per_segment(2);
  all.set_slot_s(0.96);
  for (const std::uint32_t slots : {32, 11, 11, 11}) {  // 30 s, and three of 10 s
    model::creative& added = *all.add_creatives();
    added.set_slots(slots);
    added.add_page_hashes("page");
    EXPECT_TRUE(has_creative_for(all, 30'000));
  }
  EXPECT_EQ(slots_in(all, 30'000), 33U);
  EXPECT_EQ(slots_in(all, 29'000), 30U);
  EXPECT_FALSE(has_creative_for(all, 9000));
}

}  // namespace
}  // namespace touchline::ads
