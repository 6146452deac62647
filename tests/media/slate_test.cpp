#include "media/slate.h"

#include <absl/strings/str_split.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "media/fmp4.h"
#include "media/unsupported.h"
#include "pixels/real_video.h"

namespace touchline::media {
namespace {

using pixels::decoded;
using testing::encode_hls;

constexpr std::string_view frame_hashes = "-an -fps_mode passthrough -f framemd5";

std::string match_of(std::string_view picture, std::string_view size = "322x182") {
  return fmt::format("-f lavfi -i {}=s={}:r=25:d=6 -f lavfi -i sine=d=6:r=48000 -pix_fmt yuv420p ", picture,
                     size);
}

/// One for each frame, with its times and its hash.
std::vector<std::string> frames_of(const std::string& stream) {
  std::vector<std::string> lines = absl::StrSplit(decoded(stream, frame_hashes), '\n', absl::SkipEmpty());
  std::erase_if(lines, [](const std::string& line) { return line.starts_with('#'); });
  return lines;
}

struct slate : ::testing::TestWithParam<const char*> {};
INSTANTIATE_TEST_SUITE_P(encoders, slate,
                         ::testing::Values("-c:v libx264 -ac 2", "-c:v libx264 -profile:v baseline",
                                           "-c:v libx264 -coder 0 -x264-params cqm=jvt:slices=3:keyint=13",
                                           "-c:v libx264 -tune zerolatency",
                                           "-c:v libx264 -tag:v avc3 -x264-params repeat-headers=1 -ac 6"));

TEST_P(slate, stands_in_for_one_segment_and_leaves_every_time_and_other_frame_as_it_was) {
  const testing::hls_output real = encode_hls(match_of("testsrc2") + GetParam());
  const std::string blank = slate_of(real.init, real.segments[1]);
  const auto expected = frames_of(real.init + real.segments[0] + real.segments[1] + real.segments[2]);
  const auto got = frames_of(real.init + real.segments[0] + blank + real.segments[2]);
  ASSERT_EQ(got.size(), 150);
  const auto hash_of = [](const std::string& frame) { return frame.substr(frame.rfind(',')); };
  for (std::size_t index = 0; index < got.size(); ++index) {
    const std::string times = expected[index].substr(0, expected[index].rfind(','));
    EXPECT_EQ(got[index], index / 50 == 1 ? times + hash_of(got[50]) : expected[index]);
  }

  const std::string luma = decoded(real.init + blank, "-an -frames:v 1 -f rawvideo").substr(0, 322 * 182);
  EXPECT_EQ(luma.substr(0, 322 * 48), std::string(322 * 48, 32));
  EXPECT_EQ(luma.substr(322 * 144), std::string(322 * 38, 32));
  EXPECT_EQ(static_cast<unsigned char>(luma.at((322 * 96) + 168)), 200);
  const std::string sound = decoded(real.init + blank, "-vn -f s16le");
  EXPECT_GT(sound.size(), 180'000);
  EXPECT_EQ(sound.find_first_not_of('\0'), std::string::npos);
}

TEST(slate_of, hevc_is_a_plain_ground_that_leaves_every_other_frame_as_it_was) {
  for (const std::string options :
       {"tu-intra-depth=3:weightb=1",
        "ctu=32:min-cu-size=16:no-wpp=1:qp=30:repeat-headers=1 -pix_fmt yuv420p10",
        "ctu=64:max-tu-size=16:tu-intra-depth=3:scaling-list=default"}) {
    const testing::hls_output real = encode_hls(
        "-f lavfi -i testsrc2=s=202x138:r=5:d=6 -c:v libx265 -preset veryfast -forced-idr 1 -x265-params "
        "log-level=none:pools=2:open-gop=0:" +
        options);
    const std::string blank = slate_of(real.init, real.segments[1]);
    constexpr std::size_t luma_bytes = std::size_t{202} * 138;
    const auto lumas = [&real](const std::string& second) {
      return decoded(real.init + real.segments[0] + second + real.segments[2],
                     "-fps_mode passthrough -sws_dither none -vf format=yuv420p,extractplanes=y -f rawvideo");
    };
    std::string expected = lumas(real.segments[1]);
    expected.replace(10 * luma_bytes, 10 * luma_bytes, 10 * luma_bytes, 32);
    const std::string got = lumas(blank);
    EXPECT_TRUE(got == expected) << options << ": " << static_cast<int>(got.at(10 * luma_bytes));
  }
}

/// An edge reserves its link for the match's segments, and cannot send a slate by the CDN.
TEST(slate_of, known_issue_it_is_larger_than_a_segment_of_thin_video) {
  const testing::hls_output real = encode_hls(match_of("testsrc", "640x360") + "-an -c:v libx264 -crf 28");
  const std::size_t slate_bytes = slate_of(real.init, real.segments[1]).size();
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(slate_bytes, real.segments[1].size()), "");
}

TEST(slate_of, a_base_takes_bands) {
  const testing::hls_output real =
      encode_hls(pixels::moving_picture(25, 2) + " " + pixels::base_arguments(360));
  const pixels::banded_match match;
  const std::string composite =
      pixels::join(match.prepare(real.init, slate_of(real.init, real.segments[0]))->plain());
  const std::string corner = pixels::samples_in(pixels::composite_init(real.init) + composite, "64:64:0:0");
  EXPECT_EQ(corner.size(), 50 * 64 * 64 * 3 / 2);
  EXPECT_EQ(corner.find_first_not_of("\x20\x80"), std::string::npos);
}

TEST(slate_of, what_it_cannot_replace_is_refused_and_never_passed_on) {
  for (const char* codecs :
       {"-c:v libx264 -c:a ac3", "-c:v libx264 -c:a mp3", "-c:v libx264 -ac 4", "-c:v libx264 -flags +ildct",
        "-c:v libx264 -pix_fmt yuv420p10le", "-c:v mpeg4"}) {
    const testing::hls_output real = encode_hls(match_of("testsrc2", "128x96") + "-t 1 " + codecs);
    EXPECT_THROW(slate_of(real.init, real.segments[0]), unsupported) << codecs;
  }
  EXPECT_THROW(slate_of("init", "video"), unsupported);
}

TEST(slate_of, an_empty_parameter_set_is_refused) {
  testing::hls_output real = encode_hls(match_of("testsrc2", "128x96") + "-t 1 -an -c:v libx264");
  // The length of the PPS follows the SPS and a count.
  const std::size_t sps_at = real.init.find("avcC") + 12;
  const std::size_t pps_length_at = sps_at + static_cast<unsigned char>(real.init[sps_at - 1]) + 1;
  real.init.replace(pps_length_at, 2, 2, '\0');
  EXPECT_THAT([&] { slate_of(real.init, real.segments[0]); },
              ::testing::ThrowsMessage<unsupported>(::testing::HasSubstr("avcC box is damaged")));
}

}  // namespace
}  // namespace touchline::media
