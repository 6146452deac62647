#include "origin/metadata/stretch_times.h"

#include <gmock/gmock.h>

namespace touchline::origin {
namespace {

using ::testing::ElementsAre;

/// Real video, sent faster than it plays.
void seal(video_head& head, int segments, std::uint32_t duration_ms) {
  for (; segments > 0; --segments) {
    const previous_segment before = std::exchange(*head.mutable_previous(), {});
    head.set_next(head.next() + 1);
    head.mutable_previous()->set_time_ms(1'800'000'000'000 + head.next());
    head.mutable_previous()->set_duration_ms(duration_ms);
    head.mutable_previous()->set_decode_start(0);
    time_stretches(head, before);
    estimate_stretch_times(head);  // as every reader does
  }
}

TEST(StretchTimes, AddUpSegmentsOfAnyLengths) {
  video_head head;
  seal(head, 150, 6000);
  EXPECT_THAT(head.info().stretch_starts_ms(), ElementsAre(0));
  seal(head, 100, 1000);
  seal(head, 51, 3200);
  EXPECT_THAT(head.info().stretch_starts_ms(), ElementsAre(0, 900'000, 1'160'000));
}

TEST(StretchTimes, OfAnEarlierFormatComeFromItsUsualSegmentAndGoOnFromThere) {
  video_head head;
  head.set_next(200);
  head.mutable_previous()->set_duration_ms(400);
  video_head stand_in = head;
  estimate_stretch_times(stand_in);
  EXPECT_THAT(stand_in.info().stretch_starts_ms(), ElementsAre(0, 300'000));

  head.mutable_previous()->set_decode_start(0);
  head.mutable_previous()->set_target_duration_s(10);
  estimate_stretch_times(head);
  seal(head, 101, 2000);
  EXPECT_THAT(head.info().stretch_starts_ms(), ElementsAre(0, 900'000, 199 * 6000 + 400 + 100 * 2000));
}

}  // namespace
}  // namespace touchline::origin
