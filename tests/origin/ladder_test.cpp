// A ladder as ffmpeg writes it, uploaded to three simulated origins with parts of it late or lost.
#include <absl/strings/str_replace.h>
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "admin/match_gauges.h"
#include "admin/match_status.h"
#include "media/boxes.h"
#include "media/filler.h"
#include "media/fmp4.h"
#include "media/late_start.h"
#include "media/retiming.h"
#include "model/timeline.h"
#include "model/tracks.h"
#include "origin/encoder/identity.h"
#include "origin/encoder/status.h"
#include "origin/encoder/twins.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "sealed_tracks.h"
#include "support/ffmpeg.h"

namespace touchline::origin {
namespace {

using ::testing::ElementsAre;

/// H, M and L are pictures from high to low, and D is one whose segments last 2.2 s. X and Y have
/// segments of 6 s, and V starts 1.9 s late. G has a key frame every 1.92 s, so ffmpeg's first segment of
/// each 48 s has two. E, F and S are sound, as are the letters from a to o. Z is H in HEVC, T has one frame
/// in 2 s, and Q is sound in AC-3. P and U are pictures, and R is sound, whose timestamps count from 1970.
/// W is a picture that stops 0.4 s into its seventh segment. B has both picture and sound, and starts an hour
/// late.
testing::hls_output encode_stream(char name) {
  const auto picture = [](std::string_view source, double segment_s = 2) {
    return testing::encode_hls_every(
        segment_s,
        fmt::format("-f lavfi {} -t 60 -vsync passthrough -c:v libx264 -preset ultrafast -pix_fmt yuv420p",
                    source));
  };
  const auto sound = [](int hertz, int rate = 16'000, int seconds = 60) {
    return testing::encode_hls(
        fmt::format("-f lavfi -i sine=f={}:r={} -t {} -c:a aac", hertz, rate, seconds));
  };
  const auto from_1970 = [](testing::hls_output output) {
    for (std::string& segment : output.segments) {
      segment = media::with_late_start(
          segment, std::uint64_t{1'800'000'000} * media::read_init(output.init)->timescale);
    }
    return output;
  };
  switch (name) {
    case 'P':
      return from_1970(picture("-i testsrc=size=64x36:rate=5"));
    case 'U':
      return from_1970(picture("-i testsrc2=size=64x36:rate=5"));
    case 'R':
      return from_1970(sound(660));
    case 'H':
      return picture("-i testsrc=size=256x144:rate=5");
    case 'M':
      return picture("-i testsrc=size=128x72:rate=5");
    case 'L':
      return picture("-i testsrc=size=64x36:rate=5");
    case 'W':
      return picture("-i testsrc2=size=64x36:rate=5:duration=12.4");
    case 'D':
      return picture("-i testsrc=size=64x36:rate=5", 2.2);
    case 'X':
      return picture("-i testsrc=size=64x36:rate=5", 6);
    case 'Y':
      return picture("-i testsrc2=size=64x36:rate=5", 6);
    case 'V':
      return picture("-itsoffset 1.9 -i testsrc=size=64x36:rate=10");
    case 'G':
      return picture("-i testsrc=size=32x18:rate=25", 1.92);
    case 'B':
      return picture("-i testsrc=size=64x36:rate=5 -f lavfi -i sine=r=16000 -output_ts_offset 3600");
    case 'Z':
      return testing::encode_hls(
          "-f lavfi -i testsrc=size=256x144:rate=5 -t 24 -c:v libx265 -preset ultrafast -tune zerolatency "
          "-pix_fmt yuv420p -forced-idr 1 -x265-params log-level=error:pools=1");
    case 'T':
      return picture("-i testsrc=size=256x144:rate=0.5");
    case 'Q':
      return testing::encode_hls("-f lavfi -i sine=r=48000 -t 24 -c:a ac3");
    case 'E':
      return sound(440);
    case 'S':
      return sound(880);
    case 'F':
      return sound(440, 48'000, 50);
    default:
      return sound(10 * name, 16'000, 30);
  }
}

/// Those that have been asked for.
std::map<char, testing::hls_output>& encoded_streams() {
  static std::map<char, testing::hls_output> streams;
  return streams;
}

const testing::hls_output& ladder_stream(char name) {
  const auto found = encoded_streams().find(name);
  return found != encoded_streams().end() ? found->second : encoded_streams()[name] = encode_stream(name);
}

constexpr auto rung_names = testing::segment_names;

struct ladder_encoder {
  std::string streams = "HMLES";
  millis started_ms = 0;
  std::string folder;
  bool has_master = true;
  bool random_names = false;
  /// No playlist comes for this segment or a later one.
  int listed_until = std::numeric_limits<int>::max();
  /// As `touchline ingest` does.
  bool in_order = false;
  /// Each track's files come this long after the last track's.
  millis stagger_ms = 10;
  /// Its playlists say that it has ended.
  bool ends = false;
  /// How late each segment is uploaded. Nothing if it is lost.
  std::function<std::optional<millis>(char, int)> lateness_ms = [](char, int) { return 0; };
  /// It spends that time on an origin that does not answer, and says so.
  bool retries = false;
  /// How late playlists and inits are.
  std::function<millis()> other_lateness_ms = [] { return 0; };
  /// Tags for its master playlist, up to their URI, in place of the usual ones.
  std::map<char, std::string> tags;
  millis master_lateness_ms = 0;
  /// If it is not empty, each segment names its first frame in this source.
  std::string source;
  /// Its first segments start with a frame that other sources have too.
  int black_segments = 0;
  /// Which of the source's segments each of its own shows.
  std::function<int(int)> in_source = [](int number) { return number; };
  /// If it is set, each segment states when it was filmed, as if its timeline had no closed hole since then.
  std::optional<millis> filmed_from_ms;
  /// The segments of its first track that have filler.
  std::set<int> filler;
  /// Those of its last track that lack their sound.
  std::set<int> muted;
  /// The same for its second track.
  std::set<int> second_muted;

  [[nodiscard]] std::string segment(std::size_t track, int number) const {
    const std::string& bytes = ladder_stream(streams[track]).segments.at(number);
    if ((track + 1 == streams.size() && muted.contains(number)) ||
        (track == 1 && second_muted.contains(number))) {
      return media::marked_as_filler(bytes, false, 1);
    }
    return track == 0 && filler.contains(number) ? media::marked_as_filler(bytes) : bytes;
  }
  [[nodiscard]] std::string file(std::size_t track, int number) const {
    const std::string name = fmt::format("live_{}{}", track, number);
    return (random_names ? util::to_hex(util::sha256(name)) : name) + ".m4s";
  }
};

class Ladder : public ::testing::Test {
 protected:
  explicit Ladder(origin_layout where = {}) : rig(1, std::move(where)) {}

  void upload_at(millis at_ms, std::function<submission(const publish_queue&)> make) {
    plan.emplace(at_ms, [this, make = std::move(make)] {
      const node_id id = turn++ % origins_in_use;
      rig.send(id, make(rig.at(id)));
    });
  }
  void playlist_at(millis at_ms, const std::string& path, const media::hls_playlist& playlist) {
    upload_at(at_ms, [=](const publish_queue& at) { return upload_playlist(at, "final", path, playlist); });
  }
  static submission upload_of(const publish_queue& at, const ladder_encoder& from, std::size_t track,
                              int number) {
    const millis age_ms = from.retries ? from.lateness_ms(from.streams[track], number).value_or(0) : 0;
    const std::string shows = number < from.black_segments ? "black" : from.source;
    const auto filmed_ms =
        from.filmed_from_ms ? std::optional(*from.filmed_from_ms + (millis{2000} * number)) : std::nullopt;
    return upload_segment(
        at, "final",
        {.path = from.folder + from.file(track, number),
         .captured_ms = filmed_ms,
         .init_name = from.in_order ? fmt::format("init_{}.mp4", track) : "",
         .in_order = from.in_order,
         .source_frame = from.source.empty() ? "" : fmt::format("{}{}", shows, from.in_source(number)),
         .age_ms = age_ms},
        from.segment(track, number));
  }
  void encode_track(const ladder_encoder& from, std::size_t track, millis seconds) {
    const char name = from.streams[track];
    const std::map<char, millis> periods_ms{{'D', 2200}, {'X', 6000}, {'Y', 6000}};
    const millis period_ms = periods_ms.contains(name) ? periods_ms.at(name) : 2000;
    const millis first_ms = from.started_ms + period_ms + from.stagger_ms * static_cast<millis>(track);
    media::hls_playlist playlist{.init_uri = fmt::format("init_{}.mp4", track)};
    upload_at(first_ms - (from.in_order ? 100 : 1) + from.other_lateness_ms(), [=](const publish_queue& at) {
      return upload_init(at, "final", {from.folder + playlist.init_uri}, ladder_stream(name).init);
    });
    for (int number = 0; (number + 1) * period_ms <= seconds * 1000; ++number) {
      playlist.segment_uris.push_back(from.file(track, number));
      playlist.ended = from.ends && (number + 2) * period_ms > seconds * 1000;
      const millis due_ms = first_ms + (number * period_ms) + (name == 'G' ? 1840 - (80 * (number % 24)) : 0);
      if (const auto late_ms = from.lateness_ms(name, number)) {
        upload_at(due_ms + *late_ms,
                  [=](const publish_queue& at) { return upload_of(at, from, track, number); });
      }
      if (number < from.listed_until) {
        playlist_at(due_ms + 2 + from.other_lateness_ms(), fmt::format("{}live_{}.m3u8", from.folder, track),
                    playlist);
      }
    }
  }
  void encode(const ladder_encoder& from, millis seconds) {
    std::string master;
    for (std::size_t track = 0; track < from.streams.size(); ++track) {
      encode_track(from, track, seconds);
      const char name = from.streams[track];
      if (from.tags.contains(name)) {
        master += fmt::format("{},URI=\"live_{}.m3u8\"\n", from.tags.at(name), track);
        continue;
      }
      master += name == 'E' || name == 'Q' || name == 'R' || name == 'F' || name == 'S' || name >= 'a'
                    ? fmt::format("#EXT-X-MEDIA:LANGUAGE=\"{}\",URI=\"live_{}.m3u8\"\n",
                                  name == 'E' ? "ENG" : "ger", track)
                    : fmt::format("#EXT-X-STREAM-INF:BANDWIDTH=1\nlive_{}.m3u8\n", track);
    }
    if (from.has_master) {
      const millis after_ms = from.in_order ? from.stagger_ms * (std::ssize(from.streams) - 1) : 0;
      playlist_at(from.started_ms + 2100 + after_ms + from.master_lateness_ms, from.folder + "master.m3u8",
                  media::read_playlist(master));
    }
  }

  /// Runs the plan, and describes each track. A bar is a discontinuity, "-" none of the streams' segments,
  /// and "!" the wrong init.
  std::vector<std::string> play() {
    for (const auto& [at_ms, action] : std::exchange(plan, {})) {
      rig.world.run_for(began_ms + at_ms - rig.wall_ms());
      action();
    }
    rig.world.run_for(8000);
    return describe_tracks(rig, std::bind_front(&Ladder::label_of, this));
  }
  std::string label_of(const model::seal& sealed, track_id id) {
    std::string label;
    for (const std::string& hash : model::base_hashes(sealed, id)) {
      const std::string bytes = rig.read(0, hash);
      for (const auto& [name, output] : encoded_streams()) {
        const auto& segments = output.segments;
        if (const auto found = std::ranges::find(segments, bytes); found != segments.end()) {
          label +=
              fmt::format("{}{}{}{}", label.empty() ? "" : " ", name, found - segments.begin(),
                          rig.read(0, model::init_hash(sealed, id)) == ladder_stream(name).init ? "" : "!");
        }
      }
    }
    return label.empty() ? "-" : label;
  }
  static std::vector<std::string> whole(std::string_view streams, int last) {
    std::vector<std::string> tracks;
    for (const char name : streams) {
      tracks.push_back(rung_names(name, 0, last));
    }
    return tracks;
  }
  /// Where a track's segment starts and ends, by the bytes that viewers get.
  std::pair<millis, millis> served_ms(segment_number number, track_id id) {
    const model::seal sealed = rig.seal(0, number);
    const auto init = media::read_init(rig.read(0, model::init_hash(sealed, id))).value();
    const auto timing = media::read_segment(rig.read(0, model::base_hashes(sealed, id).at(0)), init).value();
    const millis start_ms = media::to_millis(timing.decode_time, init.timescale);
    return {start_ms, start_ms + timing.duration_ms};
  }
  const video_head& head() { return rig.feed(0).match("final")->video(); }
  millis sealed_ms(segment_number number) { return rig.seal(0, number).sealed_ms() - began_ms; }

  three_origins rig;
  millis began_ms = rig.wall_ms();
  std::multimap<millis, std::function<void()>> plan;
  node_id turn = 0;
  node_id origins_in_use = 3;
  ladder_encoder main;
};

TEST_F(Ladder, AllTracksShareEachSealAsSoonAsTheLastHasCome) {
  encode(main, 10);
  EXPECT_EQ(play(), whole("HMLES", 4));
  EXPECT_NEAR(sealed_ms(3), 8040, 100);
  const model::seal sealed = rig.seal(0, 4);
  EXPECT_EQ(sealed.tracks(1).width(), 128U);
  EXPECT_EQ(sealed.tracks(3).language(), "en");
  EXPECT_EQ(sealed.tracks(4).language(), "de");
}

TEST_F(Ladder, OfOneSegmentKeepsEveryTrackThoughTheFirstEndsBeforeTheOthersStart) {
  encode({.stagger_ms = 300, .ends = true}, 2);
  EXPECT_EQ(play(), whole("HMLES", 0));
}

TEST_F(Ladder, SoDoesARestartOfOneSegment) {
  encode({.ends = true}, 6);
  encode({.streams = "LMHSE", .started_ms = 7000, .stagger_ms = 300, .ends = true}, 2);
  auto expected = whole("HMLES", 2);
  for (std::string& track : expected) {
    track += " | " + rung_names(track[0], 0, 0);
  }
  EXPECT_EQ(play(), expected);
}

TEST_F(Ladder, ARepeatOfOneTracksFirstSegmentIsNotTakenForTheNextTracks) {
  main = {.streams = "HM", .stagger_ms = 1600, .master_lateness_ms = 1600};
  main.lateness_ms = [](char name, int number) { return name == 'M' && number > 0 ? -1600 : 0; };
  encode(main, 10);
  upload_at(2500, [this](const publish_queue& at) { return upload_of(at, main, 0, 0); });
  EXPECT_EQ(play(), whole("HM", 4));
}

TEST_F(Ladder, TheFirstSealWaitsWhileTracksKeepStarting) {
  main = {.streams = "HMES", .stagger_ms = 1100, .master_lateness_ms = 3300};
  main.lateness_ms = [this](char name, int number) {
    const millis together_ms =
        (number == 1 ? 1500 : 0) - (1100 * static_cast<millis>(main.streams.find(name)));
    return number == 0 ? 0 : together_ms;
  };
  encode(main, 10);
  EXPECT_EQ(play(), whole("HMES", 4));
}

TEST_F(Ladder, NeedsNoMasterPlaylistAndPutsVideoFirst) {
  encode({.streams = "EHL", .has_master = false}, 10);
  EXPECT_EQ(play(), whole("HLE", 4));
}

TEST_F(Ladder, TwoCommentariesMayBeTheSameBytes) {
  encode({.streams = "HEE"}, 10);
  EXPECT_EQ(play(), whole("HEE", 4));
  EXPECT_FALSE(rig.seal(0, 3).tracks(2).substituted());
}

TEST_F(Ladder, ALateSegmentIsWaitedForOnlyBriefly) {
  main.lateness_ms = [](char name, int number) {
    return name == 'M' ? std::array{0, 0, 1000, 0, 2500, 0, 0}.at(number) : 0;
  };
  encode(main, 14);
  auto expected = whole("HMLES", 6);
  expected[1] = "M0 M1 M2 M3 L4 M5 M6";
  EXPECT_EQ(play(), expected);
  EXPECT_LT(sealed_ms(4), 10'000 + 1800);
}

TEST_F(Ladder, ABacklogLosesNoTrack) {
  // Segments 3 to 7 are held back until the last of them is due, and then go one file after another.
  main.lateness_ms = [this](char name, int number) {
    const auto turn = static_cast<millis>(main.streams.find(name)) + (5 * millis{number - 3});
    return number < 3 || number > 7 ? 0 : (2000 * millis{7 - number}) + (30 * turn);
  };
  encode(main, 22);
  EXPECT_EQ(play(), whole("HMLES", 10));
}

TEST_F(Ladder, ATrackThatKeepsComingTooLateIsNotWaitedFor) {
  main.lateness_ms = [](char name, int number) { return name == 'M' && number > 2 ? 1800 : 0; };
  encode(main, 20);
  EXPECT_EQ(play().at(0), rung_names('H', 0, 9));
  EXPECT_NEAR(sealed_ms(8), 18'040, 100);
}

TEST_F(Ladder, ALostSegmentOfAnyTrackStopsNone) {
  main.lateness_ms = [](char name, int number) {
    const bool lost = std::string_view("MH.SL.E").at(number) == name;
    return lost ? std::nullopt : std::optional<millis>(0);
  };
  encode(main, 14);
  EXPECT_THAT(play(), ElementsAre("H0 M1 H2 H3 H4 H5 H6", "L0 M1 M2 M3 M4 M5 M6", "L0 L1 L2 L3 M4 L5 L6",
                                  "E0 E1 E2 E3 E4 E5 S6", "S0 S1 S2 E3 S4 S5 S6"));
}

/// Segment n of the stream at place n is lost.
auto losing(std::string_view names_by_number) {
  return [names_by_number](char name, int number) {
    return names_by_number.at(number) == name ? std::nullopt : std::optional<millis>(0);
  };
}

class LadderBetweenRegions : public Ladder {
 protected:
  LadderBetweenRegions() : Ladder({{"eu", "us", "asia"}, 150}) { origins_in_use = 1; }
};

TEST_F(LadderBetweenRegions, ALostSegmentOfAnyTrackMakesNoVideoTwoSecondsLate) {
  encode({.streams = "HLE", .lateness_ms = losing(".......H...L..")}, 28);
  ASSERT_EQ(play().at(2), rung_names('E', 0, 13));
  for (const segment_number lost : {7, 11}) {
    EXPECT_LT(sealed_ms(lost) - sealed_ms(lost - 1), 2 * segment_period_ms) << lost;
  }
}

TEST_F(Ladder, AnInitThatStartsLateKeepsItsHashWhenItIsSentAgain) {
  encode({.streams = "B"}, 14);
  upload_at(7990, [](const publish_queue& at) {
    return upload_init(at, "final", {"init_0.mp4"}, ladder_stream('B').init);
  });
  EXPECT_EQ(play().at(0), "B0! B1! B2! B3! B4! B5! B6!") << "the stored init lacks the late start";
  EXPECT_EQ(model::init_hash(rig.seal(0, 0), 0), model::init_hash(rig.seal(0, 6), 0));
  EXPECT_NEAR(sealed_ms(3), 8000, 200);
}

constexpr const char* described =
    R"(#EXT-X-MEDIA:TYPE=AUDIO,LANGUAGE="en",CHARACTERISTICS="public.accessibility.describes-video")";

TEST_F(Ladder, ATrackStandsInOnlyWithinItsCodec) {
  encode({.streams = "HZLQE", .lateness_ms = losing("..H.Z.E.Q.")}, 20);
  EXPECT_THAT(play(), ElementsAre("H0 H1 L2 " + rung_names('H', 3, 9),
                                  "Z0 Z1 Z2 Z3 - " + rung_names('Z', 5, 9), rung_names('L', 0, 9),
                                  rung_names('Q', 0, 7) + " - Q9", rung_names('E', 0, 5) + " - E7 E8 E9"));
}

TEST_F(Ladder, TheFirstTrackHasGapsWhileOnlyAnotherCodecComes) {
  encode({.streams = "HZ", .lateness_ms = losing("...HHHHH...")}, 22);
  play();
  int gaps = 0;
  for (segment_number number = 0; number < head().next(); ++number) {
    const model::seal sealed = rig.seal(0, number);
    gaps += model::is_gap(sealed, 0) ? 1 : 0;
    EXPECT_EQ(label_of(sealed, 0).front(), model::is_gap(sealed, 0) ? 'Z' : 'H');
  }
  EXPECT_GE(gaps, 3);
  EXPECT_EQ(label_of(rig.seal(0, head().next() - 1), 0), "H10");
}

TEST_F(Ladder, TheStatusNamesTheTracksThatABackupHasNothingFor) {
  encode({.streams = "HZLQE", .folder = "main/"}, 6);
  encode({.streams = "HE", .started_ms = 900, .folder = "backup/"}, 20);
  play();
  const auto shown = [this](segment_number number) {
    const admin::match_figures match{.newest = std::make_shared<model::seal>(rig.seal(0, number))};
    return match.to_json(0).value("empty_tracks", std::vector<std::string>());
  };
  EXPECT_THAT(shown(2), ElementsAre());
  EXPECT_THAT(shown(head().next() - 1),
              ElementsAre(::testing::StartsWith("track 1 (hev1."), "track 3 (ac-3)"));
}

TEST_F(Ladder, AnAudioDescriptionDoesNotStandInForTheCommentary) {
  encode({.streams = "HSE", .lateness_ms = losing("..E.."), .tags = {{'S', described}}}, 10);
  EXPECT_EQ(play().at(2), "E0 E1 - E3 E4");
  EXPECT_EQ(rig.seal(0, 4).tracks(1).role(), model::description_role);
}

TEST_F(Ladder, ARestartInAnotherOrderSwapsNoCodecsOrRoles) {
  const std::map<char, std::string> tags{{'S', described}, {'Q', R"(#EXT-X-MEDIA:LANGUAGE="en")"}};
  encode({.streams = "HZESQ", .folder = "first/", .tags = tags}, 6);
  encode({.streams = "ZHQSE", .started_ms = 7000, .folder = "second/", .tags = tags}, 10);
  auto expected = whole("HZESQ", 2);
  for (std::string& track : expected) {
    track += " | " + rung_names(track[0], 0, 4);
  }
  EXPECT_EQ(play(), expected);
}

TEST_F(Ladder, AMasterThatComesLateTakesAnAudioDescriptionOutOfTheCommentarysTrack) {
  const std::map<char, std::string> tags{{'E', "#EXT-X-MEDIA:TYPE=AUDIO"}, {'S', described}};
  encode({.streams = "HES", .folder = "first/", .tags = tags}, 6);
  encode(
      {.streams = "HSE", .started_ms = 7000, .folder = "second/", .tags = tags, .master_lateness_ms = 5000},
      12);
  play();
  const model::seal last = rig.seal(0, head().next() - 1);
  EXPECT_EQ(label_of(last, 1) + label_of(last, 2), "E5S5");
}

TEST_F(Ladder, TrickPlayAndOtherAnglesAreLeftOutAndListed) {
  encode({.streams = "TMHE",
          .lateness_ms = losing("....T..M......................"),
          .tags = {{'T', "#EXT-X-I-FRAME-STREAM-INF:BANDWIDTH=1"}, {'M', "#EXT-X-MEDIA:TYPE=VIDEO"}}},
         50);
  EXPECT_EQ(play(), whole("HE", 24));
  EXPECT_NEAR(sealed_ms(7), 16'030, 100);
  EXPECT_THAT(encoder_status_of(head()).left_out,
              ElementsAre("I-frame playlists", "other camera angles or versions of the picture"));
  EXPECT_EQ(encoder_status_of(head()).standby_encoders, 0U);
}

TEST_F(Ladder, ACommentaryIsSilentUntilARestartedEncodersSoundComes) {
  encode({.streams = "Ha"}, 14);
  encode({.streams = "Mb", .started_ms = 20'000, .lateness_ms = losing("bbb.....")}, 16);
  // The picture does not wait for a track that it has not seen yet, so b3 is too late.
  EXPECT_EQ(play().at(1), rung_names('a', 0, 6) + " | - - - - " + rung_names('b', 4, 7));
  for (segment_number number = 0; number < head().next(); ++number) {
    ASSERT_FALSE(model::is_gap(rig.seal(0, number), 1)) << number;
    const auto [start_ms, end_ms] = served_ms(number, 1);
    EXPECT_NEAR(end_ms - start_ms, 2000, 100) << number;
  }
}

TEST_F(Ladder, ALoneCommentaryThatIsLostIsSilentMeanwhile) {
  encode({.streams = "HE",
          .lateness_ms =
              [](char name, int number) {
                return name == 'E' && number == 2 ? std::nullopt : std::optional<millis>(0);
              }},
         10);
  EXPECT_THAT(play(), ElementsAre(rung_names('H', 0, 4), "E0 E1 - E3 E4"));
  EXPECT_NEAR(served_ms(2, 1).first, served_ms(1, 1).second, 1);
  EXPECT_NEAR(served_ms(2, 1).second, served_ms(3, 1).first, 100);
}

TEST_F(Ladder, APictureThatStartsLateKeepsItsSoundAndItsPlaceBesideIt) {
  encode({.streams = "EV", .stagger_ms = 1900}, 12);
  EXPECT_EQ(play().at(1), rung_names('E', 1, 5) + " -");
  for (segment_number number = 0; number < 5; ++number) {
    EXPECT_NEAR(served_ms(number, 0).first, 1900 + (2000 * number), 200);
    EXPECT_NEAR(rig.seal(0, number).time_ms() - began_ms, 1900 + (millis{2000} * number) - 10'350, 250);
  }
}

TEST_F(Ladder, TheMasterPlaylistOutranksTheTimeOfArrival) {
  encode({.streams = "EH", .stagger_ms = 1900}, 12);
  EXPECT_EQ(play(), whole("HE", 5));
}

TEST_F(Ladder, SoundWaitsForAPictureWithLongSegments) {
  encode({.streams = "XE"}, 24);
  EXPECT_THAT(play(), ElementsAre(rung_names('X', 0, 3), rung_names('E', 0, 11)));
  EXPECT_LE(rig.seal(0, 0).time_ms(), began_ms);
}

TEST_F(Ladder, InOrderOverAThinUplinkKeepsEveryTrack) {
  encode({.in_order = true, .stagger_ms = 470, .ends = true}, 12);
  EXPECT_EQ(play(), whole("HMLES", 5));
}

TEST_F(Ladder, InOrderOfOneSegmentKeepsEveryTrack) {
  encode({.in_order = true, .stagger_ms = 1000, .ends = true}, 2);
  EXPECT_EQ(play(), whole("HMLES", 0));
}

TEST_F(Ladder, InOrderLosesNothingToAStallBetweenItsTracks) {
  main.in_order = true;
  main.lateness_ms = [this](char name, int number) {
    const auto turn = static_cast<millis>(main.streams.find(name)) + (5 * millis{number - 2});
    return turn <= 0 || number > 8 ? 0 : (2000 * millis{8 - number}) + (50 * turn);
  };
  encode(main, 24);
  EXPECT_EQ(play(), whole("HMLES", 11));
}

TEST_F(Ladder, InOrderThatDiesBetweenItsTracksGivesWayToABackup) {
  encode({.streams = "HE",
          .folder = "main/",
          .in_order = true,
          .lateness_ms =
              [](char name, int number) {
                return name == 'E' && number == 2 ? std::nullopt : std::optional<millis>(0);
              }},
         6);
  encode({.streams = "MS", .started_ms = 900, .folder = "backup/", .in_order = true}, 16);
  EXPECT_THAT(play(), ElementsAre("H0 H1 | " + rung_names('M', 2, 7), "E0 E1 | " + rung_names('S', 2, 7),
                                  "| " + rung_names('S', 2, 7)));
  EXPECT_LT(sealed_ms(3), 6000 + 4500 + 500);
}

class HalfSent : public Ladder, public ::testing::WithParamInterface<std::tuple<char, millis>> {};

TEST_P(HalfSent, GivesWayToTheBackupsWholeSegment) {
  const auto [first_lost, backup_ms] = GetParam();
  main = {.folder = "main/", .in_order = true};
  main.lateness_ms = [this, first_lost](char name, int number) {
    return number == 4 && main.streams.find(name) >= main.streams.find(first_lost) ? std::nullopt
                                                                                   : std::optional<millis>(0);
  };
  encode(main, 10);
  encode({.started_ms = backup_ms, .folder = "backup/", .in_order = true}, 16);
  const std::vector<std::string> tracks = play();
  for (std::size_t id = 0; const char name : main.streams) {
    EXPECT_EQ(tracks.at(id++), rung_names(name, 0, 3) + " | " + rung_names(name, 2, 7));
  }
}

INSTANTIATE_TEST_SUITE_P(, HalfSent,
                         ::testing::Combine(::testing::Values('M', 'E', 'S'),
                                            ::testing::Values(3700, 4005, 4900)));

class Twins : public Ladder, public ::testing::WithParamInterface<unsigned> {
 protected:
  ladder_encoder twin(std::string streams, millis started_ms, const std::string& source = "truck") {
    return {.streams = std::move(streams),
            .started_ms = started_ms,
            .folder = encoder::new_id(head(), "twin") + "/",
            .in_order = !source.empty(),
            .source = source};
  }
  /// As `touchline ingest` does: a segment's tracks together, each until it is answered, and then the next.
  void send_backlog(const ladder_encoder& from, int number, int end,
                    const std::function<millis()>& pause_ms) {
    const auto unanswered = std::make_shared<std::size_t>(from.streams.size());
    for (std::size_t track = 0; track < from.streams.size() && number < end; ++track) {
      persist(from, track, number, pause_ms(), [=, this] {
        if (--*unanswered == 0) {
          send_backlog(from, number + 1, end, pause_ms);
        }
      });
    }
  }
  void persist(const ladder_encoder& from, std::size_t track, int number, millis pause_ms,
               const std::function<void()>& answered) {
    rig.world.at(rig.world.now_ms() + pause_ms, [=, this] {
      publish_queue& at = rig.at(turn++ % 3);
      at.submit(upload_of(at, from, track, number), [=, this](const publish_result& result) {
        result.status < 500 ? answered() : persist(from, track, number, 150, answered);
      });
    });
  }
  /// The live one loses its source for 14 s while the other reaches no origin. It closes that hole within
  /// segment 7, which thus has a name of its own.
  void skip_and_return(millis live_segments, millis back_ms) {
    ladder_encoder live = twin("PR", 0);
    live.in_source = [](int number) { return number == 7 ? -1 : number + (number < 7 ? 0 : 7); };
    live.lateness_ms = [](char, int number) { return number < 7 ? 0 : 14'000; };
    ladder_encoder other = twin("UR", 100);
    other.lateness_ms = [back_ms](char, millis number) {
      return number < 6 ? 0 : std::max<millis>(back_ms + (40 * (number - 6)) - (2000 * (number + 1)), 0);
    };
    other.retries = true;
    live.filmed_from_ms = other.filmed_from_ms = began_ms;
    encode(live, 2 * live_segments);
    encode(other, 46);
  }
  std::vector<std::string> play_unbroken() {
    std::vector<std::string> tracks = play();
    for (std::string& track : tracks) {
      track = absl::StrReplaceAll(track, {{"| ", ""}});
    }
    EXPECT_EQ(encoder_status_of(head()).discontinuities, 0U);
    return tracks;
  }
};

/// Each stalls at random and then sends its backlog, and one dies between two of its tracks.
TEST_P(Twins, GiveEverySegmentOnceAsSoonAsEitherHasAllItsTracks) {
  constexpr int segments = 20;
  std::mt19937 random(GetParam());
  std::vector<millis> soonest_ms(segments, std::numeric_limits<millis>::max());
  for (unsigned index = 0; index < 2; ++index) {
    ladder_encoder each = twin("HMLES", index * static_cast<millis>(50 + (random() % 3000)));
    const int dies_at = index == GetParam() % 2 ? static_cast<int>(40 + (random() % 40)) : 1000;
    std::vector<millis> late_ms{0, 0, 0, 0, 0};
    while (late_ms.size() < segments) {
      late_ms.push_back(std::max<millis>(late_ms.back() - 1900,
                                         random() % 4 == 0 ? static_cast<millis>(random() % 7000) : 0));
    }
    for (int number = 0; number < std::min(segments, dies_at / 5); ++number) {
      soonest_ms[number] =
          std::min(soonest_ms[number], each.started_ms + (2000 * (number + 1)) + late_ms[number]);
    }
    each.lateness_ms = [&](char name, int number) {
      return (number * 5) + static_cast<int>(each.streams.find(name)) < dies_at
                 ? std::optional(late_ms[number])
                 : std::nullopt;
    };
    encode(each, 2 * segments);
  }
  ASSERT_EQ(play_unbroken(), whole("HMLES", segments - 1));
  for (int number = 4; number < segments; ++number) {
    EXPECT_LE(sealed_ms(number), soonest_ms[number] + encoder::twin_wait_ms + 300) << number;
  }
}

/// No origin has answered for 40 s, and one works off its backlog much faster than the other. Its filler
/// keeps it from taking over until it is far ahead.
TEST_P(Twins, LoseNothingWhenEitherRunsFarAheadWithItsBacklog) {
  const std::string streams = GetParam() % 3 == 0 ? "L" : "HLE";
  for (unsigned index = 0; index < 2; ++index) {
    ladder_encoder each = twin(streams, millis{100} * index);
    const bool is_fast = index == GetParam() % 2;
    each.filler = is_fast ? std::set{7, 8, 9} : std::set<int>{};
    encode(each, 12);
    plan.emplace(is_fast ? 52'000 : 51'000, [=, this] {
      send_backlog(each, 6, 30,
                   [=, this] { return is_fast ? rig.world.between(0, 50) : rig.world.between(500, 900); });
    });
  }
  plan.emplace(80'000, [] {});
  EXPECT_EQ(play_unbroken(), whole(streams, 29));
}

INSTANTIATE_TEST_SUITE_P(, Twins, ::testing::Range(0U, 30U));

class FarTwins : public LadderBetweenRegions {
 protected:
  ladder_encoder twin() {
    return {.streams = "HLE",
            .folder = encoder::new_id(head(), "twin") + "/",
            .in_order = true,
            .stagger_ms = 0,
            .source = "feed"};
  }
};

TEST_F(FarTwins, TimeSpentOnALostOriginCountsAsWaitingForTheLiveEncoder) {
  encode(twin(), 12);
  ladder_encoder other = twin();
  other.started_ms = 100;
  other.lateness_ms = [](char, int number) { return number == 6 ? 1100 : 0; };
  other.retries = true;
  encode(other, 20);
  ASSERT_EQ(play().at(0), rung_names('H', 0, 5) + " | " + rung_names('H', 6, 9));
  EXPECT_LT(sealed_ms(6) - 15'200, 3 * rig.layout.rtt_ms)
      << "its bytes take a round trip, and its first track one";
}

/// As when another origin has confirmed the inits first. Each write can cost the live encoder's seal its
/// turn.
TEST_F(FarTwins, FirstSegmentsThatWaitBehindTheirInitsShareTheirWrites) {
  ladder_encoder starting = twin();
  starting.streams = "Labcdefghijk";
  starting.listed_until = 0;
  encode(starting, 2);
  plan.emplace(3200, [this] { EXPECT_EQ(head().encoders().runs_size(), 12); });
  play();
}

TEST_F(FarTwins, AnOriginTakesALadderAfterAnElectionWithoutReadingEtcdFirst) {
  rig.etcd(0).one_way_ms += rig.layout.rtt_ms / 2;  // the leader is elsewhere
  ladder_encoder live = twin();
  live.lateness_ms = [](char, int number) { return number == 6 ? 1500 : 0; };
  encode(live, 20);
  plan.emplace(13'000, [this] { rig.etcd(0).reachable = false; });
  plan.emplace(15'500, [this] { rig.etcd(0).reachable = true; });
  plan.emplace(15'501, [this] { EXPECT_FALSE(rig.feed(0).current()); });
  ASSERT_EQ(play().at(0), rung_names('H', 0, 9));
  EXPECT_LT(sealed_ms(6) - 15'500, 4 * rig.layout.rtt_ms)
      << "its bytes take a round trip, and its first track two";
}

TEST_F(Twins, AreKnownByTimestampsThatCountFrom1970) {
  ladder_encoder live = twin("PR", 0, "");
  live.lateness_ms = [](char, int number) { return number == 4 ? std::nullopt : std::optional<millis>(0); };
  encode(live, 30);
  encode(twin("UR", 2700, ""), 16);
  EXPECT_THAT(play(), ElementsAre(rung_names('P', 0, 3) + " | U4 | " + rung_names('P', 5, 14),
                                  rung_names('R', 0, 3) + " | R4 | " + rung_names('R', 5, 14)));
  EXPECT_EQ(encoder_status_of(head()).discontinuities, 0U);
}

TEST_F(Twins, OfWhichOneLacksARenditionChangePlacesOnlyOnceTheOtherHasStopped) {
  ladder_encoder live = twin("HLE", 0);
  live.lateness_ms = [](char, int number) { return number < 3 ? 0 : 1500; };
  encode(live, 16);
  encode(twin("LE", 100), 24);
  EXPECT_EQ(play().at(0), rung_names('H', 0, 7) + " | " + rung_names('L', 8, 11));
}

TEST_F(Twins, AreNotEncodersOfTwoSourcesWithTheSameTimestamps) {
  ladder_encoder live = twin("HE", 0);
  live.lateness_ms = [](char, int number) { return number < 3 ? 0 : 1500; };
  encode(live, 24);
  encode(twin("HE", 100, "studio"), 24);
  EXPECT_EQ(play(), whole("HE", 11));
}

TEST_F(Twins, AreNotEncodersOfTwoSourcesThatBeganWithBlack) {
  ladder_encoder live = twin("LE", 0);
  ladder_encoder other = twin("WE", 100, "studio");
  live.black_segments = other.black_segments = 3;
  live.lateness_ms = [](char, int number) { return number < 4 ? 0 : 1500; };
  encode(live, 24);
  encode(other, 12);
  EXPECT_EQ(play(), whole("LE", 11));
}

TEST_P(Twins, GoOnlyForwardWhenOneReturnsWithWhatTheLiveOneHasSkipped) {
  skip_and_return(16, 30'200 + (200 * millis{GetParam()}));
  EXPECT_EQ(play(), whole("PR", 15));
}

/// P7 ends where U14 does. Its capture time is 14 s early, as `ingest` is not yet sure of the hole.
TEST_F(Twins, known_issue_one_goes_back_if_the_other_dies_just_after_it_has_skipped) {
  skip_and_return(8, 30'200);
  const std::string picture = play().at(0);
  EXPECT_THAT(picture, ::testing::StartsWith(rung_names('P', 0, 7)));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(picture, rung_names('P', 0, 7) + " | " + rung_names('U', 15, 22)),
                          "P7 | U8");
}

/// As after a signal, or when its source hangs up. Even seeds stop the live one, and odd seeds its twin.
TEST_P(Twins, LoseNothingToTheShortLastSegmentOfEither) {
  std::mt19937 random(GetParam());
  const auto behind_ms = static_cast<millis>(50 + (random() % 5000));
  const bool live_stops = GetParam() % 2 == 0;
  ladder_encoder stopping = twin("WE", live_stops ? 0 : behind_ms % 1000);
  stopping.lateness_ms = [](char, int number) { return number == 6 ? -1600 : 0; };
  encode(stopping, 14);
  encode(twin("LE", live_stops ? behind_ms : -50), 24);
  EXPECT_EQ(play_unbroken().at(0),
            live_stops ? rung_names('W', 0, 5) + " " + rung_names('L', 6, 11) : rung_names('L', 0, 11));
}

TEST_P(Twins, GiveFillerOnlyWhereBothHaveIt) {
  std::mt19937 random(GetParam());
  const auto behind_ms = static_cast<millis>(50 + (random() % 5000));
  std::array both{twin("LE", 0), twin("LE", behind_ms)};
  std::string expected = rung_names('L', 0, 5);
  for (int number = 6; number < 24; ++number) {
    for (ladder_encoder& each : both) {
      if (random() % 3 == 0) {
        each.filler.insert(number);
      }
    }
    const bool in_both = both[0].filler.contains(number) && both[1].filler.contains(number);
    expected += in_both ? " -" : fmt::format(" L{}", number);
  }
  encode(both[0], 48);
  encode(both[1], 48);
  ASSERT_THAT(play_unbroken(), ElementsAre(expected, rung_names('E', 0, 23)));
  for (int number = 6; number < 24; ++number) {
    EXPECT_LE(sealed_ms(number), (2000 * (number + 1)) + behind_ms + encoder::twin_wait_ms + 300) << number;
  }
}

TEST_P(Twins, GiveTheSoundThatEitherHas) {
  std::mt19937 random(GetParam());
  std::array both{twin("LES", 0), twin("LES", static_cast<millis>(50 + (random() % 5000)))};
  for (int number = 6; number < 24; number += 5) {
    ladder_encoder& struck = both.at(random() % 2);
    struck.muted.insert({number, number + static_cast<int>(random() % 2)});
  }
  encode(both[0], 48);
  encode(both[1], 48);
  EXPECT_EQ(play_unbroken(), whole("LES", 23));
}

TEST_F(Twins, DoNotKeepWaitingForACommentaryThatBothLackAndStillPreferAPicture) {
  std::array both{twin("LE", 0), twin("LE", 1500)};
  both[0].filler = {12};
  for (ladder_encoder& each : both) {
    std::ranges::copy(std::views::iota(6, 14), std::inserter(each.muted, each.muted.end()));
    encode(each, 28);
  }
  EXPECT_EQ(play_unbroken().at(0), rung_names('L', 0, 13));
  for (int number = 7; number < 12; ++number) {
    EXPECT_LE(sealed_ms(number), (2000 * (number + 1)) + 100) << number;
  }
}

TEST_P(Twins, PutOnesPictureWithTheOthersSound) {
  std::mt19937 random(GetParam());
  std::array both{twin("LES", 0), twin("LES", static_cast<millis>(50 + (random() % 5000)))};
  for (const int number : {6, 10, 14}) {
    const std::size_t blind = random() % 2;
    both.at(blind).filler.insert(number);
    both.at(1 - blind).muted.insert(number);
  }
  encode(both[0], 36);
  encode(both[1], 36);
  EXPECT_EQ(play_unbroken(), whole("LES", 17));
  for (int number = 6; number < 18; ++number) {
    EXPECT_LE(sealed_ms(number), (2000 * (number + 1)) + both[1].started_ms + encoder::twin_wait_ms + 300)
        << number;
  }
}

TEST_P(Twins, GiveBothCommentariesThoughEachLacksOne) {
  std::mt19937 random(GetParam());
  std::array both{twin("LES", 0), twin("LES", static_cast<millis>(50 + (random() % 5000)))};
  both.at(GetParam() % 2).muted = both.at(1 - (GetParam() % 2)).second_muted = {6, 7, 8, 12};
  encode(both[0], 32);
  encode(both[1], 32);
  EXPECT_EQ(play_unbroken(), whole("LES", 15));
}

/// Even seeds have the live one lack the sound, and odd seeds the picture.
TEST_P(Twins, MoveLentSoundToThePlaceOfTheSilence) {
  const millis behind_ms = 100 * (1 + millis{GetParam()});
  ladder_encoder deaf = twin("LE", GetParam() % 2 == 0 ? 0 : behind_ms);
  ladder_encoder blind = twin("PR", behind_ms - deaf.started_ms);
  deaf.muted = blind.filler = {6};
  blind.tags['R'] = R"(#EXT-X-MEDIA:LANGUAGE="ENG")";
  encode(deaf, 20);
  encode(blind, 20);
  EXPECT_THAT(play_unbroken().at(0), ::testing::HasSubstr(" L6 "));
  const std::string lent = rig.read(0, model::base_hashes(rig.seal(0, 6), 1).at(0));
  EXPECT_TRUE(media::find_box(lent, {"mdat"}) ==
              media::find_box(ladder_stream('R').segments.at(6), {"mdat"}));
  const auto served = [this](segment_number number) {
    const model::seal sealed = rig.seal(0, number);
    const auto& moves = model::retimings(sealed, 1);
    const std::string bytes = media::retime(rig.read(0, model::base_hashes(sealed, 1).at(0)),
                                            std::vector(moves.begin(), moves.end()), 16'000);
    return media::read_fragments(bytes).tracks.at(0);
  };
  for (const segment_number number : {5, 6, 7}) {
    EXPECT_EQ(served(number).decode_time + served(number).duration, served(number + 1).decode_time) << number;
  }
}

TEST_F(Twins, LendNoSoundOfAnotherLanguageFormatOrSource) {
  ladder_encoder live = twin("LE", 0);
  live.muted = {6};
  encode(live, 20);
  for (ladder_encoder other : {twin("LS", 100), twin("LF", 150), twin("LR", 200, "studio")}) {
    other.filler = {6};
    other.tags['F'] = other.tags['R'] = R"(#EXT-X-MEDIA:LANGUAGE="ENG")";
    encode(other, 20);
  }
  EXPECT_EQ(play_unbroken().at(0), rung_names('L', 0, 9));
  EXPECT_EQ(rig.read(0, model::base_hashes(rig.seal(0, 6), 1).at(0)), live.segment(1, 6));
}

TEST_F(Twins, GiveThePictureSoonIfTheOthersSoundNeverComes) {
  std::array both{twin("LE", 0), twin("LE", 100)};
  both[0].muted = both[1].filler = {6};
  both[1].lateness_ms = [](char name, int number) {
    return name == 'E' && number >= 6 ? std::nullopt : std::optional<millis>(0);
  };
  encode(both[0], 20);
  encode(both[1], 14);
  EXPECT_THAT(play_unbroken(),
              ElementsAre(rung_names('L', 0, 9), rung_names('E', 0, 5) + " - " + rung_names('E', 7, 9)));
  EXPECT_LE(sealed_ms(6), 14'100 + encoder::twin_wait_ms + 300);
}

TEST_F(Twins, ATakeoverDoesNotCountInTheMatchsGaugeOfDiscontinuities) {
  encode(twin("LE", 0), 10);
  encode(twin("LE", 100), 16);
  play_unbroken();
  admin::match_gauges gauges;
  gauges.set({.name = "final",
              .newest = std::make_shared<model::seal>(rig.seal(0, 7)),
              .twin_takeovers = rig.feed(0).matches().begin()->second.video().twin_takeovers()},
             0, false, false);
  EXPECT_THAT(util::metrics_text(),
              ::testing::HasSubstr(R"(touchline_match_source_discontinuities{match="final"} 0)"));
}

TEST_F(Twins, GiveFillerIfTheOtherHasStoppedOrLacksATrack) {
  ladder_encoder live = twin("HLE", 0);
  live.filler = {5, 10};
  encode(live, 28);
  encode(twin("LE", 100), 20);
  EXPECT_EQ(play().at(0),
            rung_names('H', 0, 4) + " - " + rung_names('H', 6, 9) + " - " + rung_names('H', 11, 13));
  EXPECT_LE(sealed_ms(5), 12'000 + 2500);
  EXPECT_LE(sealed_ms(10), 22'000 + 3000);
}

TEST_F(Twins, GiveAShortLastSegmentIfTheOtherBringsNoMore) {
  ladder_encoder live = twin("WE", 0);
  live.lateness_ms = [](char, int number) { return number == 6 ? -1600 : 0; };
  encode(live, 14);
  encode(twin("LE", 100), 12);
  EXPECT_EQ(play().at(0), rung_names('W', 0, 6));
}

TEST_F(Ladder, ABackupThatKeepsRestartingTakesNothingFromTheLiveEncoder) {
  encode({.folder = "main/", .in_order = true}, 58);
  for (millis start = 0; start < 16; ++start) {
    encode({.started_ms = 3000 * (start + 1), .folder = fmt::format("backup{}/", start), .in_order = true},
           2);
  }
  EXPECT_EQ(play(), whole("HMLES", 28));
  EXPECT_EQ(rig.seal(0, 28).tracks(4).language(), "de");
}

TEST_F(Ladder, ATakeoverWithLongSegmentsLosesAtMostTwoAndAHalfSeconds) {
  encode({.streams = "X", .folder = "main/"}, 24);
  encode({.streams = "Y", .started_ms = 5000, .folder = "backup/"}, 42);
  EXPECT_THAT(play(), ElementsAre(rung_names('X', 0, 3) + " | " + rung_names('Y', 3, 6)));
}

TEST_F(Ladder, ATakeoverLosesNoMoreBecauseTheLiveEncodersLastSegmentWasLate) {
  encode({.streams = "X",
          .folder = "main/",
          .lateness_ms = [](char, int number) { return number == 3 ? 3000 : 0; }},
         24);
  encode({.streams = "Y", .started_ms = 5000, .folder = "backup/"}, 42);
  EXPECT_THAT(play(), ElementsAre(rung_names('X', 0, 3) + " | " + rung_names('Y', 3, 6)));
}

TEST_F(Ladder, ATrackThatRestartsAloneStandsByAndIsNotWaitedFor) {
  encode({.streams = "HM",
          .lateness_ms =
              [](char name, int number) {
                return name == 'H' && number > 2 ? std::nullopt : std::optional<millis>(0);
              }},
         20);
  encode({.streams = "H", .started_ms = 7000, .has_master = false}, 12);
  EXPECT_THAT(play(), ElementsAre("H0 H1 H2 " + rung_names('M', 3, 9), rung_names('M', 0, 9)));
  EXPECT_NEAR(sealed_ms(8), 18'010, 100);
}

TEST_F(Ladder, ARestartKeepsEachTracksIndex) {
  encode(main, 6);
  encode({.streams = "LHSE", .started_ms = 7000}, 10);
  const auto before_and_after = [](char before, char after) {
    return rung_names(before, 0, 2) + " | " + rung_names(after, 0, 4);
  };
  EXPECT_THAT(play(),
              ElementsAre(before_and_after('H', 'H'), before_and_after('M', 'L'), before_and_after('L', 'L'),
                          before_and_after('E', 'E'), before_and_after('S', 'S')));
  EXPECT_TRUE(rig.seal(0, 7).tracks(1).absent());
}

TEST_F(Ladder, ARestartWithTheVerySameBytesIsPlayed) {
  encode(main, 6);
  encode({.started_ms = 7000}, 10);
  auto expected = whole("HMLES", 2);
  for (std::string& track : expected) {
    track += " | " + rung_names(track[0], 0, 4);
  }
  EXPECT_EQ(play(), expected);
}

TEST_F(Ladder, SoundThatIsCutMoreOftenThanThePictureLosesNothing) {
  encode({.streams = "DE"}, 44);
  EXPECT_THAT(play(), ElementsAre(rung_names('D', 0, 19), rung_names('E', 0, 21)));
}

TEST_F(Ladder, EachPictureHasItsOwnSoundThoughKeyFramesComeMoreOftenThanTheSoundIsCut) {
  encode({.streams = "GF"}, 48);
  EXPECT_EQ(play(), whole("GF", 23));
}

TEST_F(Ladder, AnEncoderThatDeliversInBurstsIsNotReplacedBetweenThem) {
  encode({.streams = "H",
          .folder = "main/",
          .lateness_ms = [](char, int number) { return (2 - (number % 3)) * 1900; }},
         36);
  encode({.streams = "M", .started_ms = 9100, .folder = "backup/"}, 24);
  EXPECT_EQ(play(), whole("H", 17));
}

class BackupLadder : public Ladder, public ::testing::WithParamInterface<std::tuple<millis, bool>> {};

TEST_P(BackupLadder, StandsByAndTakesOverWhole) {
  const auto [started_ms, has_master] = GetParam();
  encode({.folder = "main/", .has_master = has_master}, 10);
  encode({.started_ms = started_ms, .folder = "backup/", .has_master = has_master}, 24);
  auto expected = whole("HMLES", 4);
  for (std::string& track : expected) {
    track += " | " + rung_names(track[0], static_cast<int>((11'500 - started_ms) / 2000), 11);
  }
  EXPECT_EQ(play(), expected);
}

INSTANTIATE_TEST_SUITE_P(, BackupLadder,
                         ::testing::Combine(::testing::Values(15, 900, 5000), ::testing::Bool()));

class ShuffledLadder : public Ladder, public ::testing::WithParamInterface<unsigned> {};

TEST_P(ShuffledLadder, NeverMixesTracks) {
  std::mt19937 random(GetParam());
  main.random_names = GetParam() % 2 == 1;
  main.other_lateness_ms = [&random] { return static_cast<millis>(random() % 2 == 0 ? random() % 1100 : 0); };
  main.lateness_ms = [this](char, int) { return main.other_lateness_ms(); };
  encode(main, 20);
  EXPECT_EQ(play(), whole("HMLES", 9));
}

TEST_F(Ladder, ASegmentThatCouldBeOfEitherCommentaryIsLeftOut) {
  encode({.streams = "HES",
          .random_names = true,
          .listed_until = 3,
          .lateness_ms = [](char name, int number) { return name == 'E' && number == 3 ? 9 : 0; }},
         8);
  EXPECT_THAT(play(), ElementsAre(rung_names('H', 0, 3), "E0 E1 E2 -", "S0 S1 S2 -"));
}

TEST_F(Ladder, WithAnIdNeedsNoMasterPlaylistToTellItsTracksFromABackups) {
  const auto new_folder = [this] { return encoder::new_id(head(), "truck") + "/"; };
  encode({.streams = "XY", .folder = new_folder(), .has_master = false}, 24);
  encode({.streams = "E", .started_ms = 4015, .folder = new_folder(), .has_master = false}, 20);
  EXPECT_EQ(play(), whole("XY", 3));
}

class ManyTracks : public Ladder, public ::testing::WithParamInterface<unsigned> {};

/// Segment 3 of track 1 is live_13, and of track 10 live_103. live_110 is of track 11, and later of track 1.
TEST_P(ManyTracks, AreNotMixedUpByTheirNames) {
  std::mt19937 random(GetParam());
  main.streams = std::string("Labcdefghijklmno").substr(0, GetParam() % 2 == 0 ? 12 : 16);
  main.other_lateness_ms = [&random] { return static_cast<millis>(random() % (1 + (100 * GetParam()))); };
  main.lateness_ms = [this](char, int) { return main.other_lateness_ms(); };
  encode(main, 28);
  EXPECT_EQ(play(), whole(main.streams, 13));
}

INSTANTIATE_TEST_SUITE_P(, ManyTracks, ::testing::Range(0U, 4U));

/// ffmpeg's DASH muxer sends its inits as it starts, and a manifest after each segment of its first track. It
/// does not wait for answers, so a round of uploads is taken in any order.
TEST_P(ShuffledLadder, FromOneManifestLosesNoTrack) {
  std::mt19937 random(GetParam());
  const auto soon_after = [&random](millis at_ms) { return at_ms + static_cast<millis>(random() % 100); };
  for (int number = 0; number < 4; ++number) {
    const millis due_ms = 2000 * millis{number + 1};
    std::string manifest = R"(<MPD type="dynamic"><Period>)";
    for (std::size_t track = 0; track < main.streams.size(); ++track) {
      const testing::hls_output& made = ladder_stream(main.streams[track]);
      if (number == 0) {
        upload_at(soon_after(0), [&made, track](const publish_queue& at) {
          return upload_init(at, "final", {fmt::format("init{}.m4s", track)}, made.init);
        });
      }
      upload_at(soon_after(due_ms), [&made, track, number](const publish_queue& at) {
        return upload_segment(at, "final", {fmt::format("chunk{}-{}.m4s", track, number + 1)},
                              made.segments.at(number));
      });
      const int listed = number + (track == 0 ? 1 : 0);
      manifest += fmt::format(
          R"(<AdaptationSet><Representation id="{}"><SegmentTemplate initialization="init$RepresentationID$.m4s"
             media="chunk$RepresentationID$-$Number$.m4s"><SegmentTimeline>{}</SegmentTimeline></SegmentTemplate>
             </Representation></AdaptationSet>)",
          track, listed == 0 ? "" : fmt::format(R"(<S d="2" r="{}"/>)", listed - 1));
    }
    upload_at(soon_after(due_ms), [manifest](const publish_queue& at) {
      return upload_manifest(at, "final", "live.mpd",
                             media::read_manifest(manifest + "</Period></MPD>").value());
    });
  }
  EXPECT_EQ(play(), whole("HMLES", 3));
}

INSTANTIATE_TEST_SUITE_P(, ShuffledLadder, ::testing::Range(0U, 40U));

}  // namespace
}  // namespace touchline::origin
