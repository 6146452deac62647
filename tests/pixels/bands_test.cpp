#include <gmock/gmock.h>

#include <numeric>
#include <set>

#include "overlay/input/sponsors.h"
#include "pixels/band_content.h"
#include "pixels/layer_bands.h"
#include "pixels/real_video.h"
#include "pixels/trial_drawing.h"
#include "render/pixel_compositor.h"
#include "support/fake_rendering.h"
#include "util/bytes.h"
#include "util/metrics.h"

namespace touchline::pixels {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

constexpr millis now_ms = 1799100002000;
// At 360p.
constexpr std::string_view score_column = "208:40:0:320";
constexpr std::string_view stats_column = "256:40:208:320";
constexpr std::string_view sponsor_column = "176:40:464:320";

class bands : public ::testing::Test, protected banded_match {
 protected:
  bands() {
    add(now_ms - 60'000, R"("type":"period","period":"first_half")");
    add(now_ms - 1000,
        R"("type":"tracking","ball":{"x":1,"y":1},"players":[{"id":"h9","team":"home","x":1,"y":2}])");
  }

  [[nodiscard]] auto source(image_files logos = {}) const {
    return prepare(base.init, base.segments.at(0), std::move(logos));
  }
  [[nodiscard]] std::string shown(const render::buffer_chain& segment, std::string_view column) const {
    return samples_in(composite_init(base.init) + join(segment), column);
  }
  [[nodiscard]] util::json descriptor(std::uint16_t stats = 0) const {
    return util::json::parse(overlay::descriptors(info, seal()).of({.stats = stats}));
  }
  [[nodiscard]] std::string event_caption() const {
    return band_content(band_slot::label, descriptor()).dump() +
           band_content(band_slot::figures, descriptor()).dump();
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
  EXPECT_EQ(changed({1, 2, 0}), std::vector({false, true, false}));
  EXPECT_EQ(changed({0, 5, 0}), std::vector({false, true, false}));
  EXPECT_EQ(changed({0, 2, 1}), std::vector({false, false, true}));
}

TEST_F(bands, a_combination_whose_bands_were_drawn_for_others_is_only_joined) {
  const auto from = source();
  static_cast<void>(from->render({0, 2, 0}));
  EXPECT_FALSE(from->only_joins({0, 2, 1}));
  static_cast<void>(from->render({1, 2, 1}));
  EXPECT_TRUE(from->only_joins({0, 2, 1}));
  EXPECT_FALSE(from->only_joins({0, 5, 1}));
}

/// At the sides that is the graphics safe area, of 5%. At the foot it is the action safe area, of 3.5%.
TEST_F(bands, nothing_but_a_background_lies_outside_the_safe_area) {
  util::json crowded = descriptor(6);
  crowded["sponsor_details"]["text"] = std::string(40, 'W');
  crowded["teams"]["away"]["name"] = "Wolverhampton Wanderers";
  for (const std::uint32_t height : {180, 240, 360, 480, 540, 720, 1080, 2160}) {
    const layout places(width_for_height(height));
    const image all = draw_all_bands(places, crowded, {}, {});
    const std::size_t stride = std::size_t{places.columns} * 16;
    const std::size_t top = height + places.crop_bottom - (places.band_rows * 16);
    std::set<std::uint32_t> colours;
    for (std::size_t at = 0; at < all.pixels.size(); ++at) {
      const std::size_t x = at % stride;
      if (x < places.width / 20 || x >= places.width - (places.width / 20) ||
          top + (at / stride) >= height - (height * 35 / 1000)) {
        colours.insert(all.pixels[at] & 0xffffff);
      }
    }
    EXPECT_THAT(colours, ::testing::IsSubsetOf({0U, 0x16213cU, 0x2a3d6bU})) << height;
  }
}

TEST_F(bands, the_radar_has_a_pitchs_proportions_and_nearly_all_of_a_cards_height) {
  const layout places(1920);
  const image drawn = draw_band(places, band_slot::figures, layer_figures(descriptor(5), {}).dump(), {});
  const std::size_t stride = std::size_t{places.area_of(band_slot::figures).columns} * 16;
  constexpr std::uint32_t grass = 0x11452b;
  std::set<std::size_t> columns;
  std::set<std::size_t> lines;
  for (std::size_t at = 0; at < drawn.pixels.size(); ++at) {
    if ((drawn.pixels[at] & 0xffffff) == grass) {
      columns.insert(at % stride);
      lines.insert(at / stride);
    }
  }
  const auto span = [](const std::set<std::size_t>& all) {
    return static_cast<double>(*all.rbegin() - *all.begin());
  };
  EXPECT_NEAR(span(columns) / span(lines), 105.0 / 68, 0.05);
  EXPECT_GE(span(lines), 84);
}

TEST_F(bands, all_of_the_play_fits_unless_it_must_fill_the_width) {
  const auto corner = [](framing play) {
    const std::string arguments = absl::StrJoin(base_encoding_for(360, play).arguments(), R"(" ")");
    const testing::hls_output white =
        testing::encode_hls("-f lavfi -i color=white:s=640x360:d=0.1 \"" + arguments + '"');
    return static_cast<unsigned char>(samples_in(white.init + white.segments.at(0), "2:2:0:268").at(0));
  };
  EXPECT_NEAR(corner(framing::fill), 235, 2);
  EXPECT_NEAR(corner(framing::fit), 16, 2);
}

TEST_F(bands, a_long_name_keeps_its_surname_and_an_id_is_never_drawn) {
  add(now_ms - 1000, R"("type":"goal","team":"home","player":"sr:player:1047")");
  EXPECT_THAT(event_caption(), ::testing::AllOf(HasSubstr("Harbour Town"), Not(HasSubstr("1047"))));
  const auto drawn = [this](const util::json& names) {
    util::json named = descriptor();
    named["banner"].update(names);
    return draw_all_bands(layout(1280), named, {}, {}).pixels;
  };
  const std::string given = "Wolfeschlegelsteinhausen-Bergerdorff";
  EXPECT_TRUE(drawn({{"player_name", given + " van Dijk"}}) == drawn({{"player_name", "van Dijk"}}));
  EXPECT_TRUE(drawn({{"player_name", "Son " + given}, {"player_short", "Son"}}) ==
              drawn({{"player_name", "Son"}}));
  EXPECT_TRUE(drawn({{"player_name", "Matheus Cunha"}}) != drawn({{"player_name", "Cunha"}}));
}

TEST_F(bands, a_var_check_hides_no_banner) {
  add(now_ms - 1000, R"("type":"goal","team":"home")");
  const auto drawn = [this] { return draw_all_bands(layout(1280), descriptor(), {}, {}).pixels; };
  const auto announced = drawn();
  add(now_ms - 1000, R"("type":"var")");
  ASSERT_TRUE(descriptor().contains("var_text"));
  EXPECT_TRUE(drawn() == announced);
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
  EXPECT_EQ(encoded() - before, 1 + (2 * 4)) << "only the score has changed, and the banner in each language";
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
    overlay::set_logo(*info.mutable_choices(), "aurora", util::sha256(file));
    model::seal sealed = seal();
    *sealed.mutable_sponsors() = info.choices().sponsor_records();
    const image_files logos{{util::to_hex(util::sha256(file)), share(file)}};
    return shown(
        render::make_pixel_source(info, sealed, splicer(base.init, base.segments.at(0)), logos, cache)
            ->render({}),
        crop);
  };
  for (const std::string& file : files) {
    EXPECT_NEAR(static_cast<unsigned char>(with_logo(file, "2:2:538:336").at(5)), 240, 6) << "Cr of red";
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

TEST_F(bands, nothing_of_an_earlier_period_lingers_and_a_shootout_shows_its_misses) {
  add(now_ms - 1'000'000, R"("type":"period","period":"first_half","amends":1)");
  add(now_ms - 900'000, R"("type":"card","team":"home","player":"h9","colour":"red")");
  add(now_ms - 800'000,
      fmt::format(R"("type":"retract","ref":{})", add(now_ms - 850'000, R"("type":"goal","team":"home")")));
  EXPECT_THAT(event_caption(), ::testing::AllOf(HasSubstr("Silva"), Not(HasSubstr("disallowed"))));
  add(now_ms - 300'000, R"("type":"period","period":"shootout")");
  EXPECT_THAT(event_caption(), Not(HasSubstr("Silva")));
  add(now_ms - 200'000, R"("type":"shootout_kick","team":"away","scored":false)");
  EXPECT_THAT(event_caption(), ::testing::AllOf(HasSubstr("cross"), HasSubstr("Penalties")));
  add(now_ms - 1000, R"("type":"shootout_kick","team":"home","player":"h9","scored":false)");
  EXPECT_THAT(event_caption(), ::testing::AllOf(HasSubstr("Missed"), HasSubstr("Silva")));
}

TEST_F(bands, a_red_card_is_red_and_an_own_goal_has_its_players_colour) {
  add(now_ms - 1000, R"("type":"card","team":"home","player":"h9","colour":"red")");
  for (const std::uint16_t stats : {1, 6}) {
    EXPECT_THAT(layer_figures(descriptor(stats), {}).dump(), HasSubstr("#f0383f"));
  }
  add(now_ms - 1000, R"("type":"goal","team":"away","player":"h9")");
  EXPECT_THAT(event_caption(), ::testing::AllOf(HasSubstr("Own goal"), HasSubstr("#ff4d5e")));
}

TEST_F(bands, figures_that_are_not_live_are_not_drawn) {
  EXPECT_THAT(layer_figures(descriptor(2), {}).dump(), Not(HasSubstr("bar"))) << "nobody has had the ball";
  add(now_ms - 500, R"("type":"tracking","players":[{"id":"h9","team":"home","x":3,"y":2}])");
  const auto radar_and_speed = [this](millis time_ms) {
    const auto from = render::make_pixel_source(info, seal_at(time_ms, {}),
                                                splicer(base.init, base.segments.at(0)), {}, cache);
    return std::vector{shown(from->render({0, 5, 0}), stats_column),
                       shown(from->render({0, 4, 0}), "176:22:288:320")};
  };
  const auto live = radar_and_speed(now_ms);
  const auto stopped = radar_and_speed(now_ms + 10'000);
  EXPECT_TRUE(live[0] != stopped[0]);
  EXPECT_TRUE(live[1] != stopped[1]);
}

TEST_F(bands, the_far_touchline_is_at_the_top_of_the_radar) {
  const auto halves = [this](std::string_view players, millis time_ms) {
    add(time_ms, fmt::format(R"("type":"tracking","ball":{{"x":0,"y":0}},"players":[{}])", players));
    const auto segment = source()->render({0, 5, 0});
    return std::pair(shown(segment, "176:14:288:320"), shown(segment, "176:14:288:338"));
  };
  const auto difference = [](const std::string& a, const std::string& b) {
    return std::transform_reduce(a.begin(), a.end(), b.begin(), 0, std::ranges::max,
                                 [](unsigned char x, unsigned char y) { return std::abs(x - y); });
  };
  const auto without = halves("", now_ms - 900);
  const auto with = halves(R"({"id":"h3","team":"home","x":-20,"y":25})", now_ms - 800);
  EXPECT_GT(difference(with.first, without.first), 2 * difference(with.second, without.second));
}

TEST_F(bands, a_sponsor_whose_logo_could_not_be_fetched_is_not_rendered) {
  overlay::set_logo(*info.mutable_choices(), "aurora", "hash");
  model::seal sealed = seal();
  *sealed.mutable_sponsors() = info.choices().sponsor_records();
  const auto from =
      render::make_pixel_source(info, sealed, splicer(base.init, base.segments.at(0)), {}, cache);
  EXPECT_THROW(static_cast<void>(from->render({})), std::runtime_error);
  EXPECT_FALSE(from->render({.sponsor = 1}).empty());
}

TEST_F(bands, the_loop_draws_nothing_for_a_plain_segment) {
  testing::fake_world world(1);
  testing::fake_feed feed(world[0]);
  feed.base = share(base.init);
  int jobs = 0;
  double encoded_in_jobs = 0;
  render::pixel_compositor compositor(world[0], feed, [&](const auto& work, const auto& done) {
    const double before = encoded();
    work();
    ++jobs;
    encoded_in_jobs += encoded() - before;
    done(0);
  });
  const double before = encoded();
  const auto answer_plain = [&] {
    render::buffer_chain body;
    compositor.load(info, seal(), [&] {
      body = compositor.prepare({}, info, seal(), share(base.segments.at(0)))->plain();
    });
    EXPECT_FALSE(body.empty());
  };
  answer_plain();
  answer_plain();
  EXPECT_EQ(jobs, 1) << "the score is the same";
  add(now_ms - 1000, R"("type":"goal","team":"home")");
  answer_plain();
  EXPECT_EQ(jobs, 2);
  EXPECT_EQ(encoded() - before, encoded_in_jobs);
}

}  // namespace
}  // namespace touchline::pixels
