#include "overlay/pictures.h"

#include <gmock/gmock.h>

#include "overlay/folded_match.h"
#include "overlay/input/picture_choices.h"

namespace touchline::overlay {
namespace {

using ::testing::HasSubstr;

parsed_catalogue offering(std::string_view members) {
  return parse_catalogue(
      fmt::format(R"({{"languages":["en"],"stats":["none"],"sponsors":["a"],{}}})", members));
}

parsed_choice choosing(const model::catalogue& choices, std::string_view more) {
  return parse_choice(choices, fmt::format(R"({{"language":"en","stats":"none","sponsor":"a"{}}})", more));
}

TEST(pictures, a_catalogue_names_the_default_and_who_may_choose_what) {
  const auto [choices, error] =
      offering(R"("compositor":"pixels","pictures":["moments","cards"],"ad_free_pictures":["clean"])");
  ASSERT_EQ(error, "");
  EXPECT_EQ(parse_catalogue(catalogue_json(choices)).choices.SerializeAsString(),
            choices.SerializeAsString());
  EXPECT_EQ(choosing(choices, "").choice.picture, picture_choice::moments);
  EXPECT_THAT(choice_members(choices, choosing(choices, R"(,"picture":"clean")").choice),
              HasSubstr(R"("picture":"clean")"));
  EXPECT_FALSE(offers(choices, picture_choice::clean, false));
  EXPECT_TRUE(offers(choices, picture_choice::clean, true));
  EXPECT_EQ(choosing(choices, R"(,"picture":"squeezed")").status, 422);
  EXPECT_EQ(choosing(choices, R"(,"picture":2)").status, 400);
}

TEST(pictures, a_catalogue_without_them_has_only_cards_and_says_nothing_of_them) {
  const model::catalogue choices = offering(R"("compositor":"pixels")").choices;
  EXPECT_FALSE(wants_clean_base(choices));
  EXPECT_EQ(choosing(choices, R"(,"picture":"cards")").status, 200);
  EXPECT_EQ(choosing(choices, R"(,"picture":"clean")").status, 422);
  EXPECT_THAT(choice_members(choices, {}) + catalogue_json(choices), ::testing::Not(HasSubstr("picture")));
}

TEST(pictures, a_list_that_means_nothing_is_refused) {
  EXPECT_THAT(offering(R"("pictures":["clean"])").error, HasSubstr("pixels"));
  for (const char* wrong : {R"("pictures":[])", R"("pictures":"clean")", R"("pictures":["clear"])",
                            R"("pictures":["clean","clean"])", R"("ad_free_pictures":["cards"])"}) {
    EXPECT_THAT(offering(fmt::format(R"("compositor":"pixels",{})", wrong)).error, HasSubstr("pictures"))
        << wrong;
  }
}

model::seal with_clean_base() {
  model::seal sealed;
  sealed.add_further_bases()->set_kind(model::clean_base);
  return sealed;
}

/// For the choices `cards`, `moments` and `clean`.
std::string pictures_in(const model::seal& sealed, segment_number number = 0, track_id track = 0,
                        std::uint16_t sponsor = 0) {
  std::string shown;
  for (const auto each : {picture_choice::cards, picture_choice::moments, picture_choice::clean}) {
    shown += shows_clean(sealed, number, track, {.sponsor = 3, .picture = each}, sponsor) ? '-' : 'C';
  }
  return shown;
}

TEST(pictures, cards_come_up_for_news_and_for_everyone_where_there_can_be_no_clean_picture) {
  model::seal sealed = with_clean_base();
  EXPECT_EQ(pictures_in(sealed), "C--");
  EXPECT_EQ(pictures_in(sealed, 0, 1), "CCC") << "that track has one base";
  sealed.set_moment(true);
  EXPECT_EQ(pictures_in(sealed), "CC-");
  sealed.set_mark_key("key");
  EXPECT_EQ(pictures_in(sealed), "CCC") << "a pirate would choose the picture that has no mark";
}

TEST(pictures, cards_come_up_at_the_start_of_each_sponsors_turn) {
  model::seal sealed = with_clean_base();
  model::rotation& rotation = *sealed.add_rotations();
  rotation.set_package(3);
  model::rotation_stage& stage = *rotation.add_stages();
  stage.set_first_segment(1);
  stage.set_segment_ms(2000);
  const auto moments = [&](std::uint32_t turn_segments, std::uint16_t sponsor) {
    stage.set_turn_segments(turn_segments);
    std::string shown;
    for (segment_number number = 0; number < 13; ++number) {
      shown += pictures_in(sealed, number, 0, sponsor)[1];
    }
    return shown;
  };
  EXPECT_EQ(moments(10, 0), "-CCCC------CC");
  EXPECT_EQ(moments(4, 0), "-CC--CC--CC--");
  EXPECT_EQ(moments(4, no_sponsor), "-------------");
}

TEST(pictures, only_cards_that_were_wanted_have_a_sponsor) {
  const auto sponsor = [](picture_choice chosen, bool clean) {
    return in_picture({.sponsor = 2, .picture = chosen}, clean).sponsor;
  };
  EXPECT_EQ(sponsor(picture_choice::moments, false), 2);
  EXPECT_EQ(sponsor(picture_choice::moments, true), no_sponsor);
  EXPECT_EQ(sponsor(picture_choice::clean, false), no_sponsor);
}

struct lower_thirds : ::testing::Test, folded_match {
  /// What the next segment has on the middle cards, if it is a moment.
  std::string next() {
    sealed.set_figures(banner_queue(sealed.figures()));
    sealed = seal_at(clock_ms += 2000, sealed);
    match_state figures;
    figures.ParseFromString(sealed.figures());
    const util::json shown = util::json::parse(descriptors(info, sealed).of({}));
    if (!has_news(figures) || shown.contains("banner")) {
      return has_news(figures) ? "banner" : "";
    }
    std::string words = shown.at("lower_third").value("text", "");
    for (const util::json& player : shown["lower_third"].value("players", util::json::array())) {
      words += player.value("name", player.at("id").get<std::string>());
    }
    return words;
  }
  std::vector<std::string> next(std::size_t count) {
    std::vector<std::string> all(count);
    std::ranges::generate(all, [this] { return next(); });
    return all;
  }

