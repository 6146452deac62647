#include "ingest/subtitle_queue.h"

#include <gtest/gtest.h>

#include "media/subtitles/webvtt.h"

namespace touchline::ingest {
namespace {

/// Each file of 2 s has one cue, whose text is where it belongs. At 18 s the timestamps jump, and the
/// pictures may lose more than the subtitles do.
void expect_each_cue_in_place(millis jump_ms, millis early_ms, millis lost_ms, bool tagged) {
  SCOPED_TRACE(testing::Message() << jump_ms << ' ' << early_ms << ' ' << lost_ms << ' ' << tagged);
  const auto offset_ms = [&](millis played_ms) { return played_ms < 18'000 ? 0 : jump_ms; };
  subtitle_queue queue;
  const auto add = [&queue](millis stamp_ms, const std::string& text, bool may_jump) {
    media::cue_list list;
    list.add({stamp_ms, stamp_ms + 800}, text);
    queue.add({"en", list.cues, std::nullopt, 2000, may_jump});
  };
  int shown = 0;
  for (millis played_ms = 0; played_ms < 60'000; played_ms += 1000) {
    queue.advance(played_ms + offset_ms(played_ms), -offset_ms(played_ms));
    const millis file_ms = played_ms + early_ms;
    for (millis before_ms = lost_ms; file_ms == 18'000 && before_ms > 0; before_ms -= 2000) {
      add(file_ms + jump_ms - before_ms, "lost", tagged);
    }
    if (file_ms % 2000 == 0 && file_ms >= 10'000 && file_ms < 30'000) {
      add(file_ms + 200 + offset_ms(file_ms), std::to_string(file_ms + 200), tagged && file_ms == 18'000);
    }
    for (const hls_file& file : queue.take({0, played_ms + 1000})) {
      for (const model::cue& each : media::read_webvtt(file.bytes).cues) {
        EXPECT_EQ(std::to_string(each.start_ms()), each.text());
        EXPECT_LE(played_ms, each.start_ms() + std::max<millis>(-early_ms, 0)) << "it was held up";
        ++shown;
      }
    }
  }
  EXPECT_EQ(shown, 10);
}

TEST(SubtitleQueue, EachCueKeepsItsPlaceOnWhicheverSideOfAJumpItsFileComes) {
  for (const millis early_ms : {-3000, 1000, 3000}) {
    for (const millis jump_ms : {-18'000, -6000, 0, 18'000, 5'000'000}) {
      expect_each_cue_in_place(jump_ms, early_ms, 0, true);
    }
    expect_each_cue_in_place(18'000, early_ms, 4000, true);
    expect_each_cue_in_place(18'000, early_ms, 4000, false);
  }
}

}  // namespace
}  // namespace touchline::ingest
