#include "rehearsal/checker/picture_choice_check.h"

#include <gtest/gtest.h>

namespace touchline::rehearsal {
namespace {

/// The kind of violation, if any.
std::string judged(picture_choice chosen, descriptor_verdict shown, std::uint16_t sponsor,
                   bool may_fall_back = false) {
  counters results;
  shown.choice = combination{.sponsor = sponsor};
  const auto wrong = check_picture_choice(shown, {{.picture = chosen}, 7, may_fall_back}, {}, results);
  return wrong ? std::string(topic_names.at(static_cast<std::size_t>(wrong->about))) : "";
}

TEST(PictureChoiceCheck, FindsTheWrongPictureAndASponsorThatWasNotSeen) {
  using enum picture_choice;
  EXPECT_EQ(judged(cards, {}, 0), "");
  EXPECT_EQ(judged(cards, {.clean = true}, no_sponsor, true), "preferences");
  EXPECT_EQ(judged(cards, {}, no_sponsor), "impressions");
  EXPECT_EQ(judged(moments, {.has_news = true}, 0), "");
  EXPECT_EQ(judged(moments, {.clean = true, .has_news = true}, no_sponsor), "preferences");
  EXPECT_EQ(judged(moments, {}, 0), "preferences") << "the cards came up with no event";
  EXPECT_EQ(judged(moments, {.clean = true}, 0), "impressions");
  EXPECT_EQ(judged(clean, {.clean = true, .has_news = true}, no_sponsor), "");
  EXPECT_EQ(judged(clean, {}, no_sponsor), "preferences");
  EXPECT_EQ(judged(clean, {}, no_sponsor, true), "");
  EXPECT_EQ(judged(clean, {}, 0, true), "impressions");
}

}  // namespace
}  // namespace touchline::rehearsal
