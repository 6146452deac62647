#include "overlay/input/events.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include <nlohmann/json.hpp>

namespace touchline::overlay {
namespace {

using ::testing::HasSubstr;
using ::testing::StartsWith;

const std::string goal = R"({"seq":1,"time":1000,"type":"goal","team":"home","player":"Müller"})";
const std::string card = R"({"seq":2,"time":900,"type":"card","team":"away","colour":"red"})";

TEST(events, a_bom_crlf_and_blank_lines_change_nothing) {
  const event_batch clean = parse_events(goal + "\n" + card + "\n");
  const event_batch saved = parse_events("\xEF\xBB\xBF" + goal + "\r\n\r\n \t\r\n" + card);
  ASSERT_EQ(clean.events.size(), 2U);
  EXPECT_EQ(saved.events, clean.events);
  EXPECT_THAT(saved.lines, ::testing::ElementsAre(1, 4));
  EXPECT_EQ(clean.events[1].seq, 2U);
  EXPECT_EQ(clean.events[1].time_ms, 900);
}

TEST(events, spellings_of_one_event_share_a_canonical_text) {
  const auto respelt =
      parse_event(R"( { "player":"M\u00fcller", "team":"home", "type":"goal", "time":1e3, "seq":1.0 } )");
  EXPECT_EQ(respelt, parse_event(goal));
  EXPECT_EQ(respelt->canonical, R"({"player":"Müller","seq":1,"team":"home","time":1000,"type":"goal"})");
  EXPECT_EQ(parse_event(respelt->canonical), respelt);
}

TEST(events, unknown_types_and_fields_are_kept_and_tell_events_apart) {
  const auto corner = parse_event(R"({"seq":1,"time":1,"type":"corner","team":7,"by":{"b":1,"a":2.5}})");
  ASSERT_TRUE(corner);
  EXPECT_EQ(corner->canonical, R"({"by":{"a":2.5,"b":1},"seq":1,"team":7,"time":1,"type":"corner"})");
}

TEST(events, a_frame_may_lack_anything) {
  for (const std::string members : {"", R"(,"ball":null,"players":null)", R"(,"ball":{},"players":[])",
                                    R"(,"players":[{"id":"h9","team":"home"},{"id":"r","x":1,"y":2}])"}) {
    EXPECT_EQ(parse_events(R"({"seq":1,"time":1,"type":"tracking")" + members + "}").error, "");
  }
}

TEST(events, an_error_names_its_line_and_cause_and_nothing_is_kept) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {"{", "JSON object"},
      {"[1]", "another kind"},
      {R"({"x":NaN})", "at byte 6"},
      {R"({"x":1e999})", "too large"},
      {"{\"type\":\"\xff\"}", "UTF-8"},
      {"{\"a\":" + std::string(100, '[') + std::string(100, ']') + "}", "nested"},
      {std::string(max_event_bytes + 1, 'x'), "over 65536 bytes"},
      {R"({"time":1,"type":"x"})", "\"seq\""},
      {R"({"seq":0,"time":1,"type":"x"})", "\"seq\""},
      {R"({"seq":-2,"time":1,"type":"x"})", "\"seq\""},
      {R"({"seq":2,"time":"1","type":"x"})", "\"time\""},
      {R"({"seq":2,"time":1.5,"type":"x"})", "\"time\""},
      {R"({"seq":2,"time":18446744073709551615,"type":"x"})", "\"time\""},
      {R"({"seq":2,"time":1})", "\"type\""},
      {R"({"seq":2,"time":1,"type":"goal","team":"no"})", "\"team\""},
      {R"({"seq":2,"time":1,"type":"goal","team":"home","player":9.5})", "\"player\""},
      {R"({"seq":2,"time":1,"type":"tracking","players":[{"id":"h9","team":"LIO"}]})", R"("home", "away")"},
      {R"({"seq":2,"time":1,"type":"period","period":"third"})", "\"period\""},
      {R"({"seq":2,"time":1,"type":"substitution","team":"home","on":"h14"})", "\"off\""},
      {R"({"seq":2,"time":1,"type":"shootout_kick","team":"home","scored":"yes"})", "\"scored\""},
      {R"({"seq":2,"time":1,"type":"retract"})", "\"ref\""},
      {R"({"seq":2,"time":1,"type":"tracking","ball":{"x":1}})", "position"},
      {R"({"seq":2,"time":1,"type":"tracking","ball":{"x":1e300,"y":0}})", "position"},
      {R"({"seq":2,"time":1,"type":"tracking","players":{}})", "\"players\""},
      {R"({"seq":2,"time":1,"type":"tracking","players":[3]})", "\"id\""}};
  const std::string before = goal + "\n\n";
  for (const auto& [line, cause] : cases) {
    const event_batch batch = parse_events(before + line);
    EXPECT_THAT(batch.error, AllOf(StartsWith("line 3: "), HasSubstr(cause))) << line.substr(0, 80);
    EXPECT_TRUE(batch.events.empty());
  }
}

