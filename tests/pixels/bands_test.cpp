#include <gmock/gmock.h>

#include <set>

#include "pixels/band_content.h"
#include "pixels/real_video.h"
#include "util/metrics.h"

namespace touchline::pixels {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

constexpr millis now_ms = 1799100002000;
// At 360p.
constexpr std::string_view score_column = "240:40:0:320";
constexpr std::string_view stats_column = "240:40:240:320";
constexpr std::string_view sponsor_column = "160:40:480:320";

class bands : public ::testing::Test, protected banded_match {
 protected:
  bands() {
    add(now_ms - 60'000, R"("type":"period","period":"first_half")");
    add(now_ms - 50'000,
        R"("type":"tracking","ball":{"x":1,"y":1},"players":[{"id":"h9","team":"home","x":1,"y":2}])");
  }

  [[nodiscard]] auto source(render::logo_table logos = {}) const {
    return prepare(base.init, base.segments.at(0), std::move(logos));
  }
  [[nodiscard]] std::string shown(const render::buffer_chain& segment, std::string_view column) const {
    return samples_in(composite_init(base.init) + join(segment), column);
  }
  [[nodiscard]] std::string event_caption() const {
    return score_caption(util::json::parse(overlay::descriptors(info, seal()).of({})), {}).dump();
  }
  static double encoded() {
    return util::counter("touchline_bands_encoded_total", "Bands that this machine has drawn and encoded.")
        .Value();
  }
  static void render_all(const render::prepared_source& from, std::vector<render::buffer_chain>& out) {
    for (int index = 0; index < 4 * 7 * 2; ++index) {
      out.push_back(
          from.render({static_cast<std::uint16_t>(index % 4), static_cast<std::uint16_t>(index / 4 % 7),
                       static_cast<std::uint16_t>(index / 28)}));
    }
  }

  const testing::hls_output base = testing::encode_hls(moving_picture(25, 0.12) + " " + base_arguments(360));
};

TEST_F(bands, each_choice_changes_its_own_column_and_no_other) {
  const auto from = source();
  const auto changed = [&](combination other) {
    std::vector<bool> columns;
    for (const std::string_view column : {score_column, stats_column, sponsor_column}) {
      columns.push_back(shown(from->render({0, 2, 0}), column) != shown(from->render(other), column));
    }
    return columns;
  };
  EXPECT_EQ(changed({1, 2, 0}), std::vector({true, true, false}));
  EXPECT_EQ(changed({0, 5, 0}), std::vector({false, true, false}));
  EXPECT_EQ(changed({0, 2, 1}), std::vector({false, false, true}));
}

TEST_F(bands, plain_shows_the_score_and_nothing_else) {
  const auto before = source()->plain();
  add(now_ms - 1000, R"("type":"card","team":"home","colour":"red")");
  EXPECT_TRUE(shown(source()->plain(), "640:40:0:320") == shown(before, "640:40:0:320"));
  add(now_ms - 1000, R"("type":"goal","team":"home")");
  EXPECT_FALSE(shown(source()->plain(), score_column) == shown(before, score_column));
}

TEST_F(bands, a_segment_keeps_its_descriptor_and_has_no_proof) {
  const std::string segment = join(source()->render({1, 5, 1}));
  EXPECT_EQ(segment.substr(4, 4), "emsg");
  EXPECT_THAT(segment, HasSubstr(overlay::descriptors(info, seal()).of({1, 5, 1})));
  EXPECT_THAT(segment, Not(HasSubstr("touchline.proof")));
}

TEST_F(bands, combinations_share_their_video_and_segments_share_their_bands) {
  const auto first = source();
  std::vector<render::buffer_chain> segments;
  render_all(*first, segments);
  for (const render::buffer_chain& segment : segments) {
    EXPECT_EQ(segment.back(), segments.front().back());
  }

  const double before = encoded();
  add(now_ms - 1000, R"("type":"shootout_kick","team":"home","scored":true)");
  render_all(*source(), segments);
  EXPECT_EQ(encoded() - before, 1) << "only the score has changed";
}

TEST_F(bands, a_logo_of_any_format_is_drawn_and_a_damaged_one_leaves_the_name) {
  const testing::scratch_folder folder;
  std::vector<std::string> files{
      R"(<svg xmlns="http://www.w3.org/2000/svg" width="9000" height="9000"><rect width="9000" height="9000" fill="red"/></svg>)"};
  for (const char* name : {"a.png", "a.jpg", "a.gif", "a.webp"}) {
    testing::ffmpeg(
        fmt::format("-f lavfi -i color=red:s=90x90 -frames 1 {}", (folder.path() / name).string()));
    files.push_back(util::read_file(folder.path() / name));
  }
  const auto with_logo = [this](const std::string& file, std::string_view crop) {
    return shown(source({{0, {file, share(file)}}})->render({}), crop);
  };
  for (const std::string& file : files) {
    EXPECT_NEAR(static_cast<unsigned char>(with_logo(file, "2:2:560:340").at(5)), 240, 6) << "Cr of red";
  }
  EXPECT_TRUE(with_logo(files[1].substr(0, 40), sponsor_column) ==
              shown(source()->render({}), sponsor_column));
}

TEST_F(bands, a_fresh_goal_outranks_a_later_card_until_it_is_retracted) {
  const std::uint64_t goal = add(now_ms - 3000, R"("type":"goal","team":"home","player":"h9")");
  add(now_ms - 2000, R"("type":"card","team":"away","colour":"yellow")");
  EXPECT_THAT(event_caption(), HasSubstr("Goal!"));
  add(now_ms - 1000, fmt::format(R"("type":"retract","ref":{})", goal));
  EXPECT_THAT(event_caption(), HasSubstr("Goal disallowed"));
  EXPECT_THAT(event_caption(), Not(HasSubstr("Silva")));
}

}  // namespace
}  // namespace touchline::pixels
