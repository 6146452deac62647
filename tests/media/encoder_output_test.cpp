// What ffmpeg really writes, in the codecs and containers that people choose.
#include <gmock/gmock.h>

#include "media/container.h"
#include "media/fmp4.h"
#include "media/hls_playlist.h"
#include "support/ffmpeg.h"

namespace touchline::media {
namespace {

constexpr std::string_view inputs = "-f lavfi -i testsrc=size=128x72:rate=5 -f lavfi -i sine=r=48000 ";

std::string encode_file(const std::string& options) {
  const testing::scratch_folder folder;
  testing::ffmpeg(fmt::format("{} -t 1 {} {}/out", inputs, options, folder.path().string()));
  return util::read_file(folder.path() / "out");
}

std::string codecs_of(const std::string& options) {
  const std::string file = encode_file(options + " -strict -2 -movflags empty_moov+delay_moov -f mp4");
  return read_init(file).value_or(init_info{}).codecs;
}

TEST(Codecs, AreNamedAsRfc6381Asks) {
  EXPECT_EQ(codecs_of("-pix_fmt yuv420p -c:v libx265 -x265-params log-level=none -tag:v hvc1 -c:a ac3"),
            "hvc1.1.6.L30.90,ac-3");
  EXPECT_EQ(codecs_of("-pix_fmt yuv420p10le -c:v libx265 -x265-params log-level=none -c:a eac3"),
            "hev1.2.4.L30.90,ec-3");
  EXPECT_EQ(codecs_of("-pix_fmt yuv420p -c:v libaom-av1 -cpu-used 8 -c:a libopus"), "av01.0.00M.08,Opus");
  EXPECT_EQ(codecs_of("-pix_fmt yuv420p -c:v libvpx-vp9 -c:a libmp3lame"), "vp09.00.10.08,mp4a.40.34");
  EXPECT_EQ(codecs_of("-map 0 -map 1 -map 1 -pix_fmt yuv420p -c:v libx264 -c:a aac"),
            "avc1.64000a,mp4a.40.2");
  EXPECT_EQ(codecs_of("-c:v mpeg4 -c:a aac"), "mp4v,mp4a.40.2") << "so that a player can pass it over";
}

TEST(Containers, AreToldApartByTheirBytes) {
  const auto hls = testing::encode_hls(std::string(inputs) + "-t 2 -c:v libx264");
  const std::string& segment = hls.segments.at(0);
  EXPECT_EQ(identify(hls.init), container::fmp4_init);
  EXPECT_EQ(identify(segment), container::fmp4_segment);
  EXPECT_EQ(identify(segment.substr(0, segment.size() - 1)), container::truncated_mp4);
  EXPECT_EQ(identify(hls.init.substr(0, 100)), container::truncated_mp4);
  EXPECT_EQ(identify(hls.init + segment), container::whole_mp4);
  EXPECT_EQ(identify(encode_file("-f mp4")), container::whole_mp4);
  EXPECT_EQ(identify(encode_file("-f mpegts")), container::mpeg_ts);
  EXPECT_EQ(identify(encode_file("-f matroska")), container::matroska);
  const std::string file = encode_file("-movflags empty_moov+frag_keyframe -f mp4");
  EXPECT_EQ(identify(file.substr(file.find("moof") - 4)), container::fmp4_with_absolute_offsets);
  EXPECT_EQ(identify(std::string(1880, 'G')), container::unknown);
  EXPECT_EQ(identify("segment 17"), container::unknown);
}

TEST(Fragments, TellAudioFromVideoAndCountFromOne) {
  const auto hls = testing::encode_hls(std::string(inputs) + "-t 4 -c:v libx264");
  EXPECT_EQ(read_fragments(hls.segments.at(0)).first_sequence, 1U);
  const fragments second = read_fragments(hls.segments.at(1));
  EXPECT_EQ(second.first_sequence, 2U);
  ASSERT_EQ(second.tracks.size(), 2U);
  EXPECT_TRUE(second.tracks[0].has_delta_frames);
  EXPECT_FALSE(second.tracks[1].has_delta_frames);
  EXPECT_EQ(second.tracks[1].timescale, 48000U);
}

TEST(Playlists, NameTheLastInitAndItsSegments) {
  const hls_playlist playlist = read_playlist(
      "#EXTM3U\r\n#EXT-X-MAP:URI=\"a.mp4\"\r\n#EXTINF:2,\r\n0.m4s\r\n#EXT-X-MAP:URI=\"b.mp4\"\r\n#EXTINF:2,"
      "\r\n"
      "#EXT-X-PROGRAM-DATE-TIME:2027-01-05T10:53:45Z\r\n1.m4s\r\n#EXT-X-ENDLIST\r\n");
  EXPECT_EQ(playlist.init_uri, "b.mp4");
  EXPECT_THAT(playlist.segment_uris, ::testing::ElementsAre("1.m4s"));
  EXPECT_TRUE(playlist.ended);
  EXPECT_EQ(
      read_playlist("#EXTM3U\n#EXT-X-MEDIA:TYPE=AUDIO,URI=\"a.m3u8\"\n#EXT-X-STREAM-INF:BANDWIDTH=1\nv.m3u8")
          .renditions.size(),
      2U);
}

}  // namespace
}  // namespace touchline::media
