#include "pixels/mark.h"

#include <gtest/gtest.h>

#include "pixels/real_video.h"
#include "tracing/clip_reader.h"

namespace touchline::pixels {
namespace {

TEST(mark, is_read_from_a_restream_that_was_scaled_and_encoded_again) {
  const testing::hls_output base = testing::encode_hls(moving_picture(10, 12) + " " + base_arguments(360));
  const banded_match match;
  std::string stream = composite_init(base.init);
  tracing::readings sent;
  for (segment_number index = 0; index < base.segments.size(); ++index) {
    model::seal sealed = match.seal();
    sealed.set_number(mark_numbers - 2 + index);
    const auto variant = static_cast<std::uint8_t>(index % (mark_variants + 1));
    stream += join(render::make_pixel_source(match.info, sealed, splicer(base.init, base.segments[index]), {},
                                             match.cache)
                       ->render({.stats = 1, .mark = variant}));
    if (variant != 0) {
      sent[sealed.number() % mark_numbers] = variant;
    }
  }
  const testing::scratch_folder folder;
  const auto read_through = [&](const std::string& filters, const std::string& crop) {
    util::write_file(folder.path() / "clip",
                     decoded(stream, "-vf " + filters + " -c:v libx264 -crf 32 -f mpegts"));
    return tracing::read_clip(folder.path() / "clip", crop);
  };
  EXPECT_EQ(read_through("scale=426:240", ""), sent);
  EXPECT_EQ(read_through("scale=500:280,pad=500:400:0:50", ""), sent);
  EXPECT_EQ(read_through("pad=800:400:100:20", "640:360:100:20"), sent);
  EXPECT_TRUE(read_through("crop=640:300:0:0", "").empty());
}

}  // namespace
}  // namespace touchline::pixels
