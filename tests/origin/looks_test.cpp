// Names and looks that change during a match.
#include "overlay/input/looks.h"

#include <gmock/gmock.h>

#include "origin/ingest/requests/looks_requests.h"
#include "origin/three_origins.h"
#include "overlay/descriptors.h"
#include "overlay/input/catalogue.h"

namespace touchline::origin {
namespace {

using ::testing::HasSubstr;
using util::json;

class looks : public ::testing::Test, protected three_origins {
 protected:
  int create_with(const std::string& name, const std::string& compositor) {
    const std::string catalogue =
        R"({"languages":["cy-GB"],"stats":["score"],"sponsors":["a"],"players":{"h9":"Ana"},
        "teams":{"home":{"name":"Wales","short":"WAL"}},"compositor":")" +
        compositor + "\"}";
    return ask(0, create_match(at(0), name, overlay::parse_catalogue(catalogue).choices)).status;
  }
  publish_result change(decltype(&change_theme) kind, const std::string& body) {
    return overwrite(1, [&] { return kind(at(1), "cup", body); });
  }
  void publish(segment_number number) {
    EXPECT_EQ(ask(0, put_segment(at(0), "cup", number, start_ms + (2000 * millis{number}), "video")).status,
              201);
  }
  json shown(segment_number number) {
    const model::match_info& info = feed(0).match("cup")->video().info();
    return json::parse(overlay::descriptors(info, *feed(0).find(info.id(), number)).of({}));
  }

  const millis start_ms = wall_ms() - 60'000;
};

TEST_F(looks, each_segment_keeps_those_of_its_own_time) {
  create_with("cup", "metadata");
  ask(0, post_events(
             at(0), "cup",
             fmt::format(R"({{"seq":1,"time":{},"type":"goal","team":"home","player":"h9"}})", start_ms)));
  publish(0);
  const json first = shown(0);
  const std::string crest =
      R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 9 9"><rect width="9" height="9"/></svg>)";
  EXPECT_EQ(ask(1, change_crest(at(1), "cup", true, crest)).status, 200);
  EXPECT_EQ(change(change_players, R"({"h9":{"name":"Son Heung-min","short":"Son"}})").status, 200);
  EXPECT_EQ(change(change_theme, R"({"colours":{"accent":"red"},
      "phrases":{"cy-GB":{"goal":"Gôl!"},"cy":{"goal":"G","home":"Cymru"}}})")
                .status,
            200);
  publish(1);
  EXPECT_EQ(change(change_theme, "{}").status, 200);
  EXPECT_EQ(overwrite(1, [&] { return change_crest(at(1), "cup", true, std::nullopt); }).status, 200);
  publish(2);

  EXPECT_EQ(shown(0), first);
  EXPECT_EQ(first["banner"]["player_name"], "Ana");
  const json second = shown(1);
  EXPECT_EQ(second["banner"]["player_short"], "Son");
  EXPECT_EQ(second["banner"]["text"], "Gôl!");
  EXPECT_EQ(second["theme"], json({{"accent", "red"}}));
  EXPECT_EQ(second["teams"]["home"],
            json({{"name", "Cymru"},
                  {"short", "WAL"},
                  {"crest", "/v1/matches/cup/teams/home/crest?v=" + util::to_hex(util::sha256(crest))}}));
  EXPECT_TRUE(feed(0).needed_blobs().value().contains(util::sha256(crest)));
  EXPECT_EQ(shown(2)["teams"], first["teams"]);
  EXPECT_EQ(create_with("cup", "metadata"), 200) << "its creation can still be repeated";
}

TEST_F(looks, what_would_not_show_is_refused) {
  create_with("cup", "pixels");
  for (const auto& [body, cause] :
       {std::pair{R"({"font":"No Such Sans"})", "No font here is called"},
        {R"({"colours":{"text":"navy"}})", "too like"},
        {R"({"colours":{"txt":"red"}})", "unknown key"},
        {R"({"phrases":{"fr":{"goal":"But"}}})", "not one of the match's languages"},
        {R"({"phrases":{"cy":{"gol":"Gôl"}}})", "there is no phrase"},
        {R"({"phrases":{"cy":{"goal":"\uDBFF\uDFF0"}}})", "no font here can draw"}}) {
    EXPECT_THAT(change(change_theme, body).text, HasSubstr(cause));
  }
  EXPECT_EQ(change(change_players, R"({"h9":"\uDBFF\uDFF0"})").status, 422);
  EXPECT_FALSE(feed(1).match("cup")->video().info().choices().has_looks());
  EXPECT_EQ(change(change_theme, R"({"font":"Noto Sans"})").status, 200);
}

}  // namespace
}  // namespace touchline::origin
