#include "ingest/ladder.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "ingest/capture_clock.h"
#include "ingest/commands.h"

namespace touchline::ingest {
namespace {

using ::testing::Contains;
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
  EXPECT_EQ(ntsc.start_us(1000), 2'002'000'000);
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
  EXPECT_THROW(plan_ladder({1280, 720, {}, {"eng"}}, {.languages = {"en", "es"}}), std::runtime_error);
}

TEST(Source, ReadsShapeRateAndLanguages) {
  const source_info source = parse_probe(R"({"streams": [
      {"codec_type": "video", "width": 720, "height": 576, "sample_aspect_ratio": "64:45", "r_frame_rate": "50/1"},
      {"codec_type": "audio", "tags": {"language": "spa"}}, {"codec_type": "audio", "tags": {"language": "und"}},
      {"codec_type": "audio", "tags": {"language": "x v:0,\""}}, {"codec_type": "audio"}]})");
  EXPECT_EQ(source.width, 1024);
  EXPECT_EQ(source.rate.value(), 50);
  EXPECT_THAT(source.languages, ElementsAre("spa", "", "", ""));
  EXPECT_THROW(parse_probe("{}"), std::runtime_error);
}

TEST(Input, IsPacedUnlessLiveAndShownWithoutSecrets) {
  EXPECT_THAT(decoder_command({"https://host/match.mp4"}), Contains("-re"));
  EXPECT_THAT(decoder_command({"srt://host:9000"}), ::testing::Not(Contains("-re")));
  EXPECT_EQ(input_options{"srt://host:9000?passphrase=secret"}.shown(), "srt://host:9000");
  EXPECT_EQ(input_options{"rtmp://ann:secret@host/live/key"}.shown(), "rtmp://host");
}

/// Packets a second apart on the media timeline, which arrive at these times.
millis offset_after(millis max_backlog_ms, const std::vector<millis>& arrivals_ms) {
  capture_clock clock(max_backlog_ms);
  clock.observe("#tb 0: 1/90000", 0);
  clock.observe("#sar 0: 64/45", 0);
  EXPECT_EQ(clock.arrival_ms(0), std::nullopt);
  int ticks = 0;
  for (const millis arrived_ms : arrivals_ms) {
    clock.observe(fmt::format("0, {:10}, {:10},     3600,    31621, 0xa2ce040a", ticks, ticks + 3600),
                  arrived_ms);
    ticks += 90'000;
  }
  return clock.arrival_ms(7000).value_or(0) - 7000;
}

TEST(CaptureClock, GoesByThePacketThatCameSoonest) {
  EXPECT_EQ(offset_after(5000, {13'000, 13'010, 13'020, 13'030, 14'030}), 10'030);
  EXPECT_EQ(offset_after(0, {10'000, 11'000, 12'900, 14'800}), 10'000) << "a slow encoder";
}

TEST(CaptureClock, AssumesTheLongestBacklogUntilItHasCaughtUp) {
  EXPECT_EQ(offset_after(5000, {13'000, 13'900, 14'800, 15'700}), 8000);
  EXPECT_EQ(offset_after(5000, {13'000, 16'000, 16'010}), 8000) << "a wait for the encoder to start";
}

}  // namespace
}  // namespace touchline::ingest
