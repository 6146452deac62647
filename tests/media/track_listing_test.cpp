// What encoders' playlists, manifests and inits say of their tracks.
#include "media/track_listing.h"

#include <gmock/gmock.h>

#include "media/dash_manifest.h"
#include "media/track_details.h"
#include "support/ffmpeg.h"

namespace touchline::media {
namespace {

using ::testing::ElementsAre;

std::vector<std::string> carried_in(const hls_playlist& master) {
  std::vector<std::string> uris;
  for (const auto& [uri, listed] : master.renditions) {
    if (listed.left_out_as.empty()) {
      uris.push_back(uri);
    }
  }
  return uris;
}

track_listing hls_sound(const std::string& attributes) {
  return read_playlist("#EXT-X-MEDIA:TYPE=AUDIO,URI=\"a\"," + attributes).renditions.at(0).listed;
}

/// Of a second adaptation set, beside an ordinary picture.
dash_representation beside_a_picture(std::string_view type, std::string_view descriptors,
                                     std::string_view attributes = "") {
  return read_manifest(
             fmt::format(R"(<MPD><Period><AdaptationSet mimeType="video/mp4"><Representation/></AdaptationSet>
      <AdaptationSet contentType="{}">{}<Representation {}/></AdaptationSet></Period></MPD>)",
                         type, descriptors, attributes))
      .value()
      .at(1);
}

std::string role(std::string_view value) {
  return fmt::format(R"(<Role schemeIdUri="urn:mpeg:dash:role:2011" value="{}"/>)", value);
}

TEST(track_listing, hls_gives_sound_a_role_and_a_name) {
  const model::track described =
      hls_sound(
          R"(NAME="Radio, LANGUAGE=x",CHARACTERISTICS="com.example.a,public.accessibility.describes-video")")
          .track;
  EXPECT_EQ(described.role(), model::description_role);
  EXPECT_THAT(described.characteristics(), ElementsAre("com.example.a"));
  EXPECT_EQ(described.name(), "Radio, LANGUAGE=x");
  EXPECT_EQ(hls_sound("AUTOSELECT=NO").track.role(), model::alternate_role);
  const model::track of_ffmpeg = hls_sound(R"(NAME="audio_3",DEFAULT=YES)").track;
  EXPECT_EQ(of_ffmpeg.role(), model::main_role);
  EXPECT_EQ(of_ffmpeg.name(), "");
  EXPECT_TRUE(of_ffmpeg.preferred());
}

TEST(track_listing, hls_leaves_out_all_but_one_picture_and_its_sound) {
  const hls_playlist master = read_playlist(R"(#EXTM3U
#EXT-X-I-FRAME-STREAM-INF:URI="key-frames"
#EXT-X-IMAGE-STREAM-INF:URI="tiles"
#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="high",NAME="Goal",URI="goal-high"
#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="high",NAME="Main",DEFAULT=YES,URI="high"
#EXT-X-MEDIA:TYPE=VIDEO,GROUP-ID="low",NAME="Goal",URI="goal-low"
#EXT-X-MEDIA:TYPE=SUBTITLES,GROUP-ID="s",FORCED=YES,URI="forced"
#EXT-X-MEDIA:TYPE=CLOSED-CAPTIONS,GROUP-ID="c",INSTREAM-ID="CC1"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="a",URI="sound"
#EXT-X-STREAM-INF:BANDWIDTH=9,REQ-VIDEO-LAYOUT="CH-STEREO"
two-eyes
#EXT-X-STREAM-INF:BANDWIDTH=9,VIDEO="high"
goal-high
#EXT-X-STREAM-INF:BANDWIDTH=9,VIDEO="high"
high
#EXT-X-STREAM-INF:BANDWIDTH=5,VIDEO="low"
low
)");
  EXPECT_THAT(carried_in(master), ElementsAre("high", "forced", "sound", "low"));
  EXPECT_THAT(master.left_out, ElementsAre("I-frame playlists",
                                           "other camera angles or versions of the picture", "thumbnails"));
  EXPECT_EQ(read_playlist("#EXTM3U\r\n#EXT-X-I-FRAMES-ONLY\r\n").left_out_as, "I-frame playlists");
}

TEST(track_listing, a_variant_has_the_rates_of_its_lightest_listing) {
  const hls_playlist master = read_playlist(R"(#EXT-X-STREAM-INF:BANDWIDTH=900,AUDIO="dolby",VIDEO-RANGE=HLG
v
#EXT-X-STREAM-INF:AVERAGE-BANDWIDTH=500,BANDWIDTH=600,AUDIO="aac",VIDEO-RANGE=HLG
v)");
  ASSERT_EQ(master.renditions.size(), 1U);
  const track_listing& listed = master.renditions[0].listed;
  EXPECT_EQ(listed.track.stated_peak_bits_per_s(), 600U);
  EXPECT_EQ(listed.track.stated_mean_bits_per_s(), 500U);
  EXPECT_EQ(listed.track.range(), model::hlg_range);
  EXPECT_TRUE(listed.rates_include_sound);
}

TEST(track_listing, dash_sound_is_carried_with_its_most_particular_role) {
  const std::string purpose =
      R"(<Accessibility schemeIdUri="urn:tva:metadata:cs:AudioPurposeCS:2007" value=)";
  for (const auto& [descriptors, expected] :
       {std::pair(role("commentary") + role("alternate"), model::commentary_role),
        {role("dub"), model::dub_role},
        {role("karaoke"), model::unknown_role},
        {role("Main"), model::main_role},
        {role("main") + purpose + "'1'/>", model::description_role},
        {purpose + "'2'/>", model::intelligibility_role}}) {
    const track_listing listed = beside_a_picture("audio", descriptors).listed;
    EXPECT_EQ(listed.track.role(), expected) << descriptors;
    EXPECT_EQ(listed.left_out_as, "");
  }
}

TEST(track_listing, dash_says_why_a_track_is_left_out) {
  const auto why = [](const auto&... stated) { return beside_a_picture(stated...).files.left_out; };
  const auto essential = [](std::string_view scheme) {
    return fmt::format(R"(<EssentialProperty schemeIdUri="{}" value="16"/>)", scheme);
  };
  const auto another_angle = ElementsAre("other camera angles or versions of the picture");
  EXPECT_THAT(why("video", essential("http://dashif.org/guidelines/trickmode")),
              ElementsAre("trick-play tracks"));
  EXPECT_THAT(why("audio", essential("urn:example")),
              ElementsAre("tracks with an unknown EssentialProperty"));
  EXPECT_THAT(why("image", essential("http://dashif.org/thumbnail_tile")), ElementsAre("thumbnails"));
  EXPECT_THAT(why("text", role("forced-subtitle")), ElementsAre());
  EXPECT_THAT(why("video", role("sign")), ElementsAre("video with sign language"));
  EXPECT_THAT(why("video", role("alternate")), another_angle);
  EXPECT_THAT(why("video", R"(<Viewpoint schemeIdUri="urn:example" value="goal"/>)"), another_angle);
  EXPECT_THAT(why("audio", "", "dependencyId='1'"), ElementsAre("tracks that play only with another"));
  EXPECT_THAT(why("video", role("main")), ElementsAre());
  const dash_representation hdr =
      beside_a_picture("video", essential("urn:mpeg:mpegB:cicp:TransferCharacteristics"));
  EXPECT_EQ(hdr.listed.left_out_as, "");
  EXPECT_EQ(hdr.listed.track.range(), model::pq_range);
}

TEST(track_listing, the_only_picture_is_carried_whatever_its_role) {
  const auto manifest = read_manifest("<MPD><Period><AdaptationSet contentType='video'>" + role("sign") +
                                      "<Representation/></AdaptationSet></Period></MPD>");
  EXPECT_EQ(manifest.value().at(0).listed.left_out_as, "");
}

TEST(track_listing, a_name_cannot_break_out_of_its_quotes) {
  EXPECT_EQ(beside_a_picture("audio", "<Label> Español\",\n#EXT </Label>").listed.track.name(),
            "Español', #EXT");
  EXPECT_EQ(quotable(std::string(63, 'a') + "\xff\xff"), std::string(63, 'a') + "\uFFFD");
}

TEST(track_details, channels_come_from_the_codecs_own_configuration) {
  for (const auto& [codec, channels] :
       {std::pair("aac", 1U), {"aac", 6}, {"aac", 8}, {"ac3", 6}, {"eac3", 2}, {"eac3", 6}}) {
    const auto made =
        testing::encode_hls(fmt::format("-f lavfi -i sine=r=48000 -t 0.2 -c:a {} -ac {}", codec, channels));
    EXPECT_EQ(track_details(made.init).channels(), channels) << codec;
  }
}

TEST(track_details, an_init_can_state_its_role) {
  const testing::scratch_folder folder;
  const std::string file = folder.path() / "a.mp4";
  testing::ffmpeg(
      "-f lavfi -i sine -t 0.2 -disposition:a visual_impaired+descriptions -movflags empty_moov " + file);
  EXPECT_EQ(track_details(util::read_file(file)).role(), model::description_role);
}

TEST(track_details, hdr_is_read_from_the_parameter_sets_where_no_box_states_it) {
  const std::string avc = "-c:v libx264 -x264-params threads=1";
  const std::string hevc = "-c:v libx265 -x265-params log-level=error:pools=1";
  for (const std::string& encoder :
       {"-pix_fmt yuv420p -profile:v baseline " + avc, "-pix_fmt yuv420p10le " + avc + ":tff=1",
        "-pix_fmt yuv444p -vf setsar=7/5 " + avc + ":cqm4=6,7,8,9,10,11,12,13,14,15,16,17,20,20,20,20",
        "-pix_fmt yuv420p10le " + hevc,
        "-pix_fmt yuv444p " + hevc + ":temporal-layers=1:scaling-list=default"}) {
    for (const auto& [transfer, range] : {std::pair("smpte2084", model::pq_range),
                                          {"arib-std-b67", model::hlg_range},
                                          {"bt709", model::sdr_range}}) {
      const auto made = testing::encode_hls(
          fmt::format("-f lavfi -i testsrc=s=132x76 -t 0.2 {}:transfer={}", encoder, transfer));
      ASSERT_EQ(made.init.find("colr"), std::string::npos);
      EXPECT_EQ(track_details(made.init).range(), range) << encoder << " " << transfer;
    }
  }
}

TEST(track_details, of_a_picture_are_its_range_its_rates_and_its_independence) {
  const auto measure = [](std::string_view options) {
    const auto made = testing::encode_hls(fmt::format(
        "-f lavfi -i testsrc=s=64x36:r=30000/1001 -t 4 -pix_fmt yuv420p -c:v libx264 {}", options));
    const init_info init = read_init(made.init).value();
    model::track track = track_details(made.init);
    track.set_independent(true);
    add_measures(track, read_segment(made.segments.at(1), init).value(), init.timescale);
    return track;
  };
  const model::track hlg =
      measure("-b:v 90k -color_trc arib-std-b67 -color_primaries bt2020 -colorspace bt2020nc");
  EXPECT_EQ(hlg.range(), model::hlg_range);
  EXPECT_EQ(hlg.stated_peak_bits_per_s(), 90'000U);
  EXPECT_EQ(hlg.frames_per_1000_s(), 29'970U);
  EXPECT_TRUE(hlg.independent());
  const model::track open_gop = measure("-x264-params open-gop=1:b-adapt=0");
  EXPECT_EQ(open_gop.range(), model::sdr_range);
  EXPECT_FALSE(open_gop.independent());
}

}  // namespace
}  // namespace touchline::media
