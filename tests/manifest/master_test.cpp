// What a master playlist says of tracks that differ in more than size and language.
#include <gmock/gmock.h>

#include "manifest/hls.h"

namespace touchline::manifest {
namespace {

using ::testing::HasSubstr;
using ::testing::Not;

struct master : ::testing::Test {
  master() {
    match.seals.push_back(held);
    held->sealed.set_duration_ms(2000);
    picture.set_kind(model::video_track);
  }

  model::track& add(const char* codecs, const char* language,
                    model::track_role role = model::main_role) const {
    model::track& track = *held->sealed.add_tracks();
    track.set_codecs(codecs);
    track.set_language(language);
    track.set_role(role);
    track.set_peak_bits_per_s(100'000);
    return track;
  }
  [[nodiscard]] std::string text(std::string_view language, bool marks_alternatives = false) const {
    return master_playlist(present(match, {language}),
                           {.sessions = {"s"}, .marks_alternatives = marks_alternatives});
  }

  std::shared_ptr<feed::held_seal> held = std::make_shared<feed::held_seal>();
  model::track& picture = add("avc1.64001f", "");
  feed::match match;
};

TEST_F(master, has_a_group_for_each_codec_of_sound_with_aac_first) {
  model::track& dolby = add("ec-3", "en");
  dolby.set_channels(6);
  dolby.set_peak_bits_per_s(400'000);
  add("mp4a.40.2", "en").set_channels(2);
  EXPECT_EQ(text("en"), R"(#EXTM3U
#EXT-X-VERSION:6
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-1",NAME="en",LANGUAGE="en",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="2",URI="s/tracks/2/live.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=212288,AVERAGE-BANDWIDTH=212288,CODECS="avc1.64001f,mp4a.40.2",AUDIO="audio-1"
s/live.m3u8
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-1-2",NAME="en",LANGUAGE="en",DEFAULT=YES,AUTOSELECT=YES,CHANNELS="6",URI="s/tracks/1/live.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=512288,AVERAGE-BANDWIDTH=512288,CODECS="avc1.64001f,ec-3",AUDIO="audio-1-2"
s/live.m3u8
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=112288,AVERAGE-BANDWIDTH=112288,CODECS="avc1.64001f",URI="s/iframes.m3u8"
)");
}

TEST_F(master, offers_a_codec_that_lacks_the_viewers_language_only_for_a_commentary_of_its_own) {
  add("mp4a.40.2", "en");
  add("mp4a.40.5", "es");
  add("ec-3", "en");
  EXPECT_THAT(text("es"), Not(HasSubstr("ec-3")));
  EXPECT_THAT(text("es"), HasSubstr("avc1.64001f,mp4a.40.5,mp4a.40.2"));
  add("ec-3", "de");
  EXPECT_THAT(text("es"), HasSubstr(R"("audio-1-2",NAME="en",LANGUAGE="en",DEFAULT=NO)"));
}

TEST_F(master, states_roles_and_gives_nobody_an_audio_description_unasked) {
  add("mp4a.40.2", "es", model::description_role).set_preferred(true);
  add("mp4a.40.2", "en", model::commentary_role).set_name("Home radio");
  add("mp4a.40.2", "en");
  add("mp4a.40.2", "de").set_preferred(true);
  add("mp4a.40.2", "fr", model::alternate_role);
  EXPECT_THAT(text("en"), HasSubstr(R"(DEFAULT=YES,AUTOSELECT=YES,URI="s/tracks/3/)"));
  EXPECT_THAT(text("es"), HasSubstr(R"("de",DEFAULT=YES)"));
  EXPECT_THAT(text("fr"), HasSubstr(R"("fr",DEFAULT=YES,AUTOSELECT=YES)"));
  EXPECT_THAT(text("es"), HasSubstr(R"x("es (audio description)",LANGUAGE="es",DEFAULT=NO,AUTOSELECT=YES,)x"
                                    R"(CHARACTERISTICS="public.accessibility.describes-video")"));
  EXPECT_THAT(text("en"), HasSubstr(R"("Home radio",LANGUAGE="en",DEFAULT=NO,AUTOSELECT=NO,)"
                                    R"(CHARACTERISTICS="public.auxiliary-content")"));
}

TEST_F(master, keeps_the_pictures_own_sound_as_the_default_beside_an_audio_description) {
  picture.set_codecs("avc1.64001f,mp4a.40.2");
  add("mp4a.40.2", "en", model::description_role);
  EXPECT_THAT(text("en"), HasSubstr("NAME=\"Commentary\",LANGUAGE=\"und\",DEFAULT=YES,AUTOSELECT=YES\n"));
}

TEST_F(master, describes_the_picture_and_never_goes_below_its_stated_rate) {
  picture.set_stated_peak_bits_per_s(3'600'000);
  picture.set_stated_mean_bits_per_s(3'000'000);
  picture.set_range(model::pq_range);
  picture.set_frames_per_1000_s(59'940);
  picture.set_independent(true);
  EXPECT_THAT(
      text("en"),
      HasSubstr("#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-STREAM-INF:BANDWIDTH=3612288,"
                "AVERAGE-BANDWIDTH=3012288,CODECS=\"avc1.64001f\",FRAME-RATE=59.940,VIDEO-RANGE=PQ\n"));
  picture.set_peak_bits_per_s(4'000'000);
  EXPECT_THAT(text("en"), HasSubstr(":BANDWIDTH=4012288,"));
}

TEST_F(master, can_mark_the_commentaries_that_are_not_the_default) {
  add("mp4a.40.2", "en");
  add("mp4a.40.2", "es");
  EXPECT_THAT(text("es", true), HasSubstr("s/tracks/1/live.m3u8?alternative=1\""));
  EXPECT_THAT(text("es", true), HasSubstr("s/tracks/2/live.m3u8\""));
}

TEST_F(master, reads_the_tracks_of_a_seal_that_has_a_bool_for_their_kind) {
  // Field 30 twice: {video: true}, and {language: "en"}.
  ASSERT_TRUE(held->sealed.ParseFromString("\xf2\x01\x02\x08\x01\xf2\x01\x04\x12\x02\x65\x6e"));
  const presentation offered = present(match);
  EXPECT_EQ(offered.renditions.at(0).track.kind(), model::video_track);
  EXPECT_EQ(offered.sounds.at(0).commentaries.at(0).id, 1);
}

}  // namespace
}  // namespace touchline::manifest
