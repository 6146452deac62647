// Subtitles beside real video, uploaded to three simulated origins, and read as an edge reads them.
#include "manifest/subtitles.h"

#include <gmock/gmock.h>

#include "manifest/periods.h"
#include "media/subtitles/files.h"
#include "media/subtitles/webvtt.h"
#include "origin/ingest/requests/match_admin_requests.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "support/ffmpeg.h"
#include "three_origins.h"
#include "util/json.h"

namespace touchline::origin {
namespace {

using ::testing::ElementsAre;

std::vector<model::cue> cue(media::time_span when, std::string_view text) {
  media::cue_list list;
  list.add(when, text);
  return list.cues;
}

class Subtitles : public ::testing::Test {
 protected:
  static const testing::hls_output& video() {
    static const testing::hls_output made = testing::encode_hls(
        "-f lavfi -i testsrc=size=64x36:rate=5 -t 30 -c:v libx264 -preset ultrafast -pix_fmt yuv420p");
    return made;
  }

  /// Each upload goes to the next origin.
  template <class Make>
  int put(const Make& make) {
    const node_id id = turn++ % 3;
    std::variant<submission, publish_result> made = make(rig.at(id));
    return made.index() == 0 ? rig.ask(id, std::get<0>(std::move(made))).status : std::get<1>(made).status;
  }
  std::string new_folder() {
    const publish_result given = rig.ask(0, add_encoder(rig.at(0), "final", "truck"));
    return util::json::parse(given.text).at("encoder").get<std::string>() + "/";
  }
  void put_video(const std::string& folder, int number) {
    if (number == 0) {
      put([&](const publish_queue& at) {
        return upload_init(at, "final", {folder + "init.mp4"}, video().init);
      });
    }
    put([&](const publish_queue& at) {
      return upload_segment(at, "final", {fmt::format("{}v{}.m4s", folder, number)},
                            video().segments.at(number));
    });
  }
  int put_file(const segment_label& label, const std::string& bytes) {
    return put([&](const publish_queue& at) { return upload_subtitles(at, "final", label, bytes); });
  }
  void put_cue(const std::string& folder, const std::string& language, media::time_span when,
               const char* text) {
    EXPECT_EQ(put_file({.path = folder + "any.vtt",
                        .subtitles = media::read_subtitle_attributes("LANGUAGE=" + language)},
                       media::write_webvtt(cue(when, text))),
              201);
  }
  void put_playlist(const std::string& path, const std::string& text) {
    put([&](const publish_queue& at) {
      return upload_playlist(at, "final", path, media::read_playlist(text));
    });
  }
  void wait_a_period() { rig.world.run_for(2000 - ((rig.wall_ms() - began_ms) % 2000)); }
  void play(int first, int last) {
    for (int number = first; number <= last; ++number) {
      wait_a_period();
      put_video(main, number);
    }
    rig.world.run_for(500);
  }

  /// Each cue, after the number of each segment that has it.
  std::vector<std::string> shown(std::size_t track) {
    feed::match match;
    for (segment_number number = 0; number < sealed; ++number) {
      match.seals.push_back(std::make_shared<feed::held_seal>(rig.seal(0, number)));
    }
    std::vector<std::string> lines;
    for (const auto& held : match.seals) {
      for (const model::cue& each : manifest::cues_of(match, held->sealed, track)) {
        lines.push_back(
            fmt::format("{}: {}-{} {}", held->sealed.number(), each.start_ms(), each.end_ms(), each.text()));
      }
    }
    return lines;
  }

