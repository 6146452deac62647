#include <gmock/gmock.h>

#include "build_paths.h"
#include "publishing/folder_video.h"
#include "publishing/pitch_video.h"
#include "publishing/recorded_events.h"
#include "support/ffmpeg.h"

namespace touchline::publishing {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

constexpr std::string_view three_events = R"({"time":500,"type":"goal","team":"home"}
{"time":2500,"type":"corner","by":"Zoë"}
{"time":100,"type":"card","team":"away"})";

TEST(recorded_events, keep_their_spacing_and_their_order) {
  recorded_events file(three_events);
  EXPECT_EQ(file.length_ms(), 2000);
  file.begin(1, 90'000, 0);
  EXPECT_EQ(file.until(91'999).size(), 1U);
  const auto rest = file.until(92'000);
  ASSERT_EQ(rest.size(), 2U);
  EXPECT_EQ(rest[0].canonical, R"({"by":"Zoë","seq":2,"time":92000,"type":"corner"})");
  EXPECT_EQ(rest[1].time_ms, 89'600);
}

TEST(recorded_events, keep_their_places_in_their_own_recording) {
  recorded_events file(three_events);
  file.align_with_recording(std::nullopt);
  file.begin(1, 90'000, 0);
  EXPECT_TRUE(file.until(90'499).empty());
  EXPECT_EQ(file.until(92'500).at(1).time_ms, 92'500);
}

TEST(recorded_events, with_dates_are_placed_by_when_the_recording_began) {
  const auto first_stamp = [](std::optional<millis> start_ms) {
    recorded_events file(R"({"time":1799100006000,"type":"goal","team":"home"})");
    file.align_with_recording(start_ms);
    file.begin(1, 90'000, 0);
    return file.until(100'000).at(0).time_ms;
  };
  EXPECT_EQ(first_stamp(1799100000000), 96'000);
  EXPECT_EQ(first_stamp(std::nullopt), 90'000);
  EXPECT_THAT([&] { first_stamp(0); }, ThrowsMessage<std::runtime_error>(HasSubstr("the events' own clock")));
}

TEST(recorded_events, carry_on_after_what_the_match_holds) {
  recorded_events file(three_events);
  EXPECT_THAT([&] { file.begin(5, 0, 0); }, ThrowsMessage<std::runtime_error>(HasSubstr("name a new match")));
  file.begin(2, 90'000, 500);
  EXPECT_TRUE(file.until(91'499).empty());
  EXPECT_EQ(file.until(91'500).at(0).seq, 2U);
  file.begin(4, 90'000, 4000);
  EXPECT_EQ(file.unplayed(), 0U);
}

TEST(recorded_events, an_ambiguous_file_is_refused_by_line) {
  for (const auto& [text, cause] : std::vector<std::pair<std::string, std::string>>{
           {"\n", "no events"},
           {R"({"time":1,"type":"gaol","team":"home"})",
            R"(line 1: the type "gaol" would change no overlay)"},
           {"\n{\"time\":1799100000,\"type\":\"x\"}", "line 2: \"time\" 1799100000 looks like seconds"},
           {std::string(three_events) + "\n\n{\"time\":1799100000000,\"type\":\"x\"}", "line 5: "}}) {
    EXPECT_THAT([&] { return recorded_events(text); }, ThrowsMessage<std::runtime_error>(HasSubstr(cause)));
  }
}

TEST(folder_video, plays_its_files_and_runs_out) {
  folder_video folder(TOUCHLINE_SOURCE_DIR "/tests/media/sample");
  const auto last = folder.segment(2);
  ASSERT_TRUE(last);
  EXPECT_EQ(last->duration_ms, 2000);
  EXPECT_EQ(media::read_segment(last->bytes, *media::read_init(*last->init))->decode_time, 40960U);
  EXPECT_FALSE(folder.segment(3));
  EXPECT_THAT([] { return folder_video(TOUCHLINE_SOURCE_DIR "/tests/publishing"); },
              ThrowsMessage<std::runtime_error>(HasSubstr("init.mp4")));
}

TEST(folder_video, lengths_add_up_to_the_videos_own) {
  const testing::scratch_folder scratch;
  testing::ffmpeg(
      "-f lavfi -i color=size=32x18:rate=30 -t 20 -g 50 -f hls -hls_time 1 -hls_segment_type fmp4 " +
      (scratch.path() / "v.m3u8").string());
  folder_video folder(scratch.path());
  millis sum_ms = 0;
  for (segment_number number = 0; number < 12; ++number) {
    EXPECT_EQ(folder.start_ms(number), sum_ms);
    sum_ms += folder.segment(number).value().duration_ms;
  }
  EXPECT_EQ(sum_ms, 20'000);
}

TEST(pitch_video, gives_small_unbroken_two_second_segments_of_h264) {
  pitch_video video({});
  std::uint64_t next_time = 0;
  for (segment_number number = 0; number < 3; ++number) {
    const base_segment segment = *video.segment(number);
    const media::init_info init = media::read_init(*segment.init).value();
    const media::segment_timing timing = media::read_segment(segment.bytes, init).value();
    EXPECT_TRUE(init.codecs.starts_with("avc1."));
    EXPECT_EQ(timing.duration_ms, 2000);
    EXPECT_EQ(timing.decode_time, std::exchange(next_time, next_time + timing.duration));
    EXPECT_LT(segment.bytes.size(), 16'000U);
  }
}

}  // namespace
}  // namespace touchline::publishing
