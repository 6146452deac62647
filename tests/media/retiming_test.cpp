#include "media/retiming.h"

#include <gmock/gmock.h>

#include "media/box_writer.h"
#include "media/emsg.h"
#include "media/fmp4.h"
#include "media/init_format.h"
#include "media/segment_template.h"
#include "media/silence.h"
#include "support/multiplex.h"

namespace touchline::media {
namespace {

constexpr std::uint32_t picture_id = 1;
constexpr std::uint32_t sound_id = 2;

testing::chunked_output encode(std::string_view options = "") {
  return testing::encode_multiplex(
      fmt::format("-f lavfi -i testsrc=size=64x36:rate=25 -f lavfi -i sine=r=48000 -t 4 -c:v libx264 -preset "
                  "ultrafast -c:a aac {}",
                  options));
}

std::vector<model::retiming> moving(std::uint32_t track_id, std::int64_t shift, int lead_frames = 0) {
  std::vector<model::retiming> streams(1);
  streams[0].set_track_id(track_id);
  streams[0].set_shift(shift);
  streams[0].set_lead(lead_frames * 1024);
  streams[0].set_frame_duration(1024);
  streams[0].set_aac_channels(1);
  return streams;
}

class lead : public ::testing::TestWithParam<int> {};

TEST_P(lead, adds_or_cuts_frames_and_moves_no_other_sample) {
  const int frames = GetParam();
  const std::string segment = encode().segment(1);
  const std::string moved = retime(segment, moving(sound_id, 500'000, frames), 48'000);

  std::vector<std::string_view> expected = samples_of(segment, sound_id);
  expected.erase(expected.begin(), expected.begin() + std::max(-frames, 0));
  expected.insert(expected.begin(), std::max(frames, 0), silent_frame(1));
  EXPECT_TRUE(samples_of(moved, sound_id) == expected);
  EXPECT_TRUE(samples_of(moved, picture_id) == samples_of(segment, picture_id));
  const auto [before, after] = std::pair(read_fragments(segment).tracks, read_fragments(moved).tracks);
  EXPECT_EQ(after.at(0).decode_time, before.at(0).decode_time);
  EXPECT_EQ(after.at(1).decode_time + after.at(1).duration,
            before.at(1).decode_time + before.at(1).duration + 500'000);
}

// A fragment has 19 frames.
INSTANTIATE_TEST_SUITE_P(, lead, ::testing::Values(0, 1, 40, -1, -40));

TEST(retime, widens_a_timestamp_of_32_bits_and_still_finds_the_samples) {
  std::string segment;
  const auto add = [&segment](std::string_view type, std::initializer_list<std::uint32_t> words) {
    append_box(segment, type,
               [&] { std::ranges::for_each(words, [&](auto word) { append_number(segment, word, 4); }); });
  };
  append_box(segment, "moof", [&] {
    append_box(segment, "traf", [&] {
      add("tfhd", {0x18, picture_id, 512, 5});
      add("tfdt", {0, 4'000'000'000});
      add("trun", {1, 1, 84});
    });
  });
  append_box(segment, "mdat", [&] { segment += "frame"; });
  const std::string moved = retime(segment, moving(picture_id, 1'000'000'000), 12'800);
  EXPECT_EQ(read_fragments(moved).tracks.at(0).decode_time, 5'000'000'000U);
  EXPECT_THAT(samples_of(moved, picture_id), ::testing::ElementsAre("frame"));
}

TEST(retime, moves_the_encoders_own_events_with_the_picture) {
  const auto event_at = [](std::uint64_t time_ms) {
    std::string box;
    append_emsg(box, {.presentation_time = time_ms}, {{"name", "value"}});
    return box;
  };
  EXPECT_EQ(retime(event_at(9000), moving(picture_id, -25'600), 12'800), event_at(7000));
}

TEST(init_format, ignores_what_does_not_bear_on_decoding) {
  const std::string usual = encode().init;
  for (const char* options :
       {"-b:a 24k", "-metadata creation_time=2027-01-01T10:00:00Z", "-metadata:s:a language=spa",
        "-use_editlist 0", "-brand mp42", "-metadata:s:v encoder=another"}) {
    const std::string other = encode(options).init;
    EXPECT_FALSE(other == usual) << options;
    EXPECT_TRUE(read_format(other).digest == read_format(usual).digest) << options;
  }
}

TEST(init_format, differs_with_anything_that_does) {
  const std::string usual = read_format(encode().init).digest;
  for (const char* options : {"-s 128x72", "-coder cabac", "-aspect 4:3", "-video_track_timescale 90000",
                              "-ac 2", "-ar 44100", "-c:a ac3", "-an"}) {
    EXPECT_FALSE(read_format(encode(options).init).digest == usual) << options;
  }
}

TEST(init_format, reads_how_far_an_edit_list_moves_each_stream) {
  const std::vector<stream_format> streams =
      read_format(encode("-vf setpts=PTS+0.12/TB -vsync passthrough").init).streams;
  EXPECT_EQ(streams.at(0).edit, 1536);
  EXPECT_EQ(streams.at(1).edit, -1024);
}

}  // namespace
}  // namespace touchline::media