std::string line_with(std::string_view members, std::string_view time = "1799100000150") {
  return fmt::format(R"({{"seq":1,"time":{},{}}})", time, members);
}

TEST(events, other_spellings_of_known_words_are_stored_as_the_usual_one) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"("Type":"GOAL ","Team":"Home","playerId":9)", R"("type":"goal","team":"home","player":"9")"},
      {R"("type":"Card","side":"A","color":"Yellow")", R"("type":"card","team":"away","colour":"yellow")"},
      {R"("type":"retraction","Ref":3)", R"("type":"retract","ref":3)"},
      {R"("type":"period","period":"Second Half")", R"("type":"period","period":"second_half")"},
      {R"("type":"sub","team":"home","out":7,"in":14)",
       R"("type":"substitution","team":"home","off":"7","on":"14")"},
      {R"("type":"tracking","Ball":{"X":1,"Y":2},"Players":[{"ID":4.0,"team":"AWAY","X":3,"y":4}])",
       R"("type":"tracking","ball":{"x":1,"y":2},"players":[{"id":"4","team":"away","x":3,"y":4}])"}};
  for (const auto& [written, usual] : cases) {
    EXPECT_EQ(parse_event(line_with(written)), parse_event(line_with(usual)).value()) << written;
  }
}

TEST(events, a_likely_typo_is_refused_with_the_known_word) {
  const std::vector<std::pair<std::string, std::string>> cases = {
      {R"("type":"gaol")", "goal"},
      {R"("type":"goals")", "goal"},
      {R"("type":"own_goal")", "goal"},
      {R"("type":"yellow-card")", "card"},
      {R"("type":"traking")", "tracking"},
      {R"("type":"goal","team":"home","palyer":"h9")", "player"},
      {R"("type":"card","team":"home","colour":"yelow")", "yellow"},
      {R"("type":"card","team":"home","coluor":"red")", "colour"},
      {R"("type":"tracking","player":[])", "players"},
      {R"("type":"tracking","players":[{"id":"h9","team":"hom"}])", "home"}};
  for (const auto& [written, meant] : cases) {
    const event_batch batch = parse_events(line_with(written));
    EXPECT_EQ(batch.status, 400) << written;
    EXPECT_THAT(batch.error, HasSubstr(fmt::format(R"(did you mean "{}")", meant)));
  }
  EXPECT_THAT(parse_events(line_with(R"("type":"goal","team":"home","Team":"away")")).error,
              HasSubstr("both"));
}

TEST(events, words_that_only_share_something_with_a_known_one_stay_unknown) {
  for (const char* members :
       {R"("type":"goal_kick")", R"("type":"foul","Team":1)",
        R"("type":"card","team":"home","colour":"blue")",
        R"("type":"goal","team":"home","player":"h9","players":2,"player_id":77)",
        R"("type":"tracking","ball":{"z":1},"players":[{"id":"r","team":"referee"}])"}) {
    const std::string line = line_with(members);
    EXPECT_EQ(parse_event(line).value().canonical, nlohmann::json::parse(line).dump());
  }
}

TEST(events, a_stamp_may_be_iso_8601_or_have_a_fraction) {
  for (const char* time : {R"("2027-01-04T22:00:00.150Z")", R"("2027-01-04T23:00:00.15+01:00")",
                           R"("2027-01-04 17:00:00.149001-0500")", "1799100000149.2"}) {
    EXPECT_EQ(parse_event(line_with(R"("type":"x")", time)), parse_event(line_with(R"("type":"x")")).value())
        << time;
  }
  for (const char* time :
       {R"("2027-01-04T22:00:00")", R"("infinite-past")", R"("04/01/2027")", "-1", "null"}) {
    EXPECT_EQ(parse_events(line_with(R"("type":"x")", time)).status, 400) << time;
  }
}

TEST(events, a_stamp_in_another_unit_is_422) {
  for (const char* time :
       {"1799100000", "1799100000.15", "61.5", "1799100000150000", "1799100000150000000"}) {
    EXPECT_EQ(parse_events(line_with(R"("type":"x")", time)).status, 422) << time;
  }
}

TEST(events, a_file_is_numbered_only_if_none_of_it_is) {
  const std::string bare = R"({"time":1000,"type":"goal","team":"home","player":"Müller"})";
  const event_batch numbered = parse_events(bare + "\n" + bare, numbering::if_absent);
  ASSERT_EQ(numbered.events.size(), 2U);
  EXPECT_EQ(numbered.events[0], parse_event(goal));
  EXPECT_EQ(numbered.events[1].seq, 2U);
  EXPECT_THAT(parse_events(bare + "\n" + card, numbering::if_absent).error,
              StartsWith("line 2: some events"));
  EXPECT_THAT(parse_events(goal + "\n" + bare, numbering::if_absent).error,
              StartsWith("line 2: some events"));
  EXPECT_THAT(parse_events(card, numbering::if_absent).error, HasSubstr("should be 1"));
}

}  // namespace
}  // namespace touchline::overlay
