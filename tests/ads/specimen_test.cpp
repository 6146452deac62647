// Which of a match's segments an ad is encoded to go with.
#include "ads/specimen.h"

#include <gtest/gtest.h>

namespace touchline::ads {
namespace {

/// 0 while it is not settled.
std::uint32_t usual_ms(const model::catalogue& choices, std::initializer_list<std::uint32_t> lengths_ms) {
  std::vector<model::seal> recent;
  for (const std::uint32_t length_ms : lengths_ms) {
    recent.emplace_back().set_duration_ms(length_ms);
    recent.back().set_number(static_cast<segment_number>(recent.size()));
  }
  const specimen_order order(choices, std::move(recent));
  return order.is_settled() ? order.usual().duration_ms() : 0;
}

TEST(Specimen, TheFirstCreativeWaitsForALengthThatMostSegmentsHave) {
  EXPECT_EQ(usual_ms({}, {1200}), 0);
  EXPECT_EQ(usual_ms({}, {1200, 2000, 400}), 0);
  EXPECT_EQ(usual_ms({}, {2000, 2000, 2000, 400, 400, 400}), 0);
  EXPECT_EQ(usual_ms({}, {1200, 2000, 2000, 2000, 400}), 2000);
}

TEST(Specimen, AdsAreEncodedWithinThePlannedRate) {
  model::seal sealed;
  sealed.set_init_hash("init");
  sealed.set_base_hash("base");
  sealed.set_peak_bits_per_s(3'000'000);
  sealed.mutable_rates()->set_latest(8000);
  sealed.mutable_rates()->set_sustained(1'100'000);
  const match_specimen made =
      specimen_order({}, {sealed}).assemble({{"init", share("")}, {"base", share("")}});
  EXPECT_EQ(made.tracks.at(0).bits_per_s, 1'100'000);
}

TEST(Specimen, ALaterCreativeKeepsTheLengthOfTheFirstWhileAnySegmentHasIt) {
  model::catalogue choices;
  choices.mutable_advertising()->set_slots_per_segment(2);
  choices.mutable_advertising()->set_slot_s(1.001);
  EXPECT_EQ(usual_ms(choices, {2002, 400, 400, 400}), 2002);
  EXPECT_EQ(usual_ms(choices, {400, 800, 400}), 0);
  EXPECT_EQ(usual_ms(choices, {4004, 4004, 4004}), 4004);
}

}  // namespace
}  // namespace touchline::ads
