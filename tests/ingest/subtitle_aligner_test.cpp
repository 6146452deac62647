#include "ingest/subtitle_aligner.h"

#include <gtest/gtest.h>

namespace touchline::ingest {
namespace {

/// Each file of 2 s has one cue, and the timestamps jump at 18 s.
TEST(SubtitleAligner, EachCueKeepsItsPlaceOnWhicheverSideOfADiscontinuityItsFileComes) {
  for (const millis jump_ms : {-18'000, 5'000'000}) {
    for (const millis early_ms : {-3000, 1000, 3000}) {
      const auto side = [](millis played_ms) { return played_ms < 18'000 ? 0 : 1; };
      subtitle_aligner aligner;
      millis expected_ms = 10'200;
      for (millis played_ms = 0; played_ms < 40'000; played_ms += 1000) {
        if (const millis file_ms = played_ms + early_ms;
            file_ms % 2000 == 0 && file_ms >= 10'000 && file_ms < 30'000) {
          media::cue_list list;
          list.add({file_ms + 200 + (side(file_ms) * jump_ms)}, "line");
          aligner.add(side(file_ms), list.cues);
        }
        const millis shift_ms = side(played_ms) * jump_ms;
        for (const model::cue& each : aligner.take({side(played_ms), played_ms + shift_ms, 1000})) {
          EXPECT_EQ(each.start_ms() - shift_ms, expected_ms);
          expected_ms += 2000;
        }
      }
      EXPECT_EQ(expected_ms, 30'200);
    }
  }
}

}  // namespace
}  // namespace touchline::ingest
