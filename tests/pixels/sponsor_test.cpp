// A sponsor is drawn whole, as a browser would draw it, or else is refused.
#include <gmock/gmock.h>

#include <algorithm>

#include "pixels/band_content.h"
#include "pixels/real_video.h"
#include "pixels/trial_drawing.h"
#include "util/bytes.h"

namespace touchline::pixels {
namespace {

using ::testing::HasSubstr;
using util::json;

const std::string warning = "Official bank of the Cup Final. Capital at risk. 18+";

json with_text(const std::string& text) {
  return {{"sponsor", "bank"}, {"sponsor_details", {{"text", text}}}};
}

std::string svg(std::string_view content) {
  return fmt::format(R"(<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 40 10">{}</svg>)", content);
}

/// Red on the left and blue on the right.
std::string picture(const char* name) {
  const testing::scratch_folder folder;
  testing::ffmpeg(fmt::format("-f lavfi -i color=blue:s=400x200,drawbox=0:0:200:200:red:fill -frames 1 {}",
                              (folder.path() / name).string()));
  return util::read_file(folder.path() / name);
}

std::vector<std::uint32_t> drawn(json descriptor, const std::string& logo, std::uint32_t height = 720) {
  const std::string hash = util::to_hex(util::sha256(logo));
  if (!logo.empty()) {
    descriptor["sponsor_details"]["logo"] = hash;
  }
  return draw_band(layout(width_for_height(height)), band_slot::sponsor,
                   band_content(band_slot::sponsor, descriptor).dump(), {{hash, share(logo)}})
      .pixels;
}

TEST(sponsor_band, the_last_character_shows_at_every_size) {
  const std::string logo = svg(R"(<rect width="40" height="10" fill="red"/>)");
  EXPECT_EQ(check_sponsor(with_text(warning), logo), "");
  for (const std::string& text : {warning, fmt::format("{0} {0} WWW MMM WWW MMM", warning)}) {
    for (const std::uint32_t height : {360, 480, 720, 1080}) {
      for (const std::string& beside : {std::string(), logo}) {
        EXPECT_TRUE(drawn(with_text(text + "1"), beside, height) !=
                    drawn(with_text(text + "7"), beside, height))
            << text << " at " << height;
      }
    }
  }
}

TEST(sponsor_band, text_that_could_not_be_read_is_refused) {
  EXPECT_THAT(check_sponsor(with_text(warning + " " + warning), picture("a.png")), HasSubstr("too long"));
  EXPECT_THAT(check_sponsor(with_text("Bank \U0010FFF0"), ""), HasSubstr("no font"));
}

TEST(sponsor_band, a_photograph_is_turned_as_its_exif_says) {
  using namespace std::string_literals;
  const std::string orientation_6 = "MM\0\x2A\0\0\0\x08\0\x01\x01\x12\0\x03\0\0\0\x01\0\x06\0\0\0\0\0\0"s;
  for (const std::string& file :
       {picture("a.jpg").insert(2, "\xFF\xE1\0\"Exif\0\0"s + orientation_6),
        picture("a.png").insert(33, "\0\0\0\x1A"s + "eXIf" + orientation_6 + "\xD6\x67\x4B\x69"s)}) {
    const auto band = drawn({{"sponsor", "bank"}}, file);
    const auto red_at = [&band](std::size_t line) { return band.at((line * 352) + 149) >> 16 & 0xff; };
    EXPECT_GT(red_at(22), 200U);
    EXPECT_LT(red_at(42), 50U);
  }
}

TEST(sponsor_band, colours_are_those_of_css) {
  for (const auto& [name, rgb] : {std::pair{"green", 0x008000U},
                                  {"Gray", 0x808080U},
                                  {"maroon", 0x800000U},
                                  {"purple", 0x800080U},
                                  {"lime", 0x00ff00U},
                                  {"crimson", 0xdc143cU},
                                  {"#0aF", 0x00aaffU}}) {
    EXPECT_EQ(drawn({{"sponsor", "bank"}, {"sponsor_details", {{"colour", name}}}}, "").at(9) & 0xffffff, rgb)
        << name;
  }
}

TEST(sponsor_band, an_svg_may_begin_as_editors_write_it) {
  const std::string logo = svg(R"(<rect width="40" height="10" fill="red"/>)");
  for (const std::string& start : {std::string("\xEF\xBB\xBF"), std::string("\r\n  "),
                                   "<?xml version=\"1.0\"?>\n<!-- " + std::string(5000, 'c') + " -->\n"}) {
    EXPECT_EQ(check_sponsor({{"sponsor", "bank"}}, start + logo), "") << start.size();
  }
}

TEST(sponsor_band, a_logo_that_would_not_show_is_refused) {
  for (const char* name : {"a.png", "a.jpg", "a.gif", "a.webp"}) {
    const std::string whole = picture(name);
    EXPECT_EQ(check_sponsor({{"sponsor", "bank"}}, whole), "") << name;
    EXPECT_THAT(check_sponsor({{"sponsor", "bank"}}, whole.substr(0, whole.size() * 9 / 10)),
                HasSubstr("Its logo"))
        << name;
  }
  for (const std::string& file :
       {svg("<rect"), svg(""), svg(R"(<image href="logo.png" width="40" height="10"/>)"),
        svg(R"svg(<rect width="9" height="9" style="--ink:red;fill:var(--ink)"/>)svg"),
        std::string(R"(<svg viewBox="0 0 9 9"><rect width="9" height="9"/></svg>)")}) {
    EXPECT_THAT(check_sponsor({{"sponsor", "bank"}}, file), HasSubstr("Its logo")) << file;
  }
}

TEST(sponsor_band, black_lettering_gets_a_light_backing) {
  const auto is_white = [](std::uint32_t pixel) { return (pixel & 0xffffff) == 0xffffff; };
  EXPECT_TRUE(
      std::ranges::any_of(drawn({{"sponsor", "bank"}}, svg(R"(<circle cx="20" cy="5" r="5"/>)")), is_white));
  EXPECT_FALSE(std::ranges::any_of(
      drawn({{"sponsor", "bank"}}, svg(R"(<circle cx="20" cy="5" r="5" fill="red"/>)")), is_white));
}

}  // namespace
}  // namespace touchline::pixels
