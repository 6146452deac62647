// The quick reader of tracking frames agrees with the general one, or leaves the line to it.
#include "overlay/input/plain_frame.h"

#include <absl/strings/str_replace.h>
#include <fmt/format.h>
#include <gmock/gmock.h>

#include <random>

namespace touchline::overlay {
namespace {

/// Writes frames of which about half are plain, and the rest differ from that in a place or two.
class frame_writer {
 public:
  std::string frame() {
    std::vector<std::string> players(random_() % 6);
    const double reach_m = random_() % 10 == 0 ? 1 : 50;
    for (std::string& player : players) {
      player = object({{"id", usually(fmt::format(R"("p{}")", random_() % 30),
                                      {"7", R"("")", R"("a\"b")", R"("\u0041\/")", R"("é")", R"("\n")"})},
                       {"team", usually(random_() % 2 == 0 ? R"("home")" : R"("away")",
                                        {R"("Home")", R"("referee")", R"("ARS")", "null"})},
                       {"x", number(reach_m)},
                       {"y", number(reach_m)}});
    }
    return object({{"seq", usually("7", {"0", "-0", "7.0", "-7", "9007199254740993"})},
                   {"time", usually("1799000000000", {"0", "-0", "1799000000", "1799000000000000", "1.5"})},
                   {"type", R"("tracking")"},
                   {"ball", usually(object({{"x", number(50)}, {"y", number(50)}}), {"null", "{}", "[1,2]"})},
                   {"players", fmt::format("[{}]", fmt::join(players, ", "))}});
  }

 private:
  std::string usually(const std::string& usual, const std::vector<std::string>& odd) {
    return random_() % 50 == 0 ? odd[random_() % odd.size()] : usual;
  }

  std::string number(double reach_m) {
    const double metres = std::uniform_real_distribution(-reach_m, reach_m)(random_);
    return usually(fmt::format("{:.{}f}", metres, random_() % 18),
                   {"-0", "-0.0", "1e-7", "2.5E1", "1000", "1000.01", "1e400", "1e-400", "null", R"("3")"});
  }

  std::string object(std::vector<std::pair<std::string, std::string>> members) {
    std::ranges::shuffle(members, random_);
    members.resize(members.size() - (random_() % 50 == 0 ? 1 : 0));
    std::string text = usually("", {R"("z":1,)", R"("X":1,)", R"("x":1,)", R"("seq":9,)", R"("amends":1,)"});
    for (const auto& [key, value] : members) {
      text += fmt::format(R"("{}": {},)", key, value);
    }
    text.back() = '}';
    return "{" + text;
  }

  std::mt19937 random_{1};
};

std::string described(const tracking_frame& frame) {
  std::string text = frame.ball ? fmt::format("{} {}", frame.ball->x_cm(), frame.ball->y_cm()) : "no ball";
  for (const player_position& each : frame.players) {
    text += fmt::format(", {} {} {} {}", each.id, side_Name(each.team), each.at.x_cm(), each.at.y_cm());
  }
  return text;
}

TEST(PlainFrame, IsReadAsTheGeneralReaderWould) {
  frame_writer writer;
  int plain = 0;
  for (int count = 0; count < 5000; ++count) {
    const std::string line = writer.frame();
    const std::string respelt = absl::StrReplaceAll(line, {{"tracking", "Tracking"}});
    ASSERT_FALSE(parse_plain_frame(respelt));
    const event_batch quick = parse_with_glitches(line);
    const event_batch general = parse_with_glitches(respelt);
    ASSERT_EQ(
        std::tie(quick.events, quick.error, quick.lines, quick.glitches, quick.last_sound_frame),
        std::tie(general.events, general.error, general.lines, general.glitches, general.last_sound_frame))
        << line;
    if (const std::optional<tracking_frame> frame = read_plain_frame(line)) {
      ++plain;
      const event_content content = read_content(util::parse_json(line).value());
      ASSERT_EQ(content.error, "") << line;
      ASSERT_EQ(described(*frame), described(content.frame.value())) << line;
    }
  }
  EXPECT_THAT(plain, ::testing::AllOf(::testing::Gt(2000), ::testing::Lt(4000)));
}

TEST(PlainFrame, IsRefusedAmongNamedEvents) {
  const std::string named = R"({"source":"a","id":"1","time":1,"type":"goal","team":"home"})";
  const std::string frame = R"({"seq":1,"time":1,"type":"tracking","players":[]})";
  ASSERT_TRUE(parse_plain_frame(frame));
  EXPECT_THAT(parse_with_glitches(named + "\n" + frame).error, ::testing::HasSubstr("only some"));
  EXPECT_THAT(parse_with_glitches(frame + "\n" + named).error, ::testing::HasSubstr("only some"));
}

}  // namespace
}  // namespace touchline::overlay
