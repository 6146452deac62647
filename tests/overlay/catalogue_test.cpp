#include "overlay/input/catalogue.h"

#include <gmock/gmock.h>

#include "util/json.h"

namespace touchline::overlay {
namespace {

using ::testing::HasSubstr;
using util::json;

constexpr std::string_view usual =
    R"({"languages":["en","es-MX"],"stats":["none","player:h9"],"sponsors":["aurora","<b>\"é"],"cost":7})";

std::string usual_but(const char* key, const json& value) {
  json changed = json::parse(usual);
  changed[key] = value;
  return changed.dump();
}

TEST(catalogue, survives_its_json_form) {
  const parsed_catalogue parsed = parse_catalogue(usual);
  EXPECT_EQ(catalogue_json(parsed.choices), usual);
  EXPECT_TRUE(same_catalogue(parsed.choices, parse_catalogue(usual_but("teams", json::object())).choices));
  EXPECT_TRUE(same_catalogue(parsed.choices, parse_catalogue(usual_but("cost", 7.0)).choices));
  EXPECT_FALSE(same_catalogue(parsed.choices, parse_catalogue(usual_but("cost", 8)).choices));
  EXPECT_EQ(parse_catalogue(R"({"languages":["en"],"stats":["none"],"sponsors":["a"]})").choices.cost(),
            1000U);
}

TEST(catalogue, a_refusal_names_what_is_wrong) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"[]", "JSON object"},
      {usual_but("languages", json::array()), "1 to 1000"},
      {usual_but("sponsors", std::vector<std::string>(1001, "a")), "0 to 1000"},
      {usual_but("languages", {"en", "en_GB"}), "en_GB"},
      {usual_but("languages", {"en", "EN"}), "twice"},
      {usual_but("stats", {"heatmap"}), "heatmap"},
      {usual_but("stats", {"player:"}), "player:ID"},
      {usual_but("sponsors", {"a\nb"}), "control"},
      {usual_but("sponsors", {3}), "has 3"},
      {usual_but("costs", 5), R"(unknown key "costs")"},
      {usual_but("teams", json::parse(R"({"Home":{}})")), R"(unknown key "Home")"},
      {usual_but("teams", json::parse(R"({"home":{"color":"red"}})")), R"(unknown key "color")"},
      {usual_but("teams", json::parse(R"({"home":"Lions"})")), "the home team must be a JSON object"},
      {usual_but("teams", json::parse(R"({"away":{"colour":"red;x"}})")), "not a colour"},
      {usual_but("players", {"h9"}), "names by id"},
      {usual_but("players", json::parse(R"({"h9":7})")), "must be a name"},
      {R"({"languages":["en",],"stats":["score"]})", "at byte 20 it stops being JSON"},
      {"", "it is empty"},
      {usual_but("max_segment_s", 0), "max_segment_s"},
      {usual_but("cost", 0), "cost"},
      {usual_but("cost", -1), "cost"},
      {usual_but("cost", "7"), "cost"},
      {usual_but("cost", 4294967297), "cost"}};
  for (const auto& [body, cause] : cases) {
    EXPECT_THAT(parse_catalogue(body).error, HasSubstr(cause));
  }
}

TEST(catalogue, a_choice_becomes_indexes_and_back) {
  const model::catalogue choices = parse_catalogue(usual).choices;
  const parsed_choice parsed =
      parse_choice(choices, R"({"sponsor":"<b>\"é","language":"ES-mx","stats":"none","version":3})");
  EXPECT_EQ(parsed.status, 200);
  EXPECT_EQ(parsed.choice, (combination{1, 0, 1}));
  EXPECT_EQ(choice_members(choices, parsed.choice),
            R"("language":"es-MX","stats":"none","sponsor":"<b>\"é")");
}

TEST(catalogue, malformed_is_400_and_outside_is_422) {
  const model::catalogue choices = parse_catalogue(usual).choices;
  for (const char* body : {"", "7", R"({"language":"xx","stats":"none"})",
                           R"({"language":1,"stats":"none","sponsor":"nobody"})"}) {
    EXPECT_EQ(parse_choice(choices, body).status, 400) << body;
  }
  const parsed_choice outside =
      parse_choice(choices, R"({"language":"en","stats":"radar","sponsor":"aurora"})");
  EXPECT_EQ(outside.status, 422);
  EXPECT_THAT(outside.error, HasSubstr("choose from: none, player:h9"));
}

}  // namespace
}  // namespace touchline::overlay
