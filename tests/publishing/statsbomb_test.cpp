#include "publishing/statsbomb.h"

#include <gmock/gmock.h>

#include "overlay/folded_match.h"

namespace touchline::publishing {
namespace {

using util::json;

json event(int period, const char* timestamp, const char* team, const char* type, const char* more = "{}") {
  static int index = 0;
  json made{{"id", std::to_string(++index)}, {"period", period},
            {"timestamp", timestamp},        {"type", {{"name", type}}},
            {"team", {{"name", team}}},      {"player", {{"id", index}, {"name", "A Long Full Name"}}}};
  made.update(json::parse(more));
  return made;
}

TEST(statsbomb, a_cup_tie_comes_out_with_its_score_cards_and_figures) {
  const char* goal =
      R"({"duration":0.8,"player":{"id":900,"name":"Ana Maria Silva Costa"},"shot":{"statsbomb_xg":0.314,"outcome":{"name":"Goal"}}})";
  const char* miss = R"({"shot":{"statsbomb_xg":0.1,"outcome":{"name":"Off T"}}})";
  const json events{event(1, "00:00:00.000", "Harbour", "Starting XI"),
                    event(1, "00:12:30.500", "Harbour", "Shot", goal),
                    event(1, "00:20:00.000", "Harbour", "Shot", miss),
                    event(1, "00:47:00.000", "Harbour", "Half End"),
                    event(1, "00:47:00.000", "Upland", "Half End"),
                    event(2, "00:01:00.000", "Harbour", "Own Goal Against"),
                    event(2, "00:01:00.000", "Upland", "Own Goal For"),
                    event(2, "00:02:00.000", "Upland", "Foul Committed",
                          R"({"foul_committed":{"card":{"name":"Second Yellow"}}})"),
                    event(2, "00:03:00.000", "Upland", "Bad Behaviour",
                          R"({"bad_behaviour":{"card":{"name":"Yellow Card"}}})"),
                    event(2, "00:04:00.000", "Upland", "Substitution",
                          R"({"substitution":{"replacement":{"id":901,"name":"Bo"}}})"),
                    event(2, "00:49:00.000", "Upland", "Half End"),
                    event(5, "00:00:10.000", "Harbour", "Shot", goal),
                    event(5, "00:01:00.000", "Upland", "Shot", miss),
                    event(5, "00:02:00.000", "Upland", "Half End")};
  const statsbomb_match match = convert_statsbomb(
      events.dump(),
      R"([{"lineup":[{"player_id":900.0,"player_name":"Ana Maria Silva Costa","player_nickname":"Ana Silva"}]}])",
      {});
  EXPECT_EQ(match.players["sb900"], "Ana Silva");
  EXPECT_EQ(match.players["sb901"], "Bo");

  std::string lines;
  for (const json& each : match.events) {
    lines += each.dump() + '\n';
  }
  overlay::folded_match played;
  for (const overlay::event& each : overlay::parse_events(lines).events) {
    played.folded.apply(each);
  }
  const json shown = json::parse(overlay::descriptors({}, played.seal()).plain());
  EXPECT_EQ(shown["score"].dump(), R"({"home":1,"away":1})");
  EXPECT_EQ(shown.at("shootout").dump(), R"({"home":1,"away":0})");
  EXPECT_EQ(shown["period"], "full_time");
  EXPECT_EQ(shown["events"][0]["time"], 751'300) << "as the ball crosses the line";
  EXPECT_EQ(shown["events"][1]["time"], (47 + 15 + 1) * 60'000);
  EXPECT_EQ(shown["substitutions"][0]["on"], "sb901");
  EXPECT_THAT(played.layer("score"), ::testing::HasSubstr(R"("away":2},"red_cards":{"home":0,"away":1})"));
  EXPECT_EQ(played.layer("figure:xg"), R"({"home":0.41,"away":0})");
  EXPECT_EQ(played.layer("figure:shots_on_target"), R"({"home":1,"away":0})");

  EXPECT_EQ(convert_statsbomb(events.dump(), std::nullopt, {.home = "Upland"}).teams["away"]["name"],
            "Harbour");
  EXPECT_THROW(convert_statsbomb(events.dump(), std::nullopt, {.home = "Nobody"}), std::runtime_error);
  EXPECT_THROW(convert_statsbomb(events.dump(), "", {}), std::runtime_error);
  EXPECT_THROW(convert_statsbomb(R"([{"team_id":1}])", std::nullopt, {}), std::runtime_error);
}

}  // namespace
}  // namespace touchline::publishing
