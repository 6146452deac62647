// Real ffmpeg, publishing straight to an origin.
#include <absl/strings/str_split.h>
#include <gmock/gmock.h>

#include "support/ffmpeg.h"
#include "support/running_cluster.h"
#include "util/files.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

std::size_t occurrences(std::string_view text, std::string_view word) {
  std::size_t count = 0;
  for (auto at = text.find(word); at != std::string_view::npos; at = text.find(word, at + 1)) {
    ++count;
  }
  return count;
}

class EncoderIngest : public ::testing::Test {
 protected:
  void SetUp() override { cluster.create_match("final"); }

  static std::string encoding(int seconds, std::string_view size,
                              std::string_view key_frames = "expr:gte(t,n_forced*2)") {
    return fmt::format(
        "-f lavfi -i testsrc=size={}:rate=25 -f lavfi -i sine -t {} -c:v libx264 -preset veryfast -pix_fmt "
        "yuv420p "
        "-sc_threshold 0 -force_key_frames '{}' -c:a aac -f hls -hls_time 2 -hls_list_size 0 ",
        size, seconds, key_frames);
  }
  [[nodiscard]] std::string folder_url() const { return cluster.url("origin1") + "/v1/matches/final/hls/"; }
  void publish(const std::string& options, std::string_view token) const {
    ffmpeg(fmt::format("{} -method PUT -headers 'Authorization: Bearer {}\r\n' {}live.m3u8", options, token,
                       folder_url()));
  }
  void publish(const std::string& options) const {
    publish(options + "-hls_segment_type fmp4", cluster.file().publisher_token);
  }
  void expect_metric(const std::string& line) const {
    std::string metrics;
    EXPECT_TRUE(eventually(
        [&] { return occurrences(metrics = cluster.operate("origin1", "/metrics").body, line) > 0; }, 10'000))
        << line << " is not in\n"
        << metrics;
  }
  /// Each is counted where it is sealed, and an origin that is slow to seal leaves that to another.
  void expect_discontinuities(std::string_view cause, int expected) const {
    const std::string series = fmt::format(R"(touchline_discontinuities_total{{cause="{}"}} )", cause);
    int total = 0;
    const auto reached = [&] {
      total = 0;
      for (const char* origin : {"origin0", "origin1", "origin2"}) {
        const std::pair<std::string, std::string> around =
            absl::StrSplit(cluster.operate(origin, "/metrics").body, series);
        total += around.second.empty() ? 0 : std::stoi(around.second);
      }
      return total >= expected;
    };
    eventually(reached, 10'000);
    EXPECT_EQ(total, expected) << cause;
  }
  [[nodiscard]] std::string playlist_up_to(segment_number last) const {
    const std::string session = cluster.join("s0-m0", "final")["urls"][0];
    std::string playlist;
    EXPECT_TRUE(eventually(
        [&] {
          return occurrences(playlist = http("GET", session + "/live.m3u8").body,
                             fmt::format("\n{}.m4s", last)) > 0;
        },
        10'000))
        << playlist;
    EXPECT_EQ(occurrences(playlist, fmt::format("\n{}.m4s", last + 1)), 0U) << playlist;
    EXPECT_EQ(occurrences(playlist, "ENDLIST"), 0U);
    return playlist;
  }

  running_cluster cluster{1, 3};
};

TEST_F(EncoderIngest, RestartsGiveUnbrokenNumbersAndADiscontinuityOnlyForANewFormat) {
  publish(encoding(4, "160x90"));
  EXPECT_EQ(occurrences(playlist_up_to(1), "#EXT-X-DISCONTINUITY\n"), 0U);
  publish(encoding(4, "160x90"));  // the very same bytes
  EXPECT_EQ(occurrences(playlist_up_to(3), "#EXT-X-DISCONTINUITY\n"), 0U);
  publish(encoding(4, "320x180") + "-start_number 500 ");
  const std::string playlist = playlist_up_to(5);
  EXPECT_EQ(occurrences(playlist, "#EXT-X-DISCONTINUITY\n"), 1U);
  EXPECT_EQ(occurrences(playlist, "#EXT-X-MAP"), 2U) << playlist;
  expect_discontinuities("encoder_restarted", 2);
}

TEST_F(EncoderIngest, ALongSegmentIsCountedButViewersPlayOn) {
  publish(encoding(10, "160x90", "0,2,8"));
  const std::string playlist = playlist_up_to(2);
  EXPECT_THAT(playlist, HasSubstr("#EXTINF:6"));
  EXPECT_EQ(occurrences(playlist, "#EXT-X-DISCONTINUITY\n"), 0U);
  expect_discontinuities("long_segment", 1);
}

TEST_F(EncoderIngest, ASkippedNumberIsClosedUpAndARepeatIsIgnored) {
  const auto made = cluster.dir() / "made";
  std::filesystem::create_directory(made);
  ffmpeg(encoding(8, "160x90") + "-hls_segment_type fmp4 " + (made / "live.m3u8").string());
  const auto put = [&](const std::string& file) {
    return http("PUT", folder_url() + file, cluster.file().publisher_token, util::read_file(made / file))
        .status;
  };
  EXPECT_EQ(put("live0.m4s"), 201);
  EXPECT_EQ(put("init.mp4"), 201);
  EXPECT_EQ(put("live0.m4s"), 200);
  EXPECT_EQ(put("live2.m4s"), 201);
  EXPECT_EQ(put("live3.m4s"), 201);
  EXPECT_EQ(occurrences(playlist_up_to(2), "#EXT-X-DISCONTINUITY\n"), 0U);
  expect_discontinuities("numbers_skipped", 1);
}

TEST_F(EncoderIngest, RefusalsShowInTheLogAndTheMetrics) {
  publish(encoding(2, "160x90") + "-hls_segment_type fmp4", "wrong");
  expect_metric(R"(touchline_publish_requests_total{route="encoder",status="401"})");
  publish(encoding(2, "160x90"), cluster.file().publisher_token);
  expect_metric(R"(touchline_publish_requests_total{route="encoder",status="422"} 1)");
  const std::string log = util::read_file(cluster.log_file("origin1"));
  EXPECT_THAT(log, HasSubstr("-hls_segment_type fmp4"));
  EXPECT_EQ(occurrences(log, cluster.file().publisher_token), 0U);
}

}  // namespace
}  // namespace touchline::testing
