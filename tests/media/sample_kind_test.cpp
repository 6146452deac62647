#include "media/sample_kind.h"

#include <gtest/gtest.h>

#include "media/boxes.h"
#include "support/ffmpeg.h"

namespace touchline::media {
namespace {

sample_kind kind_of_encoded(const std::string& source_and_codec) {
  const testing::hls_output made =
      testing::encode_hls("-f lavfi -i " + source_and_codec + " -t 1 -strict -2");
  return kind_of_samples(find_box(made.segments.at(0), {"mdat"}));
}

TEST(SampleKind, PicturesAreNeverTakenForSound) {
  const std::string source = "testsrc=size=64x64:rate=5 -pix_fmt yuv420p -c:v ";
  EXPECT_EQ(kind_of_encoded(source + "libx264"), sample_kind::pictures);
  EXPECT_EQ(kind_of_encoded(source + "libx265 -x265-params log-level=none"), sample_kind::pictures);
  EXPECT_EQ(kind_of_encoded(source + "libaom-av1 -cpu-used 8"), sample_kind::unknown);
  EXPECT_EQ(kind_of_encoded(source + "libvpx-vp9"), sample_kind::unknown);
}

TEST(SampleKind, SoundAndSilenceHaveNoPictures) {
  for (const char* codec : {"aac", "ac3", "eac3", "libopus", "flac"}) {
    for (const char* source : {"sine=r=48000", "anullsrc=r=48000", "anullsrc=r=48000:cl=mono"}) {
      EXPECT_EQ(kind_of_encoded(fmt::format("{} -c:a {}", source, codec)), sample_kind::no_pictures)
          << codec << ' ' << source;
    }
  }
}

}  // namespace
}  // namespace touchline::media
