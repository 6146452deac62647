#include "ingest/source_playlist.h"

#include <gmock/gmock.h>

#include "ingest/source.h"

namespace touchline::ingest {
namespace {

TEST(SourcePlaylist, AppliesEachTagToItsSegments) {
  const media_playlist playlist = read_media_playlist(
      "#EXTM3U\r\n#EXT-X-MEDIA-SEQUENCE:7\r\n#EXT-X-MAP:URI=\"all.mp4\",BYTERANGE=\"100@0\"\r\n"
      "#EXT-X-KEY:METHOD=AES-128,URI=\"key\",IV=0X4A\r\n#EXT-X-KEY:METHOD=AES-128,URI=\"x\",KEYFORMAT="
      "\"drm\"\r\n"
      "#EXTINF:1.5,a title\r\n#EXT-X-BYTERANGE:50@100\r\nall.mp4\r\n\r\n"
      "#EXT-X-DISCONTINUITY\n#EXTINF:2\n#EXT-X-BYTERANGE:60\nall.mp4\n"
      "#EXT-X-KEY:METHOD=NONE\n#EXT-X-MAP:URI=\"b.mp4\"\n#EXT-X-GAP\n#EXTINF:2,\nb.m4s\n#EXT-X-ENDLIST");
  ASSERT_EQ(playlist.segments.size(), 3);
  EXPECT_TRUE(playlist.ended);
  const listed_segment& first = playlist.segments[0];
  const listed_segment& second = playlist.segments[1];
  const listed_segment& third = playlist.segments[2];
  EXPECT_EQ(first.duration_us, 1'500'000);
  EXPECT_EQ(first.init->range, (byte_range{0, 100}));
  EXPECT_FALSE(first.init->key);
  EXPECT_EQ(second.media.key->uri, "key");
  EXPECT_EQ(second.media.key->iv, std::string(15, '\0') + 'J');
  EXPECT_EQ(second.media.range, (byte_range{150, 60}));
  EXPECT_TRUE(second.discontinuity && third.gap);
  EXPECT_FALSE(third.discontinuity || third.media.key || third.media.range);
  EXPECT_EQ(third.number, 9);
  EXPECT_EQ(third.init->uri, "b.mp4");
}

TEST(SourcePlaylist, RefusesEncryptionThatItCannotUndo) {
  for (const std::string key : {"METHOD=SAMPLE-AES", "METHOD=AES-128,KEYFORMAT=\"drm\""}) {
    EXPECT_THROW(read_media_playlist("#EXT-X-KEY:" + key + "\n#EXTINF:2,\na.ts\n"), std::runtime_error);
  }
}

TEST(SourcePlaylist, ChoosesTheLargestVariantAndSaysWhatThatLeavesOut) {
  EXPECT_FALSE(choose_variant("#EXTM3U\n#EXTINF:2,\na.ts\n"));
  const std::optional<chosen_variant> chosen = choose_variant(R"(#EXTM3U
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="high",LANGUAGE="en",URI="en.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="low",LANGUAGE="cy",URI="cy.m3u8"
#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="cameras",URI="goal.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=900,CODECS="mp4a.40.2"
radio.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=500,RESOLUTION=1280x720,AUDIO="high",VIDEO="cameras"
720.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=600,RESOLUTION=640x360,AUDIO="low"
360.m3u8)");
  EXPECT_EQ(chosen->uri, "720.m3u8");
  EXPECT_THAT(chosen->sounds,
              testing::ElementsAre(testing::FieldsAre("en.m3u8", sound_label{"en", model::main_role})));
  EXPECT_THAT(chosen->sound_only_uris, testing::ElementsAre("radio.m3u8"));
  EXPECT_THAT(chosen->left_out, testing::UnorderedElementsAre(further_video, further_sound));
}

}  // namespace
}  // namespace touchline::ingest
