// Real ads in real encoders' segments, as ffmpeg decodes them.
#include "ads/stitching.h"

#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <cmath>
#include <cstring>

#include "ads/preparation.h"
#include "media/ac3.h"
#include "media/fmp4.h"
#include "media/fragment_builder.h"
#include "media/segment_template.h"
#include "media/unsupported.h"
#include "support/ffmpeg.h"

namespace touchline::ads {
namespace {

using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

std::string made_by_ffmpeg(const std::string& arguments, std::string_view input = "") {
  const testing::scratch_folder folder;
  util::write_file(folder.path() / "in", input);
  testing::ffmpeg(fmt::format(
      "{} {} {}", input.empty() ? "" : "-xerror -err_detect explode -i " + (folder.path() / "in").string(),
      arguments, (folder.path() / "out").string()));
  return util::read_file(folder.path() / "out");
}

/// Ten bars show each frame's number in binary, from that one on, and it has a quiet tone of 1 kHz. Its size
/// and rates are not the match's.
std::string ad_file(int first_number, double seconds) {
  return made_by_ffmpeg(
      fmt::format("-f lavfi -i 'color=s=10x2:r=60,geq=16+200*not(not(bitand(N+{}\\,2^X))):128:128,"
                  "scale=480:270:flags=neighbor,setsar=1,noise=c0s=8:c0f=t' -f lavfi -i "
                  "sine=1000:r=44100,volume=0.2 -t {} "
                  "-preset ultrafast -f mov",
                  first_number, seconds));
}

/// Its picture is bright, and so reads as number 1023, and its tone 500 Hz.
testing::hls_output match_with(std::string_view rate, double segment_s, std::string_view options) {
  return testing::encode_hls_every(
      segment_s, fmt::format("-f lavfi -i 'color=s=320x180:r={},geq=230:128:128,noise=c0s=8:c0f=t' -f lavfi "
                             "-i sine=500:r=48000 -t 12.5 -c:v libx264 {}",
                             rate, options));
}

match_specimen specimen_of(const testing::hls_output& match) {
  return {.tracks = {{match.init, "init", match.segments[1], 600'000}},
          .recent_sound = match.init + match.segments[0] + match.segments[1]};
}

prepared_creative prepared(const std::string& file, const testing::hls_output& match) {
  return prepare(file, specimen_of(match), [] { return true; });
}

std::shared_ptr<const creative_media> through_pages(const creative_media& made) {
  auto read = std::make_shared<creative_media>(creative_media{made.slots});
  for (const clip& each : made.clips) {
    for (const std::string& page : pages_of(each)) {
      EXPECT_TRUE(read->add_page(page));
    }
  }
  return read;
}

struct encoder_settings {
  const char* rate;
  double segment_s;
  const char* options;
};

class Stitching : public ::testing::TestWithParam<encoder_settings> {};

TEST_P(Stitching, TwoAdsPlayFrameForFrameAtTheMatchsLoudness) {
  const auto& [rate, segment_s, options] = GetParam();
  const testing::hls_output match = match_with(rate, segment_s, options);
  const prepared_creative first = prepared(ad_file(40, 3), match);
  const std::array ads{through_pages(first.media), through_pages(prepared(ad_file(400, 4), match).media)};
  ASSERT_EQ(first.slots_per_segment, 2);
  const media::init_info init = media::read_init(match.init).value();
  const auto stitched = [&](int number, std::uint32_t slot,
                            std::span<const std::shared_ptr<const creative_media>> shown) {
    const std::string& base = match.segments.at(number);
    const auto start = static_cast<double>(media::read_segment(base, init).value().presentation_time);
    return stitch(base, {match.init, "init", start / init.timescale, true, first.slot_s, slot, shown});
  };
  const std::string watched = match.init + match.segments[0] + stitched(1, 0, std::span(ads).first(1)) +
                              stitched(2, 2, ads) + stitched(3, 1, std::span(ads).last(1)) +
                              stitched(4, 3, std::span(ads).last(1)) + match.segments[5];

  const std::string levels =
      made_by_ffmpeg("-vsync passthrough -vf scale=10:1:flags=area,format=gray -f rawvideo", watched);
  const int per_slot = static_cast<int>(first.media.clips.front().frames_per_slot());
  ASSERT_EQ(levels.size(), 10 * 12 * per_slot);
  for (int frame = 0; frame < 12 * per_slot; ++frame) {
    const int slot = frame / per_slot;
    const double at = static_cast<double>(frame) / per_slot;
    const double in_ad =
        slot < 5 ? 40 + (60 * first.slot_s * (at - 2)) : 400 + (60 * first.slot_s * (at - 5));
    const double in_break = slot < 9 ? in_ad : 0;
    int number = 0;
    for (std::size_t bit = 0; bit < 10; ++bit) {
      number |= (static_cast<unsigned char>(levels[(10UL * frame) + bit]) >> 7) << bit;
    }
    ASSERT_NEAR(number, slot < 2 || slot >= 10 ? 1023 : in_break, 1.1) << frame;
  }

  // A pure tone follows from its last two samples, so a frame that is skipped or repeated shows as a jump.
  const std::string raw = made_by_ffmpeg("-ac 1 -f f32le", watched);
  std::vector<float> sound(raw.size() / sizeof(float));
  std::memcpy(sound.data(), raw.data(), sound.size() * sizeof(float));
  for (const auto& [from_s, to_s] : {std::pair(2.15, 4.85), std::pair(5.15, 8.85)}) {
    float peak = 0;
    for (auto at = static_cast<std::size_t>(from_s * 48'000); at < static_cast<std::size_t>(to_s * 48'000);
         ++at) {
      peak = std::max(peak, sound.at(at));
      ASSERT_NEAR(sound[at], (2 * std::cos(2 * M_PI / 48) * sound[at - 1]) - sound[at - 2], 0.01) << at;
      if (at % 480 == 479) {
        ASSERT_NEAR(std::exchange(peak, 0), 0.12, 0.025) << at;
      }
    }
  }
  EXPECT_NEAR(sound.at(9'500 * 48), 0, 1e-4);
}

INSTANTIATE_TEST_SUITE_P(
    Encoders, Stitching,
    ::testing::Values(
        encoder_settings{"25", 2, "-preset medium"},
        encoder_settings{"30000/1001", 2.002, "-profile:v baseline -preset veryfast -ac 2"},
        encoder_settings{"50", 2, "-profile:v main -tune zerolatency -b:v 500k -x264-params sps-id=3"},
        encoder_settings{"25", 2,
                         "-c:v libx265 -preset fast -forced-idr 1 -x265-params "
                         "log-level=none:pools=2:open-gop=0:weightb=1 -c:a eac3 -ac 2"},
        encoder_settings{"25", 2,
                         "-c:v libx265 -preset ultrafast -pix_fmt yuv420p10 -forced-idr 1 -x265-params "
                         "log-level=none:pools=2:open-gop=0:qp=30:no-wpp=1:deblock=-2,1 -c:a ac3"}));

TEST(StitchedParts, OneThatStandsAloneDecodesAfterTheMatchAsItWouldAfterTheAd) {
  const testing::hls_output match = match_with("25", 2, "-preset ultrafast");
  const std::array ads{through_pages(prepared(ad_file(40, 2), match).media)};
  const std::vector<std::string_view> frames = media::samples_of(match.segments[0], 1);
  const std::uint64_t ticks = media::read_init(match.init).value().timescale * 2 / 5;
  const auto of_match = [&](std::uint64_t index) {
    const auto own = std::span(frames).subspan(10 * index, 10);
    return media::build_fragment(
        1, std::array{media::sample_run{
               1, index * ticks, ticks, 0, media::video_codec::h264, {own.begin(), own.end()}}});
  };
  const auto of_ad = [&](std::uint64_t index, bool stands_alone = false) {
    return stitch(of_match(index), {match.init, "init", 0, index == 0, 1, 0, ads, stands_alone});
  };
  const auto shown_after_the_first = [&](const std::string& first_two) {
    return made_by_ffmpeg("-an -vf setpts=PTS-STARTPTS,fps=25,trim=start_frame=10 -f framemd5",
                          match.init + first_two + of_ad(2) + of_ad(3));
  };
  const std::string unbroken = shown_after_the_first(of_ad(0) + of_ad(1));
  EXPECT_EQ(shown_after_the_first(of_match(0) + of_ad(1, true)), unbroken);
  EXPECT_EQ(shown_after_the_first(of_ad(0) + of_ad(1, true)), unbroken);
}

TEST(StitchedSegments, KnownIssueOneOfAnotherLengthCutsOrRepeatsTheAd) {
  const testing::hls_output match = match_with("25", 2, "-preset ultrafast");
  const std::array ads{through_pages(prepared(ad_file(40, 4), match).media)};
  const std::string_view frame = media::samples_of(match.segments[0], 1).front();
  const auto frames_of_ad = [&](std::uint32_t first_slot, std::size_t count) {
    const std::string base =
        media::build_fragment(1, std::array{media::sample_run{1, 0, count * 512, 0, media::video_codec::h264,
                                                              std::vector(count, frame)}});
    const std::string stitched = stitch(base, {match.init, "init", 0, true, 1, first_slot, ads});
    const std::vector<std::string_view> shown = media::samples_of(stitched, 1);
    return std::vector<std::string>(shown.begin(), shown.end());
  };
  const std::vector<std::string> whole = frames_of_ad(0, 100);
  const std::string second_begins_with = frames_of_ad(2, 50).front();
  ASSERT_TRUE(second_begins_with == whole[50]);
  for (const std::size_t in_first : {30, 70}) {
    EXPECT_NONFATAL_FAILURE(EXPECT_TRUE(second_begins_with == whole[frames_of_ad(0, in_first).size()]), "");
  }
}

TEST(Creatives, AreRefusedWithTheCause) {
  const testing::hls_output match = match_with("25", 2, "-preset ultrafast");
  const auto is_refused = [](const char* cause) {
    return ThrowsMessage<media::unsupported>(HasSubstr(cause));
  };
  const std::string whole =
      made_by_ffmpeg("-f lavfi -i testsrc2=s=320x180:d=8 -preset ultrafast -movflags faststart -f mp4");
  EXPECT_THAT([&] { prepared("a letter", match); }, is_refused("not a whole video file"));
  EXPECT_THAT([&] { prepared("#EXTM3U\n#EXT-X-TARGETDURATION:9\n#EXTINF:9,\nlog\n#EXT-X-ENDLIST\n", match); },
              is_refused("not a whole video file"));
  EXPECT_THAT([&] { prepared(whole.substr(0, whole.size() / 2), match); },
              is_refused("not a whole video file"));
  EXPECT_THAT([&] { prepared(made_by_ffmpeg("-f lavfi -i sine=d=5 -f mp4"), match); },
              is_refused("no picture"));
  EXPECT_THAT([&] { prepared(ad_file(40, 0.5), match); }, is_refused("shorter"));
  EXPECT_THAT([&] { prepared(made_by_ffmpeg("-f lavfi -i color=s=32x32:r=1:d=130 -f mp4"), match); },
              is_refused("longer"));
  EXPECT_THAT([&] { prepared(whole, match_with("25", 2, "-preset ultrafast -c:a mp3")); }, is_refused("AAC"));
  EXPECT_THAT([&] { prepared(whole, match_with("25", 2, "-preset superfast -x264-params cqm=jvt")); },
              is_refused("matrices"));
}

TEST(Creatives, SilentOnesAndThoseWithAStreamForEachChannelPlay) {
  const testing::hls_output match = match_with("25", 2, "-preset ultrafast -ac 2");
  const auto right_channel_sounds = [&match](const std::string& arguments) {
    const std::array ads{
        through_pages(prepared(made_by_ffmpeg("-f lavfi -i color=s=64x36:d=2 " + arguments), match).media)};
    EXPECT_EQ(ads.front()->slots, 2);
    const std::string heard =
        made_by_ffmpeg("-af 'pan=mono|c0=c1' -f s8",
                       match.init + stitch(match.segments[0], {match.init, "init", 0, true, 1, 0, ads}));
    return std::ranges::any_of(heard, [](char sample) { return static_cast<signed char>(sample) > 4; });
  };
  EXPECT_FALSE(right_channel_sounds("-f mp4"));
  EXPECT_TRUE(right_channel_sounds(
      "-filter_complex 'aevalsrc=0|0|0.3*sin(3142*t)|0|0|0:c=5.1:d=2,channelsplit=channel_layout=5.1' "
      "-c:a pcm_s16le -f mov"));
  EXPECT_TRUE(right_channel_sounds(
      "-f lavfi -i aevalsrc=0:d=6 -f lavfi -i sine=d=6 -map 0 -map 1 -map 2 -c:a pcm_s16le -f matroska"));
}

/// The match's first segment, with that ad in it.
std::string with_ad(const testing::hls_output& match, const std::string& arguments) {
  const std::array ads{through_pages(prepared(made_by_ffmpeg(arguments), match).media)};
  EXPECT_EQ(ads.front()->slots, 2);
  return match.init + stitch(match.segments[0], {match.init, "init", 0, true, 1, 0, ads});
}

TEST(Creatives, HaveTheMatchsColoursHoweverEitherIsTagged) {
  const auto green = [](const char* size, const char* conversion) {
    return fmt::format("-f lavfi -i color=0x20c020:s={}:r=2,format=rgb24 -vf scale={} ", size, conversion);
  };
  const auto colour_of = [](const std::string& video) {
    return made_by_ffmpeg("-vf crop=2:2 -frames:v 1 -f rawvideo", video);
  };
  const std::array pictures{
      green("64x720", "out_color_matrix=bt709,format=yuv420p"),
      green("320x180", "out_color_matrix=bt601,format=yuv420p"),
      green("320x180", "out_color_matrix=bt709:out_range=pc,format=yuvj420p -colorspace bt709"),
      green("320x180", "320:180 -c:v png")};
  for (const auto& [of_match, of_ad] : {std::pair(0, 0), {1, 2}, {2, 3}}) {
    const auto match =
        testing::encode_hls_every(2, pictures.at(of_match) + "-t 4 -c:v libx264 -preset ultrafast");
    const std::string wanted = colour_of(match.init + match.segments[0]);
    const std::string shown = colour_of(with_ad(match, pictures.at(of_ad) + "-t 2 -f mov"));
    for (std::size_t index = 0; index < 6; ++index) {
      EXPECT_NEAR(static_cast<unsigned char>(shown.at(index)), static_cast<unsigned char>(wanted.at(index)),
                  3)
          << of_match << " " << of_ad;
    }
  }
}

TEST(Creatives, AreAsLoudAsTheMatchWhateverTheirChannels) {
  const auto level_db = [](const std::string& video) {
    double energy = 1;
    for (const char sample : made_by_ffmpeg("-ss 0.5 -t 1 -af volume=4 -f s8", video)) {
      energy += std::pow(static_cast<signed char>(sample), 2);
    }
    return 10 * std::log10(energy);
  };
  const std::string picture = "-f lavfi -i color=s=64x36:r=2 ";
  const auto match = testing::encode_hls_every(2, picture + "-f lavfi -i sine=500:r=48000 -t 6 -c:v libx264");
  for (const char* sound :
       {"-f lavfi -i 'aevalsrc=0.3*sin(3142*t)|0'", "-f lavfi -i 'aevalsrc=0|0|0|0.3*sin(3142*t)|0|0:c=5.1'",
        "-f lavfi -i 'aevalsrc=0|0|0|0|0|0|0|0|0.3*sin(3142*t)|0'",
        "-f lavfi -i aevalsrc=0 -f lavfi -i sine=500 -map 0 -map 1 -map 1 -map 2",
        "-f lavfi -i sine=500 -output_ts_offset 10"}) {
    EXPECT_NEAR(level_db(with_ad(match, picture + sound + " -t 2 -c:a pcm_s16le -f matroska")),
                level_db(match.init + match.segments[0]), 1)
        << sound;
  }
}

constexpr const char* closed_hevc =
    "-c:v libx265 -preset ultrafast -forced-idr 1 -x265-params log-level=none:pools=2:open-gop=0";

TEST(Creatives, AreWhiteAt203NitsInHdr) {
  // ITU-R BT.2408 puts that at 75% of HLG and 58% of PQ.
  for (const auto& [transfer, white] : {std::pair("arib-std-b67", 721), {"smpte2084", 573}}) {
    const testing::hls_output match = testing::encode_hls(fmt::format(
        "-f lavfi -i color=s=320x180:r=2:d=4 -pix_fmt yuv420p10 -color_trc {} -colorspace bt2020nc "
        "-color_primaries bt2020 {}",
        transfer, closed_hevc));
    const std::string frame = made_by_ffmpeg(
        "-frames:v 1 -f rawvideo", with_ad(match, "-f lavfi -i color=white:s=64x36:r=2:d=2 -f mp4"));
    std::uint16_t luma = 0;
    std::memcpy(&luma, &frame.at(2UL * ((90 * 320) + 160)), sizeof luma);
    EXPECT_NEAR(luma, white, 8) << transfer;
  }
}

TEST(Creatives, KeepTheirChannelsInSurroundAndTakeTheMatchsLevelOfDialogue) {
  for (const std::string codec : {"eac3 -dialnorm -24", "ac3 -dialnorm -24", "aac"}) {
    const testing::hls_output match = match_with("25", 2, "-preset ultrafast -ac 6 -c:a " + codec);
    const std::string played =
        with_ad(match,
                "-f lavfi -i color=s=64x36:d=2 -f lavfi -i 'aevalsrc=0|0|0|0|0.3*sin(3142*t)|0:c=5.1:d=1' "
                "-c:a pcm_s16le -f mov");
    const auto sounds = [&played](int channel) {
      return std::ranges::any_of(made_by_ffmpeg(fmt::format("-af 'pan=mono|c0=c{}' -f s8", channel), played),
                                 [](char sample) { return static_cast<signed char>(sample) > 4; });
    };
    EXPECT_TRUE(sounds(4) && !sounds(0)) << codec;
    for (const std::string_view frame : media::samples_of(played, 2)) {  // the last half are its silence
      ASSERT_TRUE(codec == "aac" || media::read_ac3_header(frame).dialogue_db == -24) << codec;
    }
  }
}

TEST(Creatives, PassOverATrackThatCannotHaveThemAndSuitEachCommentarysLoudness) {
  const auto track = [](const std::string& name, const std::string& arguments) {
    const testing::hls_output made = testing::encode_hls("-f lavfi -i " + arguments);
    return track_specimen{made.init, name,  made.segments.at(1),
                          200'000,   false, made.init + made.segments.at(1)};
  };
  const std::string picture = "color=s=320x180:r=2:d=5 ";
  const match_specimen match{
      {track("uhd", picture + closed_hevc + ":open-gop=1 -forced-idr 0"),
       track("hd", picture + "-c:v libx264"), track("loud", "sine=d=5:r=48000,volume=2"),
       track("quiet", "sine=d=5:r=48000,volume=0.5 -c:a eac3"), track("mp3", "sine=d=5:r=48000 -c:a mp3")}};
  const prepared_creative made = prepare(ad_file(40, 2), match, [] { return true; });
  ASSERT_EQ(made.passed_over.size(), 2);
  EXPECT_THAT(made.passed_over[0].cause(), HasSubstr("IDR"));
  EXPECT_EQ(made.passed_over[1].init_hash(), "mp3");
  const std::array ads{through_pages(made.media)};
  const auto peak_of = [&ads](const track_specimen& heard) {
    const std::string ad = stitch(heard.segment, {heard.init, heard.init_hash, 2, true, 1, 0, ads});
    return std::ranges::max(made_by_ffmpeg("-f s8", heard.init + ad), {},
                            [](char sample) { return static_cast<signed char>(sample); });
  };
  EXPECT_NEAR(peak_of(match.tracks[2]), 31, 4);
  EXPECT_NEAR(peak_of(match.tracks[3]), 8, 2);
}

}  // namespace
}  // namespace touchline::ads