  model::match_info info =
      match_with(R"({"languages":["en"],"stats":["none"],"sponsors":["a"],"players":{"home:4":"Ana"}})");
  millis clock_ms = 1799100000000;
  model::seal sealed;
};

TEST_F(lower_thirds, each_has_all_of_its_time_in_turn_however_late_it_was_reported) {
  EXPECT_EQ(next(), "");
  add(clock_ms - 20'000, R"("type":"lower_third","text":"Hello","duration_s":4)");
  add(clock_ms, R"("type":"lineup","team":"home","players":[1,"2",3,4])");
  EXPECT_THAT(next(7), ::testing::ElementsAre("Hello", "Hello", "123", "123", "Ana", "Ana", ""));
  add(clock_ms - 600'000, R"("type":"lower_third","text":"From a backlog")");
  EXPECT_EQ(next(), "");
}

TEST_F(lower_thirds, one_waits_for_a_goals_banner_and_can_be_amended_or_deleted) {
  add(clock_ms, R"("type":"lower_third","text":"Helo")");
  add(clock_ms, R"("type":"goal","team":"home")");
  EXPECT_THAT(next(6), ::testing::Each("banner"));
  EXPECT_EQ(next(), "Helo");
  add(clock_ms, R"("type":"lower_third","text":"Hello","amends":1)");
  EXPECT_EQ(next(), "Hello");
  add(clock_ms, R"("type":"deleted","amends":1)");
  EXPECT_EQ(next(), "");
}

TEST_F(lower_thirds, one_that_could_not_be_shown_is_refused) {
  for (const char* members :
       {R"("type":"lower_third")", R"("type":"lower_third","text":"a","duration_s":0)",
        R"("type":"lineup","team":"home")", R"("type":"lineup","team":"home","players":[{}])"}) {
    EXPECT_FALSE(parse_event(fmt::format(R"({{"seq":1,"time":{},{}}})", clock_ms, members))) << members;
  }
}

}  // namespace
}  // namespace touchline::overlay
