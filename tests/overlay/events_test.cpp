#include "overlay/events.h"

#include <gmock/gmock.h>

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
      {R"({"seq":2,"time":1,"type":"goal","team":"home","player":9})", "\"player\""},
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
