#include "media/fmp4.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "build_paths.h"
#include "util/files.h"

namespace touchline::media {
namespace {

std::string sample(const std::string& name) {
  return util::read_file(TOUCHLINE_SOURCE_DIR "/tests/media/sample/" + name);
}

TEST(fmp4, an_init_segment_names_its_video_track_and_every_codec) {
  const auto init = read_init(sample("init.mp4"));
  ASSERT_TRUE(init);
  EXPECT_EQ(init->track_id, 1U);
  EXPECT_EQ(init->timescale, 10240U);
  EXPECT_EQ(init->width, 64);
  EXPECT_EQ(init->height, 36);
  EXPECT_EQ(init->codecs, "avc1.64000a,mp4a.40.2");
}

TEST(fmp4, timing_is_what_ffprobe_reports) {
  const auto timing = read_segment(sample("1.m4s"), *read_init(sample("init.mp4")));
  ASSERT_TRUE(timing);
  EXPECT_EQ(timing->decode_time, 20480U);
  EXPECT_EQ(timing->presentation_time, 22528U);
  EXPECT_EQ(timing->duration, 20480U);
  EXPECT_EQ(timing->duration_ms, 2000);
}

TEST(fmp4, fragments_of_one_long_segment_add_up) {
  const auto timing = read_segment(sample("1.m4s") + sample("2.m4s"), *read_init(sample("init.mp4")));
  ASSERT_TRUE(timing);
  EXPECT_EQ(timing->presentation_time, 22528U);
  EXPECT_EQ(timing->duration_ms, 4000);
}

TEST(fmp4, other_bytes_are_not_mistaken_for_it) {
  const init_info init = *read_init(sample("init.mp4"));
  for (const std::string& bytes : {std::string(), std::string("segment 17"), std::string(4096, '\0'),
                                   std::string(4096, '\xff'), sample("1.m4s").substr(0, 200)}) {
    EXPECT_FALSE(read_init(bytes));
    EXPECT_FALSE(read_segment(bytes, init));
  }
  EXPECT_FALSE(read_segment(sample("init.mp4"), init));
  EXPECT_FALSE(read_segment(sample("1.m4s"), {.track_id = 9, .timescale = 1000}));
}

RC_GTEST_PROP(fmp4, damage_never_gives_an_impossible_answer,
              (const std::vector<std::pair<std::uint16_t, char>>& edits)) {
  std::string init_bytes = sample("init.mp4");
  std::string segment = sample("1.m4s");
  for (const auto& [at, byte] : edits) {
    init_bytes[at % init_bytes.size()] = segment[at % segment.size()] = byte;
  }
  if (const auto init = read_init(init_bytes)) {
    RC_ASSERT(init->timescale > 0U);
    if (const auto timing = read_segment(segment, *init)) {
      RC_ASSERT(timing->duration > 0 && timing->duration_ms <= 3'600'000);
    }
  }
}

}  // namespace
}  // namespace touchline::media
