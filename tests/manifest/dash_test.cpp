#include "manifest/dash.h"

#include <absl/strings/str_join.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "manifest/hls.h"
#include "manifest/periods.h"
#include "media/cenc/drm_systems.h"
#include "media/xml.h"

namespace touchline::manifest {
namespace {

using ::testing::AllOf;
using ::testing::HasSubstr;
using ::testing::Not;

/// A picture and two commentaries, whose timestamps start at 100 s.
struct dash : ::testing::Test {
  dash() {
    next.set_time_ms(1'799'100'000'000);
    next.set_init_hash("v");
    next.set_duration_ms(2000);
    next.set_timescale(90'000);
    next.set_media_time(9'000'000);
    next.set_duration_ticks(180'000);
    *next.mutable_period() = first_period(next);
    next.add_tracks()->set_kind(model::video_track);
    for (const char* language : {"en", "es"}) {
      model::track& sound = *next.add_tracks();
      sound.set_language(language);
      sound.mutable_media()->add_hashes("a");
      sound.mutable_media()->set_timescale(48'000);
      sound.mutable_media()->set_media_time(4'800'000);
    }
  }

  void add(int count) {
    for (; count > 0; --count) {
      for (const int id : {1, 2}) {
        model::track_media& media = *next.mutable_tracks(id)->mutable_media();
        media.set_media_time(media.media_time() + media.duration_ticks());
        media.set_duration_ticks(next.number() % 4 == 3 ? 95'232 : 96'256);
      }
      match.seals.push_back(std::make_shared<feed::held_seal>(next));
      next.set_number(next.number() + 1);
      next.set_time_ms(next.time_ms() + 2000);
      next.set_media_time(next.media_time() + next.duration_ticks());
    }
  }
  model::track& add_subtitles(const char* language) {
    model::track& track = *next.add_subtitles()->mutable_track();
    track.set_kind(model::subtitle_track);
    track.set_language(language);
    return track;
  }
  [[nodiscard]] std::string text(const dash_options& options = {}, millis waited_ms = 0) const {
    const dash_session session{.urls = {"http://a", "http://b"}, .query = "x=1&y=2", .waited_ms = waited_ms};
    const dash_body body = dash_periods(match, options).value_or(dash_body{});
    std::string whole = dash_head(body, session) + absl::StrJoin(body.pieces, dash_licence(session)) +
                        dash_tail(match.newest_seal(), session);
    EXPECT_TRUE(media::xml::parse(whole)) << whole;
    return whole;
  }

  model::seal next;
  feed::match match;
};

TEST_F(dash, lost_segments_lie_between_two_periods) {
  for (const bool lost : {false, true, false}) {
    next.mutable_tracks(0)->set_absent(lost);
    add(2);
  }
  EXPECT_THAT(text(),
              AllOf(Not(HasSubstr(R"(d="180000" r="5")")), HasSubstr(R"(<Period id="0" start="PT4.000S">)"),
                    HasSubstr(R"(<S t="9000000" d="180000" r="1"/></)"),
                    HasSubstr(R"(<Period id="0-4" start="PT8.000S">)"),
                    HasSubstr(R"(presentationTimeOffset="9720000" startNumber="4")")));
}

/// Its segments are empty, and Shaka jumps only over those that its buffer spans.
TEST_F(dash, known_issue_a_gap_in_one_track_should_not_be_listed) {
  next.mutable_tracks(0)->mutable_media()->add_hashes("of a track unlike it");
  for (const bool missing : {false, true, false}) {
    next.mutable_tracks(0)->set_absent(missing);
    add(2);
  }
  const std::string listed = text();
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(listed, Not(HasSubstr(R"(d="180000" r="5")"))), "");
}

TEST_F(dash, a_rendition_that_began_in_mid_period_is_offered_only_if_inits_are_shared) {
  add(2);
  model::track& added = *next.add_tracks();
  added.set_kind(model::video_track);
  added.mutable_media()->add_hashes("b");
  added.mutable_media()->set_init_hash("w");
  added.mutable_media()->set_timescale(90'000);
  add(2);
  EXPECT_THAT(text({.lists_all = true}), Not(HasSubstr("tracks/3/")));
  EXPECT_THAT(text({.lists_all = true, .shares_inits = true}),
              AllOf(HasSubstr("tracks/3/init.mp4?v=77"), Not(HasSubstr(R"(startNumber="2")"))));
}

TEST_F(dash, a_browser_is_told_of_one_level_for_each_profile) {
  next.mutable_tracks(0)->set_codecs("avc1.64000d");
  for (const char* codecs : {"avc1.64000c", "avc1.42c00b"}) {
    model::track& lower = *next.add_tracks();
    lower.set_kind(model::video_track);
    lower.set_codecs(codecs);
    lower.mutable_media()->add_hashes("b");
  }
  add(1);
  EXPECT_THAT(text(), HasSubstr("avc1.64000c"));
  EXPECT_THAT(text({.states_one_level = true}),
              AllOf(Not(HasSubstr("avc1.64000c")), HasSubstr("avc1.42c00b")));
}

TEST_F(dash, the_window_slides_under_one_period_with_exact_times) {
  add(32);
  EXPECT_THAT(text(),
              AllOf(HasSubstr(R"(availabilityStartTime="2027-01-04T22:00:00.000Z")"),
                    HasSubstr("<BaseURL>http://b/</BaseURL>\n<Location>http://a/manifest.mpd?x=1&amp;y=2<"),
                    HasSubstr(R"(<Period id="0" start="PT0.000S">)"),
                    HasSubstr("presentationTimeOffset=\"9000000\" startNumber=\"2\">\n"
                              R"(<SegmentTimeline><S t="9360000" d="180000" r="29"/></)"),
                    HasSubstr(R"(<S t="4992512" d="96256"/><S d="95232"/><S d="96256" r="2"/>)")));
}

TEST_F(dash, an_outage_stops_the_clock_and_deepens_the_window) {
  add(2);
  EXPECT_THAT(text({}, 80'000),
              AllOf(HasSubstr(R"(value="2027-01-04T22:00:06.000Z")"), HasSubstr("Depth=\"PT140.")));
  next.set_time_ms(next.time_ms() + 80'000);
  add(1);
  EXPECT_THAT(text({}, 500),
              AllOf(HasSubstr(R"(value="2027-01-04T22:00:06.500Z")"), HasSubstr("Depth=\"PT140.")));
}

TEST_F(dash, a_discontinuity_starts_a_period_that_outlasts_its_first_segment) {
  add(3);
  next.set_init_hash("w");
  next.set_media_time(0);
  next.set_source_discontinuities(1);
  *next.mutable_period() = period_after(next.period(), media_end_ms(match.newest_seal()), next);
  add(1);
  EXPECT_THAT(text(), AllOf(HasSubstr("init.mp4?v=76"), HasSubstr("init.mp4?v=77")));
  add(40);
  EXPECT_THAT(text(),
              AllOf(HasSubstr(R"(<Period id="1" start="PT6.000S">)"), Not(HasSubstr(R"(<Period id="0")"))));
}

TEST_F(dash, a_player_keeps_the_tracks_that_it_was_first_offered) {
  add(1);
  const track_selection first = dash_periods(match).value_or(dash_body{}).offered;
  next.mutable_tracks(2)->set_absent(true);
  add_subtitles("fr");
  add(1);
  EXPECT_THAT(text(), AllOf(Not(HasSubstr(R"(lang="es")")), HasSubstr(R"(lang="fr")")));
  EXPECT_THAT(text({.viewer = {.language = "es-MX", .only = first}}),
              AllOf(HasSubstr(R"(lang="es" selectionPriority="2")"), Not(HasSubstr(R"(lang="fr")"))));
}

TEST_F(dash, an_ended_match_keeps_its_times_for_those_who_saw_it_live) {
  add(40);
  match.info.set_ended_ms(1);
  match.info.set_segment_count(40);
  EXPECT_THAT(text(), HasSubstr(R"(type="static" mediaPresentationDuration="PT79.950S")"));
  EXPECT_THAT(text(), HasSubstr(R"( duration="PT80.050S">)"));
  EXPECT_THAT(text({.starts_at_zero = true}), AllOf(HasSubstr(R"( duration="PT60.050S")"),
                                                    HasSubstr(R"(Offset="10800000" startNumber="10")")));
}

TEST_F(dash, names_a_key_services_key_unless_it_rotates) {
  model::content_key& key = *next.mutable_keys()->mutable_current();
  key.set_id("the id of a key.");
  *key.add_signals() = media::cenc::signal_of(media::cenc::widevine, key.id(), "box");
  match.info.mutable_choices()->mutable_protection()->set_cpix_url("https://keys.example");
  add(1);
  EXPECT_THAT(text(),
              AllOf(HasSubstr(R"(value="cbcs" cenc:default_KID="74686520-6964-206f-6620-61206b65792e")"),
                    HasSubstr("27dcd51d21ed\"><cenc:pssh>Ym94<"), Not(HasSubstr("licence"))));
  match.info.mutable_choices()->mutable_protection()->set_rotate_s(60);
  EXPECT_THAT(text(), AllOf(HasSubstr("27dcd51d21ed\"></"), Not(HasSubstr("default_KID"))));
}

TEST_F(dash, repeats_the_systems_of_an_encoder_that_encrypts) {
  next.add_key_tags(
      R"(METHOD=SAMPLE-AES,URI="data:text/plain;base64,Ym94",KEYFORMAT="com.microsoft.playready")");
  add(1);
  EXPECT_THAT(text(), HasSubstr("e65be0885f95\"><mspr:pro>Ym94<"));
}

TEST_F(dash, both_formats_offer_subtitles_in_the_viewers_language_and_none_that_may_change) {
  add_subtitles("es").set_role(model::forced_role);
  add_subtitles("es").set_name("<Español & más>");
  next.mutable_subtitles(1)->set_provisional(true);
  add(3);
  EXPECT_THAT(
      text({.viewer = {"es"}}),
      AllOf(
          HasSubstr(R"(id="101" contentType="text" mimeType="application/mp4" lang="es" selectionPriority)"),
          HasSubstr("<Label>&lt;Español &amp; más&gt;<"), HasSubstr(R"(<S t="100000" d="2000" r="1"/>)")));
  EXPECT_THAT(master_playlist(present(match, {"es"}), {{"s"}}),
              AllOf(HasSubstr(R"(DEFAULT=YES,AUTOSELECT=YES,URI="s/subtitles/1/live.m3u8")"),
                    HasSubstr(R"(DEFAULT=NO,AUTOSELECT=YES,FORCED=YES,URI="s/subtitles/0/)"),
                    HasSubstr(R"(SUBTITLES="subtitles-1")")));
  EXPECT_FALSE(present(match, {"en"}).subtitles.front().is_default);
  EXPECT_THAT(media_playlist(derived_list(list_segments(match), {list_content::type::subtitles})),
              AllOf(::testing::EndsWith("\n1.vtt\n"), Not(HasSubstr("EXT-X-MAP"))));
}

/// So a player of parts is well into a segment before it can fetch that segment's cues.
TEST_F(dash, known_issue_subtitles_are_listed_as_far_as_the_pictures_parts_are) {
  add_subtitles("es");
  for (int part = 0; part < 5; ++part) {
    next.add_parts()->set_duration_ms(400);
  }
  next.set_part_target_ms(440);
  add(3);
  match.open = std::make_shared<feed::held_seal>(next);
  ASSERT_THAT(media_playlist(list_segments(match)), HasSubstr("3.m4s?part=0"));
  const std::string listed =
      media_playlist(derived_list(list_segments(match), {list_content::type::subtitles}));
  ASSERT_THAT(listed, HasSubstr("2.vtt"));
  EXPECT_NONFATAL_FAILURE(EXPECT_THAT(listed, HasSubstr("3.vtt")), "");
}

}  // namespace
}  // namespace touchline::manifest
