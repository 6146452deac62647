#include <gmock/gmock.h>

#include <random>

#include "media/fmp4.h"
#include "media/unsupported.h"
#include "pixels/real_video.h"
#include "pixels/verification.h"

namespace touchline::pixels {
namespace {

using ::testing::AllOf;
using testing::encode_hls;
using ::testing::HasSubstr;
using ::testing::Optional;

/// One segment of many fragments, whose offsets each count from the end of the track before.
testing::hls_output encode_chunks(const std::string& arguments) {
  const testing::scratch_folder folder;
  testing::ffmpeg(
      fmt::format("{} -movflags empty_moov+omit_tfhd_offset+skip_trailer -frag_duration 300000 {}/a.mp4",
                  arguments, folder.path().string()));
  const std::string file = util::read_file(folder.path() / "a.mp4");
  const std::size_t first_fragment = file.find("moof") - 4;
  return {file.substr(0, first_fragment), {file.substr(first_fragment)}};
}

struct stream_shape {
  std::string name;
  std::uint32_t height = 0;
  std::string codecs;
  std::string input;
  std::string more_arguments;
  std::string more_x264;
  testing::hls_output (*encode)(const std::string&) = encode_hls;
};

class splice : public ::testing::TestWithParam<stream_shape> {};

TEST_P(splice, leaves_every_sample_of_the_play_and_the_sound_as_it_was) {
  const stream_shape& shape = GetParam();
  const auto base = shape.encode(fmt::format(
      "{} {} {}", shape.input, base_arguments(shape.height, shape.more_x264), shape.more_arguments));
  const banded_match match;
  std::string alone = base.init;
  std::string with_bands = composite_init(base.init);
  for (std::uint16_t index = 0; const std::string& segment : base.segments) {
    EXPECT_EQ(verify_segment(base.init, segment), std::nullopt);
    EXPECT_EQ(check_slices(segment), std::nullopt);
    const auto source = match.prepare(base.init, segment);
    alone += segment;
    with_bands += join(index++ % 2 == 0 ? source->render({1, 5, 1}) : source->plain());
  }
  const media::init_info served = media::read_init(with_bands).value();
  EXPECT_EQ(served.height, shape.height);
  EXPECT_EQ(served.width, width_for_height(shape.height));
  EXPECT_EQ(served.codecs, shape.codecs);

  const std::string play = fmt::format("iw:{}:0:0", media::read_init(alone)->height);
  const std::string expected = samples_in(alone, play);
  EXPECT_FALSE(expected.empty());
  EXPECT_TRUE(samples_in(with_bands, play) == expected);
  const char* packets = "-c copy -vn -f framecrc";
  if (served.track_ids.size() > 1) {
    EXPECT_EQ(decoded(with_bands, packets), decoded(alone, packets));
  }
}

INSTANTIATE_TEST_SUITE_P(
    shapes, splice,
    ::testing::Values(
        stream_shape{"sd_with_sound", 360, "avc1.4d401e,mp4a.40.2",
                     moving_picture(25, 4) + " -f lavfi -i sine=d=4", "-b:v 600k"},
        stream_shape{"starved_at_60", 360, "avc1.4d401f", moving_picture(60, 3), "-b:v 100k"},
        stream_shape{"hd", 720, "avc1.4d401f", moving_picture(25, 1)},
        stream_shape{"full_hd_at_50", 1080, "avc1.4d402a", moving_picture(50, 0.4)},
        stream_shape{"width_of_no_whole_macroblocks", 480, "avc1.4d401f", moving_picture(30, 1, "320x240")},
        stream_shape{"b_frames_and_weights", 360, "avc1.4d401e", moving_picture(25, 4) + ",fade=in:d=3", "",
                     ":bframes=3:weightp=2:ref=3"},
        stream_shape{"six_seconds_of_chunks_with_three_key_frames", 180, "avc1.4d401e,mp4a.40.2",
                     moving_picture(25, 6) + " -f lavfi -i sine=d=6", "-g 50", "", encode_chunks}),
    [](const auto& each) { return each.param.name; });

TEST(base_encoding, lets_a_segment_stand_in_for_another_renditions_under_that_ones_init) {
  const banded_match match;
  const auto high = encode_hls(moving_picture(5, 6) + " " + base_arguments(360));
  const auto low = encode_hls(moving_picture(5, 6) + " " + base_arguments(180));
  const auto composite = [&match](const testing::hls_output& base, std::size_t number) {
    return join(match.prepare(base.init, base.segments.at(number))->plain());
  };
  const auto frames = [](const std::string& stream) {
    return decoded(stream, "-autoscale 0 -fps_mode passthrough -f rawvideo");
  };
  const std::string high_init = composite_init(high.init);
  EXPECT_TRUE(frames(high_init + composite(high, 0) + composite(low, 1) + composite(high, 2)) ==
              frames(high_init + composite(high, 0)) + frames(composite_init(low.init) + composite(low, 1)) +
                  frames(high_init + composite(high, 2)));
}

TEST(base_encoding, scales_a_picture_of_any_shape_to_fit_and_crops_nothing) {
  // White, 4:3 and with wide pixels. At 360p the play is 272 lines, so it must be 362 wide.
  const auto base = encode_hls("-f lavfi -i color=white:s=240x240:d=0.04,setsar=4/3 " + base_arguments(360));
  const std::string luma = decoded(base.init + base.segments.at(0), "-pix_fmt gray -f rawvideo");
  EXPECT_EQ(std::ranges::count_if(luma, [](unsigned char sample) { return sample > 128; }), 362 * 272);
}

auto refused_because(const char* cause) {
  return Optional(AllOf(HasSubstr(cause), HasSubstr("`touchline ingest`")));
}

TEST(verification, refuses_ordinary_video_and_names_the_mend) {
  const auto high = encode_hls(moving_picture(25, 0.2) + " -c:v libx264");
  EXPECT_THAT(check_init(high.init), refused_because("8x8 transform"));
  EXPECT_THAT(check_slices(high.segments.at(0)), refused_because("black slice"));
  const auto main =
      encode_hls(moving_picture(25, 0.2, "640x352") + " -c:v libx264 -preset veryfast -profile:v main");
  EXPECT_THAT(verify_segment(main.init, main.segments.at(0)), refused_because("black slice"));
  EXPECT_THAT(check_init("stand-in bytes"), refused_because("not fragmented MP4"));
}

TEST(verification, refuses_a_base_whose_headers_are_right_and_whose_play_would_be_damaged) {
  const auto base =
      encode_hls(moving_picture(25, 1, "640x288") +
                 " -c:v libx264 -preset veryfast -profile:v main -x264-params slice-max-mbs=680:bframes=0");
  const std::string& segment = base.segments.at(0);
  const std::string with_bands =
      composite_init(base.init) + join(banded_match().prepare(base.init, segment)->plain());
  ASSERT_FALSE(samples_in(with_bands, "640:288:0:0") == samples_in(base.init + segment, "640:288:0:0"));
  EXPECT_THAT(verify_segment(base.init, segment), refused_because("not exactly black"));
}

TEST(verification, refuses_slices_that_do_not_decode) {
  const auto base = encode_hls(moving_picture(25, 1) + " " + base_arguments(360));
  std::string segment = base.segments.at(0);
  const std::string_view sample = media::samples_of(segment, 1).at(3);
  segment.replace(sample.data() - segment.data() + 20, 200, 200, '\xff');
  EXPECT_THAT(verify_segment(base.init, segment), refused_because("does not decode"));
}

TEST(splicer, reads_damaged_bytes_safely) {
  const auto base = encode_hls(moving_picture(25, 0.2) + " -f lavfi -i sine=d=0.2 " + base_arguments(180));
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the same damage on every run
  int refused = 0;
  for (int round = 0; round < 2000; ++round) {
    std::array parts{base.init, base.segments.at(0)};
    std::string& damaged = parts.at(round % 2);
    for (int count = 0; count < 3; ++count) {
      damaged[random() % std::min<std::size_t>(damaged.size(), 1500)] = static_cast<char>(random());
    }
    try {
      composite_init(parts[0]);
      EXPECT_FALSE(splicer(parts[0], parts[1]).splice({}).empty());
    } catch (const media::unsupported&) {
      ++refused;
    }
  }
  EXPECT_GT(refused, 100);
}

TEST(skip_data, matches_slices_that_the_reference_decoder_accepts) {
  using namespace std::string_literals;
  using media::h264::skip_data;
  using media::h264::slice_type;
  EXPECT_EQ(skip_data(slice_type::p, 240).bytes, "\x00\x00\x2c\xa0"s);
  EXPECT_EQ(skip_data(slice_type::b, 240).bytes, "\x00\x2a\x60"s);
  EXPECT_EQ(skip_data(slice_type::p, 400).bytes, "\x00\x00\x00\xbb\x80"s);
  EXPECT_EQ(skip_data(slice_type::b, 400).bytes, "\x00\x00\xb2\x80"s);
}

}  // namespace
}  // namespace touchline::pixels
