#include "media/silence.h"

#include <gtest/gtest.h>

#include "media/codecs.h"
#include "support/ffmpeg.h"

namespace touchline::media {
namespace {

TEST(silence, decodes_with_the_init_of_ffmpegs_own_sound) {
  for (const std::uint32_t channels : {1U, 2U}) {
    const std::string init =
        testing::encode_hls(fmt::format("-f lavfi -i sine=r=48000 -t 1 -ac {} -c:a aac", channels)).init;
    ASSERT_EQ(aac_channels(init, 48000), channels);
    const silence made = make_silence({1, 48000, channels, 0, 2048}).value();
    const testing::scratch_folder folder;
    util::write_file(folder.path() / "in.mp4", init + made.bytes);
    testing::ffmpeg(fmt::format("-xerror -i {0}/in.mp4 -ac 1 -f s16le {0}/out.raw", folder.path().string()));
    const std::string samples = util::read_file(folder.path() / "out.raw");
    EXPECT_NEAR(static_cast<double>(samples.size()) / 2, 96 * 1024, 1024);
    EXPECT_EQ(samples.find_first_not_of('\0'), std::string::npos);
  }
}

}  // namespace
}  // namespace touchline::media
