#include "render/painter_check.h"

#include <gmock/gmock.h>

#include <fstream>

#include "support/fake_rendering.h"
#include "support/fake_world.h"
#include "support/scratch_folder.h"

namespace touchline::testing {
namespace {

struct checked_edge {
  checked_edge() {
    choices.set_pixels(true);
    feed.publish(1);
  }

  fake_world world{1};
  fake_feed feed{world[0]};
  model::catalogue& choices = *feed.match(1).info.mutable_choices();
  render::painter_check check{world[0], feed, [](const auto& work, const auto& done) {
                                work();
                                done(0);
                              }};
};

TEST(painter_check, fails_while_a_theme_has_a_font_that_this_host_lacks) {
  checked_edge edge;
  EXPECT_EQ(edge.check.failure(), "");
  edge.choices.mutable_looks()->set_font("Club Grotesque");
  edge.feed.publish(1);
  EXPECT_THAT(edge.check.failure(), ::testing::HasSubstr("Club Grotesque"));
  edge.choices.mutable_looks()->set_font("Noto Serif");
  edge.feed.publish(1);
  EXPECT_EQ(edge.check.failure(), "");
}

std::string failure_without_inter() {
  const scratch_folder folder;
  const std::filesystem::path settings = folder.path() / "fonts.conf";
  std::ofstream(settings) << "<fontconfig><include>/etc/fonts/fonts.conf</include><selectfont><rejectfont>"
                             "<glob>*/Inter*</glob></rejectfont></selectfont></fontconfig>";
  setenv("FONTCONFIG_FILE", settings.c_str(), 1);  // NOLINT(concurrency-mt-unsafe): there is one thread
  return checked_edge().check.failure();
}

/// In a new process, since fonts are listed once.
TEST(painter_check, fails_if_a_packaged_font_is_missing_although_others_have_its_letters) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  EXPECT_EXIT((std::cerr << failure_without_inter(), _exit(0)), ::testing::ExitedWithCode(0),
              "lacks the font \"Inter\"");
}

}  // namespace
}  // namespace touchline::testing
