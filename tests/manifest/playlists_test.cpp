#include <gmock/gmock.h>

#include "build_paths.h"
#include "manifest/hls.h"
#include "manifest/long_list.h"
#include "manifest/targets.h"
#include "util/files.h"

namespace touchline::manifest {
namespace {

using ::testing::EndsWith;
using ::testing::HasSubstr;
using ::testing::Not;

std::string live_playlist(const feed::match& match, const listing_options& options = {}) {
  return media_playlist(list_segments(match, options));
}

std::string master_of(const feed::match& match, std::string_view language = {},
                      const playlist_urls& urls = {{"a"}}) {
  return master_playlist(present(match, {language}), urls);
}

model::seal& add_segment(feed::match& match) {
  auto held = std::make_shared<feed::held_seal>();
  if (!match.seals.empty()) {
    *held = *match.seals.back();
  }
  held->sealed.set_number(match.next());
  held->sealed.set_time_ms(1799100000005 + millis{match.next()} * 2000);
  held->sealed.set_duration_ms(2000);
  held->sealed.set_target_duration_s(4);
  match.seals.push_back(held);
  return held->sealed;
}

TEST(playlists, a_restarted_encoder_gives_a_discontinuity_and_its_own_init) {
  feed::match match;
  add_segment(match).set_init_hash("\x01");
  add_segment(match).set_duration_ms(3520);
  model::seal& restarted = add_segment(match);
  restarted.set_init_hash("\x02");
  restarted.set_source_discontinuities(1);
  match.info.set_ended_ms(1);
  match.info.set_segment_count(3);
  EXPECT_EQ(live_playlist(match), R"(#EXTM3U
#EXT-X-VERSION:6
#EXT-X-TARGETDURATION:4
#EXT-X-SERVER-CONTROL:CAN-BLOCK-RELOAD=YES
#EXT-X-MEDIA-SEQUENCE:0
#EXT-X-DISCONTINUITY-SEQUENCE:0
#EXT-X-MAP:URI="init.mp4?v=01"
#EXT-X-PROGRAM-DATE-TIME:2027-01-04T22:00:00.005Z
#EXTINF:2.000,
0.m4s
#EXT-X-PROGRAM-DATE-TIME:2027-01-04T22:00:02.005Z
#EXTINF:3.520,
1.m4s
#EXT-X-DISCONTINUITY
#EXT-X-MAP:URI="init.mp4?v=02"
#EXT-X-PROGRAM-DATE-TIME:2027-01-04T22:00:04.005Z
#EXTINF:2.000,
2.m4s
#EXT-X-ENDLIST
)");
}

TEST(playlists, a_key_id_that_comes_again_with_another_iv_has_another_init) {
  feed::match match;
  match.info.mutable_choices()->mutable_protection()->set_cpix_url("https://keys.example");
  for (const char* iv : {"1", "2"}) {
    model::seal& added = add_segment(match);
    added.set_init_hash("v");
    added.mutable_keys()->mutable_current()->set_id("k");
    added.mutable_keys()->mutable_current()->set_iv(iv);
  }
  EXPECT_THAT(live_playlist(match),
              ::testing::AllOf(HasSubstr("v=76&key=6b&iv=31"), HasSubstr("v=76&key=6b&iv=32")));
}

TEST(playlists, a_delta_update_keeps_the_first_segments_numbers_and_a_discontinuity_after_the_skip) {
  feed::match match;
  while (match.next() < 400) {
    model::seal& added = add_segment(match);
    added.set_init_hash("\x01");
    added.set_source_discontinuities(static_cast<int>(added.number() >= 5) +
                                     static_cast<int>(added.number() >= 99) +
                                     static_cast<int>(added.number() >= 387));
  }
  EXPECT_THAT(media_playlist(list_changes(match, 0, match.find(7)->sealed)), HasSubstr(R"(
#EXT-X-MEDIA-SEQUENCE:7
#EXT-X-DISCONTINUITY-SEQUENCE:1
#EXT-X-SKIP:SKIPPED-SEGMENTS=380
#EXT-X-DISCONTINUITY
#EXT-X-MAP:URI="init.mp4?v=01"
#EXT-X-PROGRAM-DATE-TIME:2027-01-04T22:12:54.005Z
#EXTINF:2.000,
387.m4s
#EXTINF:2.000,
388.m4s
)"));
  EXPECT_THAT(media_playlist(list_changes(match, 0, match.find(390)->sealed)), Not(HasSubstr("SKIP")));
  const std::string whole = media_playlist(list_all(match, 0));
  EXPECT_THAT(whole, HasSubstr("MEDIA-SEQUENCE:0\n"));
  EXPECT_THAT(whole, HasSubstr("98.m4s\n#EXT-X-DISCONTINUITY\n#EXT-X-PROGRAM-DATE-TIME"));
}

TEST(playlists, a_discontinuity_that_slides_out_is_counted_in_the_sequence) {
  feed::match match;
  add_segment(match);
  add_segment(match).set_source_discontinuities(1);
  while (match.next() < 30) {
    add_segment(match);
  }
  EXPECT_THAT(live_playlist(match), HasSubstr("MEDIA-SEQUENCE:0\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n"));
  EXPECT_THAT(live_playlist(match), HasSubstr("0.m4s\n#EXT-X-DISCONTINUITY\n"));
  add_segment(match);
  EXPECT_THAT(live_playlist(match), HasSubstr("MEDIA-SEQUENCE:1\n#EXT-X-DISCONTINUITY-SEQUENCE:1\n"));
  EXPECT_THAT(live_playlist(match), Not(HasSubstr("#EXT-X-DISCONTINUITY\n")));
}

TEST(playlists, nodes_that_hold_more_or_less_of_the_past_give_the_same_text) {
  feed::match match;
  add_segment(match).set_duration_ms(9000);
  while (match.next() < 100) {
    add_segment(match);
  }
  const std::string whole = live_playlist(match);
  match.seals.erase(match.seals.begin(), match.seals.end() - 30);
  EXPECT_EQ(live_playlist(match), whole);
}

TEST(playlists, only_real_video_with_no_stated_limit_gets_room_for_a_late_cut) {
  model::catalogue choices;
  EXPECT_EQ(choose_target_duration_s(choices, 2000, false), 2U);
  EXPECT_EQ(choose_target_duration_s(choices, 480, true), 6U);
  EXPECT_EQ(choose_target_duration_s(choices, 10'010, true), 14U);
  EXPECT_EQ(choose_target_duration_s(choices, 2000, true, 4), 4U);
  EXPECT_EQ(choose_target_duration_s(choices, 5000, true, 4), 5U);
  choices.set_max_segment_s(2);
  EXPECT_EQ(choose_target_duration_s(choices, 2000, true, 4), 2U);
  EXPECT_EQ(choose_target_duration_s(choices, 2002, true), 2U);
  EXPECT_EQ(choose_target_duration_s(choices, 4000, true), 4U);
}

TEST(playlists, the_usual_segment_may_be_short_but_is_not_one_that_was_cut_short) {
  feed::match match;
  EXPECT_EQ(usual_segment_ms(match), 2000);
  for (const std::uint32_t duration_ms : {2000, 500, 500, 80}) {
    add_segment(match).set_duration_ms(duration_ms);
  }
  EXPECT_EQ(usual_segment_ms(match), 500);
}

TEST(playlists, long_segments_leave_the_list_well_before_they_expire) {
  feed::match match;
  while (match.next() < 30) {
    add_segment(match).set_duration_ms(15'000);
  }
  EXPECT_THAT(live_playlist(match), HasSubstr("MEDIA-SEQUENCE:19\n"));
  EXPECT_THAT(live_playlist(match, {.most = 30, .least = match.next() - 10}),
              HasSubstr("MEDIA-SEQUENCE:10\n"));
}

TEST(playlists, list_three_target_durations_however_long_that_is) {
  feed::match match;
  while (match.next() < 100) {
    add_segment(match).set_target_duration_s(30);
  }
  EXPECT_THAT(live_playlist(match), HasSubstr("MEDIA-SEQUENCE:55\n"));
}

TEST(playlists, the_end_waits_for_the_last_segment) {
  feed::match match;
  add_segment(match);
  match.info.set_ended_ms(1);
  match.info.set_segment_count(2);
  EXPECT_THAT(live_playlist(match), EndsWith("0.m4s\n"));
  add_segment(match);
  EXPECT_THAT(live_playlist(match), EndsWith("1.m4s\n#EXT-X-ENDLIST\n"));
}

TEST(playlists, the_master_has_one_like_variant_for_each_url) {
  feed::match match;
  match.newest_init = share(util::read_file(TOUCHLINE_SOURCE_DIR "/tests/media/sample/init.mp4"));
  EXPECT_EQ(master_of(match, "", {.sessions = {"http://a/v1/s/T", "http://b/v1/s/T"}}), R"(#EXTM3U
#EXT-X-VERSION:6
#EXT-X-STREAM-INF:BANDWIDTH=1000000,AVERAGE-BANDWIDTH=1000000,CODECS="avc1.64000a,mp4a.40.2",RESOLUTION=64x36
http://a/v1/s/T/live.m3u8
#EXT-X-STREAM-INF:BANDWIDTH=1000000,AVERAGE-BANDWIDTH=1000000,CODECS="avc1.64000a,mp4a.40.2",RESOLUTION=64x36
http://b/v1/s/T/live.m3u8
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1000000,AVERAGE-BANDWIDTH=1000000,CODECS="avc1.64000a",RESOLUTION=64x36,URI="http://a/v1/s/T/iframes.m3u8"
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1000000,AVERAGE-BANDWIDTH=1000000,CODECS="avc1.64000a",RESOLUTION=64x36,URI="http://b/v1/s/T/iframes.m3u8"
)");
}

model::track& add_track(model::seal& sealed, std::uint32_t height, std::uint64_t bits_per_s,
                        const char* language = "") {
  model::track& track = *sealed.add_tracks();
  track.set_kind(height != 0 ? model::video_track : model::audio_track);
  track.set_width(height * 16 / 9);
  track.set_height(height);
  track.set_codecs(height != 0 ? "avc1.64001f" : "mp4a.40.2");
  track.set_language(language);
  track.set_peak_bits_per_s(bits_per_s);
  track.mutable_media()->set_duration_ms(2000);
  return track;
}

TEST(playlists, can_start_at_a_given_segment) {
  feed::match match;
  for (int count = 0; count < 12; ++count) {
    add_segment(match).set_target_duration_s(6);
  }
  EXPECT_THAT(master_of(match, "", {{"a"}, 6}), HasSubstr("a/live.m3u8?from=6\n"));
  EXPECT_THAT(live_playlist(match, {.most = 6}), HasSubstr("MEDIA-SEQUENCE:6\n"));
}

TEST(playlists, say_where_to_start_in_the_media_playlist_and_only_while_live) {
  feed::match match;
  add_segment(match);
  EXPECT_THAT(master_of(match), Not(HasSubstr("EXT-X-START")));
  EXPECT_THAT(live_playlist(match), HasSubstr("\n#EXT-X-START:TIME-OFFSET=-6\n"));
  match.info.set_ended_ms(1);
  EXPECT_THAT(live_playlist(match), Not(HasSubstr("EXT-X-START")));
}

TEST(playlists, list_nothing_that_has_passed_retention_though_its_seal_is_held) {
  feed::match match;
  while (match.next() < 156) {
    add_segment(match);
  }
  EXPECT_THAT(live_playlist(match, {.least = 156}), HasSubstr("MEDIA-SEQUENCE:5\n"));
}

TEST(playlists, the_master_repeats_the_ladder_for_each_url_and_prefers_the_viewers_language) {
  feed::match match;
  model::seal& sealed = add_segment(match);
  add_track(sealed, 720, 3'000'000);
  add_track(sealed, 360, 800'000).set_absent(true);
  add_track(sealed, 0, 100'000, "pt-PT");
  add_track(sealed, 0, 64'000, "pt-BR");
  EXPECT_EQ(master_of(match, "pt-br", {.sessions = {"a", "b"}}), R"(#EXTM3U
#EXT-X-VERSION:6
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-1",NAME="pt-BR",LANGUAGE="pt-BR",DEFAULT=YES,AUTOSELECT=YES,URI="a/tracks/3/live.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-1",NAME="pt-PT",LANGUAGE="pt-PT",DEFAULT=NO,AUTOSELECT=YES,URI="a/tracks/2/live.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=3112288,AVERAGE-BANDWIDTH=3112288,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=1280x720,AUDIO="audio-1"
a/live.m3u8
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-2",NAME="pt-BR",LANGUAGE="pt-BR",DEFAULT=YES,AUTOSELECT=YES,URI="b/tracks/3/live.m3u8"
#EXT-X-MEDIA:TYPE=AUDIO,GROUP-ID="audio-2",NAME="pt-PT",LANGUAGE="pt-PT",DEFAULT=NO,AUTOSELECT=YES,URI="b/tracks/2/live.m3u8"
#EXT-X-STREAM-INF:BANDWIDTH=3112288,AVERAGE-BANDWIDTH=3112288,CODECS="avc1.64001f,mp4a.40.2",RESOLUTION=1280x720,AUDIO="audio-2"
b/live.m3u8
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=3012288,AVERAGE-BANDWIDTH=3012288,CODECS="avc1.64001f",RESOLUTION=1280x720,URI="a/iframes.m3u8"
#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=3012288,AVERAGE-BANDWIDTH=3012288,CODECS="avc1.64001f",RESOLUTION=1280x720,URI="b/iframes.m3u8"
)");
  EXPECT_THAT(master_of(match, "fr"), HasSubstr(R"("pt-PT",DEFAULT=YES)"));
}

TEST(playlists, a_track_with_no_stand_in_has_gaps_before_it_began_and_where_it_is_missing) {
  feed::match match;
  add_segment(match);
  model::seal& sealed = add_segment(match);
  add_track(sealed, 720, 1);
  add_track(sealed, 0, 1);
  EXPECT_THAT(live_playlist(match, {1}),
              HasSubstr("SEQUENCE:0\n#EXT-X-DISCONTINUITY-SEQUENCE:0\n#EXT-X-GAP\n"));
}

TEST(playlists, each_track_of_a_multiplex_lists_its_parts_and_reports_on_the_others) {
  feed::match match;
  model::seal& sealed = add_segment(match);
  sealed.set_init_hash("\x01");
  for (const std::uint32_t id : {1, 2, 3}) {
    model::track& track = *sealed.add_tracks();
    track.set_kind(id < 3 ? model::video_track : model::audio_track);
    track.mutable_media()->add_hashes("base");
    track.mutable_media()->set_id_in_multiplex(id);
  }
  for (const std::vector<std::uint32_t>& ids : {std::vector{1U, 2U, 3U}, {1, 2}}) {
    model::part& part = *sealed.add_parts();
    part.set_duration_ms(400);
    for (const std::uint32_t id : ids) {
      (*part.mutable_durations_us())[id] = id < 3 ? 400'000 : 405'333;
    }
  }
  EXPECT_THAT(live_playlist(match), ::testing::Not(HasSubstr("PART")))
      << "its encoder asked for whole playlists";
  sealed.set_part_target_ms(choose_part_target_ms(sealed));
  auto open = std::make_shared<feed::held_seal>(*match.seals.back());
  open->sealed.set_number(1);
  match.open = open;
  EXPECT_THAT(live_playlist(match), HasSubstr("PART-TARGET=0.440\n"));
  EXPECT_THAT(live_playlist(match), EndsWith(R"(#EXT-X-PART:DURATION=0.400,URI="1.m4s?part=0",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.400,URI="1.m4s?part=1"
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="1.m4s?part=2"
#EXT-X-RENDITION-REPORT:URI="tracks/1/live.m3u8",LAST-MSN=1,LAST-PART=1
#EXT-X-RENDITION-REPORT:URI="tracks/2/live.m3u8",LAST-MSN=1,LAST-PART=1
)"));
  EXPECT_THAT(live_playlist(match, {2}),
              EndsWith(R"(#EXT-X-PART:DURATION=0.405333,URI="1.m4s?part=0",INDEPENDENT=YES
#EXT-X-PART:DURATION=0.400,URI="1.m4s?part=1",GAP=YES
#EXT-X-PRELOAD-HINT:TYPE=PART,URI="1.m4s?part=2"
#EXT-X-RENDITION-REPORT:URI="../../live.m3u8",LAST-MSN=1,LAST-PART=1
#EXT-X-RENDITION-REPORT:URI="../../tracks/1/live.m3u8",LAST-MSN=1,LAST-PART=1
)"));
}

}  // namespace
}  // namespace touchline::manifest
