#include "overlay/input/sponsors.h"

#include <gmock/gmock.h>

#include "overlay/folded_match.h"

namespace touchline::overlay {
namespace {

using ::testing::HasSubstr;

class sponsors : public ::testing::Test {
 protected:
  [[nodiscard]] model::seal seal_now() const {
    model::seal sealed = folded_match().seal();
    *sealed.mutable_sponsors() = choices.sponsor_records();
    return sealed;
  }

  /// -1 for plain.
  [[nodiscard]] int shown(const model::seal& sealed, std::uint16_t chosen, int forbidden = -1) const {
    session_claims session;
    for (int index = 0; index < choices.sponsors_size(); ++index) {
      session.sponsors.add(index == forbidden ? "another" : choices.sponsors(index));
    }
    packages::last_turn turn;
    const auto choice =
        shown_combination(choices, sealed, sealed.number(), {.sponsor = chosen}, session, {}, turn);
    return choice ? choice->sponsor : -1;
  }

  [[nodiscard]] int status_of_choosing(std::string_view name) const {
    return parse_choice(choices, fmt::format(R"({{"language":"en","stats":"none","sponsor":"{}"}})", name))
        .status;
  }

  const model::match_info created =
      match_with(R"({"languages":["en"],"stats":["none"],"sponsors":["a","b","c"]})");
  model::catalogue choices = created.choices();
};

TEST_F(sponsors, a_withdrawn_one_gives_way_to_the_first_that_the_viewer_may_be_shown) {
  const model::seal before = seal_now();
  EXPECT_EQ(withdraw_sponsor(choices, "c").status, 204);
  EXPECT_EQ(shown(before, 2), 2);
  EXPECT_EQ(shown(seal_now(), 2), 0);
  EXPECT_EQ(shown(seal_now(), 2, 0), 1);
  EXPECT_EQ(status_of_choosing("c"), 422);
  withdraw_sponsor(choices, "a");
  EXPECT_EQ(shown(seal_now(), 2, 1), -1);
  EXPECT_THAT(catalogue_json(choices), HasSubstr(R"("sponsors":["b"])"));
  EXPECT_EQ(put_sponsor(choices, "c", "").status, 201);
  EXPECT_EQ(shown(seal_now(), 2), 2);
}

TEST_F(sponsors, viewers_can_still_join_when_none_is_left) {
  for (const char* name : {"b", "a", "c"}) {
    withdraw_sponsor(choices, name);
  }
  EXPECT_EQ(status_of_choosing("b"), 200);
  EXPECT_EQ(shown(seal_now(), 1), -1);
}

TEST_F(sponsors, an_added_one_is_shown_from_its_first_seal_even_by_a_node_with_the_old_catalogue) {
  const model::seal before = seal_now();
  EXPECT_EQ(put_sponsor(choices, "é/d", R"({"text":"Drink D","colour":"#0af"})").status, 201);
  EXPECT_EQ(set_logo(choices, "é/d", "\x01").status, 200);
  EXPECT_EQ(shown(before, 3), 0);
  EXPECT_EQ(shown(seal_now(), 3), 3);
  EXPECT_TRUE(same_catalogue(choices, created.choices()));
  EXPECT_FALSE(in_catalogue(created.choices(), {.sponsor = 3}));

  model::match_info current = created;
  *current.mutable_choices() = choices;
  const std::string descriptor = descriptors(created, seal_now()).of({.sponsor = 3});
  EXPECT_EQ(descriptor, descriptors(current, seal_now()).of({.sponsor = 3}));
  EXPECT_THAT(descriptor, HasSubstr(R"("sponsor":"é/d","sponsor_details":{"text":"Drink D","colour":"#0af",)"
                                    R"("logo":"/v1/matches/final/sponsors/%C3%A9%2Fd/logo?v=01"})"));
}

TEST_F(sponsors, a_change_leaves_earlier_segments_as_they_were) {
  put_sponsor(choices, "b", R"({"text":"Old"})");
  const model::seal before = seal_now();
  EXPECT_EQ(put_sponsor(choices, "b", R"({"text":"New"})").status, 200);
  model::match_info current = created;
  *current.mutable_choices() = choices;
  EXPECT_THAT(descriptors(current, before).of({.sponsor = 1}), HasSubstr("Old"));
}

TEST_F(sponsors, a_refusal_names_what_is_wrong) {
  for (const auto& [body, cause] :
       std::vector<std::pair<std::string, std::string>>{{"{", "JSON object"},
                                                        {R"({"color":"red"})", R"(unknown key "color")"},
                                                        {R"({"colour":"#12"})", "not a colour"},
                                                        {R"({"click":"javascript:alert"})", "https URL"},
                                                        {R"({"text":7})", "not a name"}}) {
    const sponsor_edit result = put_sponsor(choices, "a", body);
    EXPECT_EQ(result.status, 400);
    EXPECT_THAT(result.error, HasSubstr(cause));
  }
  EXPECT_EQ(put_sponsor(choices, "\xFF", "").status, 400);
  EXPECT_EQ(withdraw_sponsor(choices, "nobody").status, 404);
  EXPECT_EQ(set_logo(choices, "nobody", "\x01").status, 404);
}

TEST_F(sponsors, the_records_that_every_seal_carries_are_bounded) {
  const std::string body = fmt::format(R"({{"click":"https://a.example/{}"}})", std::string(1000, 'x'));
  int added = 0;
  while (added < 100 && put_sponsor(choices, std::to_string(added), body).status == 201) {
    ++added;
  }
  EXPECT_EQ(added, 31);
}

}  // namespace
}  // namespace touchline::overlay
