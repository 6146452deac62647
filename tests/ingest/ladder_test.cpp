#include "ingest/ladder.h"

#include <gmock/gmock.h>

#include "ingest/input.h"

namespace touchline::ingest {
namespace {

using ::testing::ElementsAre;

std::vector<int> heights(const source_info& source, const ladder_options& options = {}) {
  std::vector<int> found;
  for (const rung& each : plan_ladder(source, options).rungs) {
    found.push_back(each.height);
  }
  return found;
}

TEST(Ladder, StartsAtTheSourceAndReachesAMobileRung) {
  EXPECT_THAT(heights({3840, 2160}), ElementsAre(1080, 720, 480, 360));
  EXPECT_THAT(heights({1920, 800}), ElementsAre(1080, 720, 480, 360));
  EXPECT_THAT(heights({1280, 720}), ElementsAre(720, 480, 360));
  EXPECT_THAT(heights({1024, 576}), ElementsAre(576, 360, 240));
  EXPECT_THAT(heights({641, 361}), ElementsAre(360, 240, 180));
  EXPECT_THAT(heights({160, 90}), ElementsAre(90));
  EXPECT_THAT(heights({160, 90}, {.pixels = true}), ElementsAre(180));
}

TEST(Ladder, NeverUpscalesARequestedRung) {
  const ladder plan = plan_ladder({1280, 720}, {.rungs = {{360, 500}, {1080, 6000}, {720, 2000}}});
  EXPECT_THAT(plan.rungs, ElementsAre(rung{720, 2000}, rung{360, 500}));
  EXPECT_THAT(heights({640, 360}, {.rungs = {{1080}, {720}}}), ElementsAre(360));
}

TEST(Ladder, CutsAtWholeFramesAndHalvesHighRates) {
  const ladder ntsc = plan_ladder({1280, 720, {60000, 1001}}, {});
  EXPECT_EQ(ntsc.segment_frames, 120);
  EXPECT_EQ(ntsc.time_us(1000 * ntsc.segment_frames), 2'002'000'000);
  EXPECT_EQ(plan_ladder({1280, 720, {100, 1}}, {.segment_s = 1}).segment_frames, 50);
}

TEST(Ladder, KeepsSegmentsWithinTheOriginsLimit) {
  const ladder plan = plan_ladder({3840, 2160, {60, 1}}, {.rungs = {{2160}}, .segment_s = 6});
  EXPECT_LT(plan.rungs[0].kbit_s * 125 * 7, 8 << 20);
  EXPECT_THROW(plan_ladder({1920, 1080}, {.rungs = {{1080, 20'000}}, .segment_s = 6}), std::runtime_error);
}

TEST(Ladder, RefusesOptionsThatMakeNoSense) {
  EXPECT_EQ(parse_rung("720:2500"), (rung{720, 2500}));
  for (const char* text : {"", "hd", "721", "90", "720:fast", "720:3", "720:3000:1"}) {
    EXPECT_THROW(parse_rung(text), std::runtime_error) << text;
  }
  EXPECT_THROW(plan_ladder({1280, 720, {}, {{"eng"}}}, {.languages = {"en", "es"}}), std::runtime_error);
}

TEST(Ladder, KeepsATrackForALiveCommentaryThatHasNotStarted) {
  EXPECT_THAT(plan_ladder({1280, 720, {}, {{"eng"}}, true}, {.languages = {"en", "es"}}).languages(),
              "en,es");
}

TEST(Source, TakesOnlyHarmlessLanguageTags) {
  EXPECT_TRUE(is_language_tag("pt-BR"));
  EXPECT_FALSE(is_language_tag("x v:0,\""));
}

TEST(Input, IsShownWithoutSecrets) {
  EXPECT_EQ(input_options{"srt://host:9000?passphrase=secret"}.shown(), "srt://host:9000");
  EXPECT_EQ(input_options{"rtmp://ann:secret@host/live/key"}.shown(), "rtmp://host");
}

TEST(Commentaries, KeepTheirRolesWhenASourceReturnsInAnotherOrder) {
  const sound_label main{"en", model::main_role};
  const sound_label described{"eng", model::description_role};
  EXPECT_THAT(match_commentaries({main, described}, {described, main}), ElementsAre(1, 0));
  EXPECT_THAT(match_commentaries({main}, {described, main}), ElementsAre(std::nullopt, 0));
  EXPECT_THAT(match_commentaries({described, main}, {main, main}), ElementsAre(1, 0));
  EXPECT_THAT(match_commentaries({{}, {}}, {described, main}), ElementsAre(0, 1));
}

}  // namespace
}  // namespace touchline::ingest
