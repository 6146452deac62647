// Bands in HEVC, as ffmpeg and libde265 decode them.
#include <gmock/gmock.h>

#include <cstring>

#include "media/fmp4.h"
#include "media/fragment_builder.h"
#include "pixels/graphics_colour.h"
#include "pixels/real_video.h"
#include "pixels/verification.h"

namespace touchline::pixels {
namespace {

using testing::encode_hls;
using ::testing::HasSubstr;
using ::testing::Optional;

std::string decoded_by_libde265(const std::string& stream) {
  const testing::scratch_folder folder;
  util::write_file(folder.path() / "in.mp4", stream);
  testing::ffmpeg("-i in.mp4 -c copy in.hevc && libde265-dec265 -q -o out in.hevc 2>/dev/null",
                  folder.path());
  return util::read_file(folder.path() / "out");
}

struct hevc_shape {
  std::string name;
  std::uint32_t height = 0;
  model::video_range range = model::sdr_range;
  std::string codecs;
  std::string input;
  std::string more_x265;
};

class hevc_splice : public ::testing::TestWithParam<hevc_shape> {};

TEST_P(hevc_splice, leaves_the_play_as_it_was_and_decodes_alike_in_two_decoders) {
  const hevc_shape& shape = GetParam();
  const auto base = encode_hls(
      shape.input + " " + hevc_base_arguments(shape.height, usual_hevc_format(shape.range), shape.more_x265));
  EXPECT_EQ(cause_to_go_without_bands(base.init), std::nullopt);
  const banded_match match;
  std::string alone = base.init;
  std::string with_bands = composite_init(base.init);
  for (std::uint16_t index = 0; const std::string& segment : base.segments) {
    EXPECT_EQ(verify_segment(base.init, segment), std::nullopt);
    const auto source = match.prepare(base.init, segment);
    const std::string composite = join(index++ % 2 == 0 ? source->render({1, 5, 1}) : source->plain());
    EXPECT_LE(media::h264::split_sample(media::samples_of(composite, 1).at(0)).size(), 30);
    alone += segment;
    with_bands += composite;
  }
  const media::init_info served = media::read_init(with_bands).value();
  EXPECT_EQ(served.height, shape.height);
  EXPECT_EQ(served.width, width_for_height(shape.height));
  EXPECT_THAT(served.codecs, ::testing::StartsWith(shape.codecs));
  const std::string play = fmt::format("iw:{}:0:0", media::read_init(alone)->height);
  const std::string expected = samples_in(alone, play);
  EXPECT_FALSE(expected.empty());
  EXPECT_TRUE(samples_in(with_bands, play) == expected);
  EXPECT_TRUE(decoded_by_libde265(with_bands) == samples_in(with_bands, "iw:ih:0:0"));
}

INSTANTIATE_TEST_SUITE_P(
    shapes, hevc_splice,
    ::testing::Values(hevc_shape{"main", 360, model::sdr_range, "hev1.1.6.L90", moving_picture(10, 2.5),
                                 ":repeat-headers=1"},
                      hevc_shape{"starved_hlg", 540, model::hlg_range, "hev1.2.4.L93",
                                 moving_picture(50, 0.5), ":bitrate=100:vbv-maxrate=100:vbv-bufsize=100"},
                      hevc_shape{"pq_at_a_width_of_no_whole_blocks", 480, model::pq_range, "hev1.2.4.L90",
                                 moving_picture(10, 0.5), ":wpp=0"},
                      hevc_shape{"b_frames_and_weights", 360, model::sdr_range, "hev1.1.6.L90",
                                 moving_picture(25, 1) + ",fade=in:d=3",
                                 ":bframes=3:rc-lookahead=5:weightp=1:weightb=1:ref=3:signhide=1:tskip=1"}),
    [](const auto& each) { return each.param.name; });

TEST(hevc_bands, show_what_was_drawn_with_white_at_203_nits) {
  // ITU-R BT.2408 puts that at 75% of HLG and 58% of PQ.
  for (const auto& [range, white] : {std::pair(model::hlg_range, 721), {model::pq_range, 573}}) {
    const auto base =
        encode_hls(moving_picture(5, 0.4) + " " + hevc_base_arguments(360, usual_hevc_format(range)));
    const splicer spliced(base.init, base.segments.at(0));
    const area all{0, 0, spliced.places().columns, spliced.places().band_rows};
    image drawn(all.columns, all.rows);
    std::ranges::fill(drawn.pixels, 0xffffff);
    const placed_band band = spliced.place(encode_band(drawn, spliced.places(), all), all);
    const std::vector<shared_bytes> pieces = spliced.splice(std::array{&band});
    const std::string stream = composite_init(base.init) + join({pieces.begin(), pieces.end()});
    const auto last_luma_at = [&stream](int line) {
      const std::string frames = samples_in(stream, fmt::format("2:2:320:{}", line));
      std::uint16_t luma = 0;
      std::memcpy(&luma, &frames.at(frames.size() - 12), sizeof luma);
      return luma;
    };
    EXPECT_NEAR(last_luma_at(340), white, 1);
    EXPECT_EQ(last_luma_at(260), 64) << "the strip";
  }
}

// The figures are those of the BT.709 bars in ITU-R BT.2111, which are also mapped by display light.
TEST(graphics_colour, puts_bt709s_primaries_inside_bt2020) {
  const ycbcr red = convert_colour(0xff0000, usual_hevc_format(model::pq_range).colour);
  const double luma = (red.luma - 16) / 219;
  EXPECT_NEAR(64 + (876 * (luma + ((red.red - 128) / 112 * (1 - 0.2627)))), 531, 1.5);
  EXPECT_NEAR(64 + (876 * (luma + ((red.blue - 128) / 112 * (1 - 0.0593)))), 256, 1.5);
}

TEST(hevc_bands, can_be_redrawn_in_a_later_part_and_encrypted) {
  const auto base = encode_hls(moving_picture(10, 0.8) + " " +
                               hevc_base_arguments(360, usual_hevc_format(model::sdr_range)));
  const std::vector<std::string_view> frames = media::samples_of(base.segments.at(0), 1);
  const banded_match match;
  const auto part = [&](std::size_t index, combination shown, earlier_bands mode) {
    const auto own = std::span(frames).subspan(4 * index, 4);
    const std::string bytes = media::build_fragment(
        1, std::array{media::sample_run{
               1, index * 4096, 4096, 0, media::video_codec::hevc, {own.begin(), own.end()}}});
    return join(render::make_pixel_source(match.info, match.seal(), splicer(base.init, bytes, index, mode),
                                          {}, match.cache)
                    ->render(shown));
  };
  const auto last_frames = [&](combination first, combination second, earlier_bands mode) {
    const std::string all =
        samples_in(composite_init(base.init) + part(0, first, earlier_bands::repeat) + part(1, second, mode),
                   "iw:ih:0:0");
    return all.substr(all.size() / 2);
  };
  const std::string changed = last_frames({0, 2, 0}, {2, 3, 1}, earlier_bands::redraw);
  EXPECT_TRUE(changed == last_frames({2, 3, 1}, {2, 3, 1}, earlier_bands::repeat));
  EXPECT_FALSE(changed == last_frames({0, 2, 0}, {0, 2, 0}, earlier_bands::repeat));

  const media::cenc::cipher_key secret{"0123456789abcdef", "an IV, 16 bytes."};
  const std::string encrypted = media::cenc::encrypt_segment(base.init, base.segments[0], secret);
  const std::string made =
      join(render::make_pixel_source(match.info, match.seal(),
                                     {base.init, encrypted, 0, earlier_bands::repeat, encrypted_base{secret}},
                                     {}, match.cache)
               ->plain());
  EXPECT_TRUE(made == media::cenc::encrypt_segment(composite_init(base.init),
                                                   join(match.prepare(base.init, base.segments[0])->plain()),
                                                   secret));
}

TEST(hevc_verification, refuses_a_base_whose_play_would_be_damaged) {
  const auto base =
      encode_hls(moving_picture(25, 0.6, "640x224") +
                 " -c:v libx265 -preset superfast -x265-params log-level=none:pools=2:bframes=0");
  EXPECT_EQ(check_init(base.init), std::nullopt);
  EXPECT_THAT(verify_segment(base.init, base.segments.at(0)), Optional(HasSubstr("not exactly black")));
}

TEST(video_without_bands, is_any_that_cannot_take_them_but_ordinary_h264) {
  const auto cause_of = [](const std::string& options) {
    return cause_to_go_without_bands(encode_hls(moving_picture(5, 0.2) + " " + options).init);
  };
  EXPECT_THAT(cause_of("-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=2"),
              Optional(HasSubstr("no room")));
  EXPECT_THAT(cause_of("-c:v mpeg4"), Optional(HasSubstr("neither H.264 nor HEVC")));
  EXPECT_NE(cause_of("-c:v libx264 -pix_fmt yuv420p10"), std::nullopt);
  EXPECT_NE(cause_of("-c:v libx264 -color_trc arib-std-b67"), std::nullopt);
  EXPECT_EQ(cause_of("-c:v libx264"), std::nullopt);
}

}  // namespace
}  // namespace touchline::pixels
