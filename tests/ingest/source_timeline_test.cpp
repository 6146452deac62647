#include "ingest/source_timeline.h"

#include <gtest/gtest.h>

#include <vector>

#include "ingest/sound_buffer.h"

namespace touchline::ingest {
namespace {

constexpr std::int64_t second_us = 1'000'000;
constexpr std::int64_t frame_us = 40'000;

class Timeline : public ::testing::Test {
 protected:
  /// These give the packet's place.
  std::int64_t picture(std::int64_t time_us) { return time_us + timeline.place_picture({time_us, frame_us}); }
  std::int64_t sound(std::int64_t time_us, std::size_t track = 1) {
    return time_us + timeline.place_sound(track, {time_us, frame_us});
  }

  void play(std::int64_t from_us, std::int64_t to_us) {
    for (std::int64_t time_us = from_us; time_us < to_us; time_us += frame_us) {
      picture(time_us);
      sound(time_us);
    }
  }

  source_timeline timeline;
};

TEST_F(Timeline, SplicesWhereTimestampsJumpAndSoundFollows) {
  std::int64_t expected_us = 100 * second_us;
  for (const std::int64_t start_s : {100, 0, 0, 95'000, 3}) {
    EXPECT_EQ(picture(start_s * second_us), expected_us);
    EXPECT_EQ(sound(start_s * second_us), expected_us);
    play((start_s * second_us) + frame_us, (start_s + 4) * second_us);
    expected_us += 4 * second_us;
  }
}

TEST_F(Timeline, KeepsAShortHoleUnlessNoTimeHasPassed) {
  play(0, second_us);
  EXPECT_EQ(picture(6 * second_us), 6 * second_us);
  EXPECT_EQ(timeline.place_picture({12 * second_us, frame_us}, second_us), frame_us - (6 * second_us));
}

TEST_F(Timeline, SoundFromBeforeASpliceMayComeAfterIt) {
  play(0, 4 * second_us);
  picture(0);
  EXPECT_EQ(sound((4 * second_us) - frame_us, 2), (4 * second_us) - frame_us);
  EXPECT_EQ(sound(0, 2), 4 * second_us);
}

TEST_F(Timeline, SoundReturnsInSyncAfterADropout) {
  play(0, second_us);
  for (std::int64_t time_us = second_us; time_us < 14 * second_us; time_us += frame_us) {
    picture(time_us);
  }
  EXPECT_EQ(sound(13'700'000), 13'700'000);
}

TEST_F(Timeline, SoundThatStraysAloneMovesNothingElse) {
  play(0, second_us);
  EXPECT_EQ(sound(500 * second_us, 2), second_us + frame_us);
  EXPECT_EQ(picture(second_us), second_us);
  EXPECT_EQ(sound(second_us), second_us);
  EXPECT_EQ(sound((500 * second_us) + frame_us, 2), second_us + (2 * frame_us));
}

TEST_F(Timeline, GoesOnWithSoundAloneForHalfAMinute) {
  play(0, second_us);
  for (std::int64_t time_us = second_us; time_us < 20 * second_us; time_us += frame_us) {
    EXPECT_EQ(sound(time_us), time_us);
  }
  picture(second_us);  // which the demuxer was holding
  EXPECT_EQ(picture(20 * second_us), 20 * second_us);
  for (std::int64_t time_us = 20 * second_us; time_us < 90 * second_us; time_us += frame_us) {
    sound(time_us);
  }
  EXPECT_EQ(picture(90 * second_us), (50 * second_us) + frame_us);
  EXPECT_EQ(sound(90 * second_us), (50 * second_us) + frame_us);
}

TEST(SoundBuffer, JoinsNearSamplesAndIsSilentInHoles) {
  sound_buffer buffer;
  const std::vector<sound_buffer::sample> loud(1000, {1, 1});
  buffer.write(5000, loud);
  buffer.write(6010, loud);
  buffer.write(20'000, loud);
  EXPECT_EQ(buffer.at(6005)[0], 1);
  EXPECT_EQ(buffer.at(7005)[0], 0);
  EXPECT_EQ(buffer.at(20'000)[0], 1);
  buffer.write(7000, loud);
  EXPECT_EQ(buffer.end(), 8000);
  EXPECT_EQ(buffer.at(20'000)[0], 1) << "a stray timestamp costs only its own samples";
  for (std::int64_t position = 8000; position < 60 * sample_rate; position += 1000) {
    buffer.write(position, loud);
  }
  EXPECT_EQ(buffer.at(8000)[0], 0) << "it is bounded";
}

}  // namespace
}  // namespace touchline::ingest