  three_origins rig;
  node_id turn = 0;
  std::string main = new_folder();
  millis began_ms = rig.wall_ms();
  segment_number sealed = 8;
};

TEST_F(Subtitles, a_cue_that_comes_just_after_its_video_keeps_its_time_and_a_later_one_its_length) {
  play(0, 2);
  put_cue(main, "en", {7000, 9000}, "early");
  play(3, 4);
  put_cue(main, "en", {7000, 9000}, "early");
  put_cue(main, "en", {9000, 9500}, "just late");
  play(5, 6);
  put_cue(main, "en", {10'000, 10'700}, "late");
  play(7, 7);
  EXPECT_THAT(shown(0), ElementsAre("3: 7000-9000 early", "4: 7000-9000 early", "4: 9000-9500 just late",
                                    "6: 12000-12700 late"));
}

TEST_F(Subtitles, late_cues_queue_only_behind_each_other) {
  put_cue(main, "en", {12'200, 13'000}, "timely");
  put_cue(main, "en", {14'200, 15'000}, "next");
  play(0, 5);
  put_cue(main, "en", {200, 1000}, "late");
  put_cue(main, "en", {4200, 5000}, "later");
  play(6, 7);
  EXPECT_THAT(shown(0), ElementsAre("5: 10000-10800 late", "5: 10800-11600 later", "6: 12200-13000 timely",
                                    "7: 14200-15000 next"));
}

TEST_F(Subtitles, a_long_cue_does_not_delay_those_under_it) {
  put_cue(main, "en", {1000, 15'000}, "sign");
  put_cue(main, "en", {2200, 3000}, "one");
  put_cue(main, "en", {4200, 5000}, "two");
  play(0, 7);
  EXPECT_THAT(shown(0), ::testing::IsSupersetOf({"1: 2200-3000 one", "2: 4200-5000 two"}));
}

TEST_F(Subtitles, a_repeat_is_known_for_as_long_as_a_late_cue_is_taken) {
  put_cue(main, "en", {200, 1000}, "once");
  play(0, 10);
  put_cue(main, "en", {200, 1000}, "once");
  play(11, 13);
  sealed = 14;
  EXPECT_THAT(shown(0), ElementsAre("0: 200-1000 once"));
}

TEST_F(Subtitles, a_lost_segment_costs_only_its_own_cues_and_those_are_listed) {
  put_cue(main, "en", {6200, 7000}, "lost");
  put_cue(main, "en", {28'200, 29'000}, "far ahead");
  play(0, 2);
  wait_a_period();
  play(4, 14);
  sealed = 14;
  EXPECT_THAT(shown(0), ElementsAre("13: 26200-27000 far ahead"));
  EXPECT_THAT(rig.feed(0).match("final")->video().encoders().left_out(),
              ElementsAre("subtitles whose video never came"));
}

TEST_F(Subtitles, a_restarted_encoders_tracks_keep_their_places_and_follow_the_timeline) {
  put_cue(main, "en", {500, 1000}, "one");
  put_cue(main, "es", {500, 1000}, "uno");
  play(0, 3);
  main = new_folder();
  rig.world.run_for(6000);
  put_cue(main, "es", {500, 1000}, "dos");
  play(0, 3);
  EXPECT_THAT(shown(0), ElementsAre("0: 500-1000 one"));
  EXPECT_THAT(shown(1), ElementsAre("0: 500-1000 uno", "4: 8500-9000 dos"));
  EXPECT_TRUE(rig.seal(0, 7).subtitles(0).track().absent());
  EXPECT_EQ(rig.seal(0, 7).period().SerializeAsString(), rig.seal(0, 0).period().SerializeAsString());
  EXPECT_EQ(manifest::media_end_ms(rig.seal(0, 7)), 16'000);
}

TEST_F(Subtitles, a_backups_are_shown_only_once_it_has_taken_over) {
  const std::string backup = new_folder();
  play(0, 0);
  for (int number = 0; number <= 11; ++number) {
    const media::time_span when{(number + 1) * millis{2000}, ((number + 1) * millis{2000}) + 500};
    put_cue(backup, "en", when, "backup");
    put_video(backup, number);
    wait_a_period();
    if (number < 3) {
      put_cue(main, "en", when, "main");
      put_video(main, number + 1);
    }
  }
  sealed = 6;
  EXPECT_THAT(shown(0), ElementsAre("1: 2000-2500 main", "2: 4000-4500 main", "3: 6000-6500 main",
                                    "4: 8000-8500 backup", "5: 10000-10500 backup"));
  EXPECT_EQ(rig.seal(0, 5).subtitles_size(), 1);
}

TEST_F(Subtitles, playlists_tell_apart_tracks_whose_names_differ_by_a_number) {
  const auto name = [](int track, int number) { return fmt::format("s_{}_{}.m4s", track, number); };
  for (int number = 0; number < 4; ++number) {
    wait_a_period();
    for (const int track : {1, 2}) {
      const media::time_span when{number * millis{2000}, (number + 1) * millis{2000}};
      put_file({main + name(track, number)},
               media::webvtt_fragment(cue(when, track == 1 ? "en" : "es"), when, 1));
      if (number < 2) {  // after that, the names say
        put_playlist(fmt::format("{}{}.m3u8", main, track),
                     fmt::format("#EXT-X-MAP:URI=\"s.mp4\"\n#EXTINF:2,\n{}\n{}", name(track, 0),
                                 number == 0 ? "" : "#EXTINF:2,\n" + name(track, 1)));
      }
    }
    put([&](const publish_queue& at) {
      return upload_subtitle_init(at, "final", main + "s.mp4", {.timescale = 1000});
    });
    put_playlist(main + "master.m3u8",
                 R"(#EXT-X-MEDIA:TYPE=SUBTITLES,LANGUAGE="spa",FORCED=YES,URI="2.m3u8")");
    put_video(main, number);
  }
  rig.world.run_for(500);
  sealed = 4;
  EXPECT_THAT(shown(0), ElementsAre("0: 0-2000 en", "1: 2000-4000 en", "2: 4000-6000 en", "3: 6000-8000 en"));
  EXPECT_THAT(shown(1), ElementsAre("0: 0-2000 es", "1: 2000-4000 es", "2: 4000-6000 es", "3: 6000-8000 es"));
  EXPECT_EQ(rig.seal(0, 3).subtitles(1).track().language(), "es");
  EXPECT_EQ(rig.seal(0, 3).subtitles(1).track().role(), model::forced_role);
}

TEST_F(Subtitles, timestamps_that_have_wrapped_round_find_their_video) {
  constexpr millis turn_ms = 95'443'718;
  put_cue(main, "en", {turn_ms + 2500, turn_ms + 3000}, "one");
  play(0, 7);
  EXPECT_THAT(shown(0), ElementsAre("1: 2500-3000 one"));
}

TEST_F(Subtitles, too_many_and_unreadable_ones_are_refused_and_cost_the_video_nothing) {
  const segment_label label{.path = main + "a.vtt",
                            .subtitles = media::read_subtitle_attributes("LANGUAGE=en")};
  EXPECT_EQ(put_file(label, "WEBVTT\n\nsoon --> later\nOne"), 422);
  const std::string far_ahead =
      media::write_webvtt(std::vector(100, cue({3'600'000, 3'601'000}, std::string(1000, 'a')).front()));
  EXPECT_EQ(put_file(label, far_ahead), 201);
  EXPECT_EQ(put_file(label, far_ahead), 409);
  play(0, 7);
  EXPECT_EQ(rig.seal(0, 7).number(), 7);
}

}  // namespace
}  // namespace touchline::origin
