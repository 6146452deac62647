// What ffmpeg writes, uploaded to three simulated origins at chosen moments.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <random>

#include "origin/encoder/status.h"
#include "origin/ingest/requests/match_admin_requests.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "support/ffmpeg.h"
#include "three_origins.h"
#include "util/json.h"
#include "util/metrics.h"

namespace touchline::origin {
namespace {

using ::testing::HasSubstr;

/// Streams by letter. A and B have the same init, C has another picture size, and S is sound alone.
const testing::hls_output& stream(char name) {
  static const auto encode = [](std::string_view source, std::string_view size) {
    return testing::encode_hls(
        fmt::format("-f lavfi -i {}=size={}:rate=5 -t 120 -c:v libx264 -preset ultrafast -pix_fmt yuv420p",
                    source, size));
  };
  static const std::map<char, testing::hls_output> streams{
      {'A', encode("testsrc", "64x36")},
      {'B', encode("testsrc2", "64x36")},
      {'C', encode("testsrc", "128x72")},
      {'S', testing::encode_hls("-f lavfi -i sine=r=8000 -t 20 -c:a aac")}};
  return streams.at(name);
}

constexpr auto names = testing::segment_names;

struct encoder_process {
  char stream = 'A';
  millis started_ms = 0;  // when it filmed its first frame
  std::string prefix = "live";
  std::string init_path = "init.mp4";
  std::optional<millis> delay_ms;
  bool resends_init = false;

  [[nodiscard]] millis due_ms(int number) const { return started_ms + millis{2000} * (number + 1); }
};

class Encoder : public ::testing::Test {
 protected:
  /// Each upload goes to the next origin, as through a load balancer.
  void upload_at(millis at_ms, std::string label, std::function<submission(const publish_queue&)> make) {
    plan.emplace(at_ms, [this, label = std::move(label), make = std::move(make)] {
      const node_id id = turn++ % 3;
      answers[label] = rig.send(id, make(rig.at(id)));
    });
  }
  void init_at(millis at_ms, const encoder_process& from) {
    upload_at(at_ms, fmt::format("init {}", from.stream), [from](const publish_queue& at) {
      return upload_init(at, "final", {from.init_path}, stream(from.stream).init);
    });
  }
  void segment_at(millis at_ms, const encoder_process& from, int number) {
    upload_at(at_ms, names(from.stream, number, number), [from, number](const publish_queue& at) {
      return upload_segment(at, "final", {fmt::format("{}{}.m4s", from.prefix, number), from.delay_ms},
                            stream(from.stream).segments.at(number));
    });
    if (from.resends_init) {
      init_at(at_ms + 2, from);
    }
  }
  /// Asks for an id, and gives the folder that goes with it.
  std::string new_folder() {
    const publish_result given = rig.ask(0, add_encoder(rig.at(0), "final", "truck"));
    return util::json::parse(given.text).at("encoder").get<std::string>() + "/";
  }
  encoder_process with_id(encoder_process process) {
    const std::string folder = new_folder();
    process.prefix.insert(0, folder);
    process.init_path.insert(0, folder);
    return process;
  }
  void on_time(const encoder_process& from, int first, int last) {
    if (first == 0) {
      init_at(from.due_ms(0) - 1, from);
    }
    for (int number = first; number <= last; ++number) {
      segment_at(from.due_ms(number), from, number);
    }
  }

  /// Runs the plan, and describes what viewers get. A bar is a discontinuity, and "!" the wrong init.
  std::string play(millis then_ms = 8000) {
    for (const auto& [at_ms, action] : std::exchange(plan, {})) {
      rig.world.run_for(began_ms + at_ms - rig.wall_ms());
      action();
    }
    rig.world.run_for(then_ms);
    std::string text;
    for (segment_number number = 0; number < head().next(); ++number) {
      const model::seal sealed = rig.seal(0, number);
      const bool broken =
          number > 0 && sealed.source_discontinuities() != rig.seal(0, number - 1).source_discontinuities();
      text += fmt::format("{}{}{}", number == 0 ? "" : " ", broken ? "| " : "", label_of(sealed));
    }
    return text;
  }
  std::string label_of(const model::seal& sealed) {
    const std::string bytes = rig.read(0, sealed.base_hash());
    for (const char name : {'A', 'B', 'C', 'S'}) {
      const auto& segments = stream(name).segments;
      if (const auto found = std::ranges::find(segments, bytes); found != segments.end()) {
        return fmt::format("{}{}{}", name, found - segments.begin(),
                           rig.read(0, sealed.init_hash()) == stream(name).init ? "" : "!");
      }
    }
    return "?";
  }
  const video_head& head() { return rig.feed(0).match("final")->video(); }
  millis own_time_ms(segment_number number) { return rig.seal(0, number).time_ms() - began_ms; }
  /// For an encoder that states no delay, of which the origins assume one.
  void expect_own_times(segment_number first, segment_number last, millis first_ms, millis step_ms = 2000) {
    expect_stated_times(first, last, first_ms - 10'350, step_ms);
  }
  void expect_stated_times(segment_number first, segment_number last, millis first_ms,
                           millis step_ms = 2000) {
    for (segment_number number = first; number <= last; ++number) {
      EXPECT_NEAR(own_time_ms(number), first_ms + step_ms * (number - first), 250) << "segment " << number;
    }
  }
  void expect_none_ahead(segment_number last) {
    for (segment_number number = 0; number <= last; ++number) {
      EXPECT_LE(own_time_ms(number), millis{2000} * number) << "segment " << number;
    }
  }
  /// From `touchline ingest`, which says when it was filmed.
  void captured_at(millis at_ms, int number, millis captured_ms) {
    upload_at(at_ms, names('A', number, number), [=, this](const publish_queue& at) {
      return upload_segment(at, "final", {fmt::format("live{}.m4s", number), {}, began_ms + captured_ms},
                            stream('A').segments.at(number));
    });
  }
  publish_result answer_to(const std::string& label) {
    return answers.at(label)->value_or(publish_result{0});
  }

  three_origins rig;
  millis began_ms = rig.wall_ms();
  std::multimap<millis, std::function<void()>> plan;
  std::map<std::string, three_origins::pending> answers;
  node_id turn = 0;
  encoder_process main;
};

TEST_F(Encoder, ASteadySegmentIsSealedInOneWrite) {
  on_time(main, 0, 2);
  ASSERT_EQ(play(100), "A0 A1 A2");
  const std::size_t writes = rig.stored.writes;
  on_time(main, 3, 3);
  EXPECT_EQ(play(50), "A0 A1 A2 A3");
  EXPECT_EQ(rig.stored.writes - writes, 1U);
  EXPECT_EQ(answer_to("A3").text, R"({"segment":3})");
  expect_own_times(0, 3, 0);
}

TEST_F(Encoder, RepeatsAreIgnored) {
  main.resends_init = true;
  on_time(main, 0, 4);
  segment_at(2900, main, 0);
  segment_at(6500, main, 1);
  segment_at(10'500, main, 0);
  EXPECT_EQ(play(), names('A', 0, 4));
  EXPECT_EQ(answer_to("A1").status, 200);
}

TEST_F(Encoder, UploadsThatOvertakeArePutInOrder) {
  init_at(4100, main);
  for (const auto& [at_ms, number] :
       {std::pair{4000, 1}, {4200, 0}, {8000, 3}, {10'000, 4}, {10'100, 2}, {12'000, 5}}) {
    segment_at(at_ms, main, number);
  }
  EXPECT_EQ(play(), names('A', 0, 5));
  expect_own_times(0, 5, 0);
}

TEST_F(Encoder, ALostSegmentIsSkippedAndStaysOut) {
  on_time(main, 0, 1);
  on_time(main, 3, 6);
  segment_at(12'500, main, 2);
  EXPECT_EQ(play(), "A0 A1 | A3 A4 A5 A6");
  EXPECT_EQ(answer_to("A2").status, 409);
  expect_own_times(2, 5, 6000);
}

TEST_F(Encoder, ADiscontinuityIsCountedWhenEtcdAnswersOnlyTheRepeatOfItsWrite) {
  const prometheus::Counter& counted =
      util::counter("touchline_discontinuities_total", "", {{"cause", "numbers_skipped"}});
  const double before = counted.Value();
  for (node_id id = 0; id < 3; ++id) {
    rig.etcd(id).runs_twice = true;
  }
  on_time(main, 0, 1);
  on_time(main, 3, 6);
  EXPECT_EQ(play(), "A0 A1 | A3 A4 A5 A6");
  EXPECT_EQ(counted.Value() - before, 1);
}

TEST_F(Encoder, ALostInitIsMadeUpByItsResending) {
  segment_at(2000, main, 0);
  main.resends_init = true;
  on_time(main, 1, 4);
  EXPECT_EQ(play(), names('A', 0, 4));
  expect_own_times(0, 4, 0);
}

TEST_F(Encoder, WithNoInitAtAllSegmentsAreSoonRefused) {
  on_time(main, 1, 10);
  EXPECT_EQ(play(), "");
  EXPECT_EQ(answer_to("A10").status, 409);
  EXPECT_THAT(answer_to("A10").text, HasSubstr("-hls_fmp4_init_resend 1"));
}

TEST_F(Encoder, SegmentsWhoseInitWasLostDoNotTakeThatOfARestart) {
  on_time(main, 1, 4);
  on_time({'C', 12'000}, 0, 5);
  EXPECT_EQ(play(), names('C', 0, 5));
}

TEST_F(Encoder, CarriesOnInAMatchWhoseHeadHasOnlyAnInitInForce) {
  rig.ask(0, put_init(rig.at(0), "final", stream('A').init));
  rig.put(0, 0, began_ms, stream('A').segments.at(0));
  on_time({'A', 0, "live", "init.mp4", 350}, 1, 4);
  EXPECT_EQ(play(), "A0 | " + names('A', 1, 4));
  expect_stated_times(0, 0, 0);
  expect_stated_times(1, 4, 2000 - 350);
}

TEST_F(Encoder, ARestartWaitsForItsOwnInit) {
  main.resends_init = true;
  on_time(main, 0, 2);
  const encoder_process again{'C', 6500};
  segment_at(8500, again, 0);
  init_at(9500, again);
  on_time(again, 1, 4);
  EXPECT_EQ(play(), "A0 A1 A2 | " + names('C', 0, 4));
  expect_own_times(3, 7, 6500);
}

TEST_F(Encoder, ARestartWithTheVerySameBytesIsPlayed) {
  main.resends_init = true;
  on_time(main, 0, 2);
  const encoder_process again{'A', 7000, "live", "init.mp4", std::nullopt, true};
  segment_at(8990, again, 0);
  on_time(again, 1, 4);
  EXPECT_EQ(play(), "A0 A1 A2 | " + names('A', 0, 4));
}

TEST_F(Encoder, ALateInitChangesNothing) {
  on_time(main, 0, 0);
  const encoder_process again{'C', 2500};
  on_time(again, 0, 5);
  init_at(5000, main);
  init_at(11'000, main);
  EXPECT_EQ(play(), "A0 | " + names('C', 0, 5));
}

TEST_F(Encoder, AnInitMayChangeInMidStream) {
  on_time(main, 0, 2);
  const encoder_process changed{'C'};
  init_at(7990, changed);
  on_time(changed, 3, 6);
  EXPECT_EQ(play(), "A0 A1 A2 | C3 C4 C5 C6");
  expect_own_times(0, 6, 0);
}

TEST_F(Encoder, TimestampsThatJumpAreAnchoredAfresh) {
  on_time(main, 0, 2);
  for (int number = 3; number <= 5; ++number) {
    upload_at(main.due_ms(number), "", [number](const publish_queue& at) {
      std::string bytes = stream('A').segments.at(number);
      bytes.at(bytes.find("tfdt") + 11) = 1;
      return upload_segment(at, "final", {fmt::format("live{}.m4s", number)}, bytes);
    });
  }
  EXPECT_EQ(play(0).substr(0, 14), "A0 A1 A2 | ? ?");
  expect_own_times(0, 4, 0);
}

class Backup : public Encoder, public ::testing::WithParamInterface<encoder_process> {};

TEST_P(Backup, IsNeverInterleavedAndTakesOver) {
  const encoder_process& backup = GetParam();
  main.resends_init = backup.resends_init;
  on_time(main, 0, 9);
  on_time(backup, 0, 19);
  on_time({backup.stream == 'C' ? 'A' : 'C', 31'000}, 0, 1);  // the main one, mended, now stands by
  const int first = static_cast<int>((main.due_ms(10) - 500 - backup.started_ms) / 2000);
  EXPECT_EQ(play(), names('A', 0, 9) + " | " + names(backup.stream, first, 19));
  expect_own_times(10, 15, backup.due_ms(first - 1));
  EXPECT_GE(answer_to(names(backup.stream, 4, 4)).status, 409);
}

INSTANTIATE_TEST_SUITE_P(, Backup,
                         ::testing::Values(encoder_process{'B', 700}, encoder_process{'C', 60},
                                           encoder_process{'B', 5000},
                                           encoder_process{'C', 1300, "live", "init.mp4", std::nullopt, true},
                                           encoder_process{'B', 3100, "live", "init.mp4", std::nullopt, true},
                                           encoder_process{'B', 20, "backup"},
                                           encoder_process{'C', 20, "backup/live", "backup/init.mp4"}));

class Takeover : public Encoder {
 protected:
  /// The live encoder dies after segment 9. The backup states its capture times.
  std::string play_with_backup(const std::function<millis(int)>& lateness_ms, millis first_captured_ms = 0) {
    on_time(main, 0, 9);
    init_at(1000, {'C', 0, "", "backup/init.mp4"});
    for (int number = 0; number < 15; ++number) {
      upload_at(main.due_ms(number) + lateness_ms(number), "", [=, this](const publish_queue& at) {
        return upload_segment(at, "final",
                              {fmt::format("backup/{}.m4s", number),
                               {},
                               began_ms + first_captured_ms + (millis{2000} * number)},
                              stream('C').segments.at(number));
      });
    }
    return play();
  }
};

TEST_F(Takeover, ByABackupWithABacklogRepeatsNothing) {
  EXPECT_EQ(play_with_backup([this](int number) {
              return number < 4 || number > 11
                         ? 100
                         : main.due_ms(11) - main.due_ms(number) + (millis{20} * number);
            }),
            names('A', 0, 9) + " | " + names('C', 10, 14));
}

class TimelyTakeover : public Takeover, public ::testing::WithParamInterface<millis> {};

TEST_P(TimelyTakeover, LosesAndRepeatsNoPicture) {
  EXPECT_EQ(play_with_backup([](int number) { return number == 0 ? 100 : GetParam(); }),
            names('A', 0, 9) + " | " + names('C', 10, 14));
}

INSTANTIATE_TEST_SUITE_P(, TimelyTakeover, ::testing::Values(-400, 100, 700, 1400, 2400));

class LateTakeover : public Takeover, public ::testing::WithParamInterface<millis> {};

TEST_P(LateTakeover, ByABackupThatIsAlwaysBehindRepeatsNoPicture) {
  EXPECT_EQ(play_with_backup([](int) { return GetParam(); }), names('A', 0, 9) + " | " + names('C', 10, 14));
}

TEST_P(LateTakeover, ByABackupThatStatesItsDelayRepeatsNoPicture) {
  on_time(main, 0, 9);
  on_time({'C', GetParam(), "backup/live", "backup/init.mp4", GetParam() + 350}, 0, 14);
  EXPECT_EQ(play(), names('A', 0, 9) + " | " + names('C', 10, 14));
}

INSTANTIATE_TEST_SUITE_P(, LateTakeover, ::testing::Values(1600, 3000, 7000, 15'000));

class OtherCuts : public Takeover, public ::testing::WithParamInterface<millis> {};

TEST_P(OtherCuts, OfABackupThatRunsBehindRepeatNoPicture) {
  ASSERT_THAT(play_with_backup([](int) { return 7000; }, GetParam()),
              ::testing::StartsWith(names('A', 0, 9) + " | C"));
  const millis lost_ms = own_time_ms(10) - (own_time_ms(9) + 10'000) - 2000;  // only C states its delay
  EXPECT_GE(lost_ms, 0);
  EXPECT_LE(lost_ms, 2000);
}

INSTANTIATE_TEST_SUITE_P(, OtherCuts, ::testing::Values(-250, -450, -650, -850, -1500, -2200));

TEST_F(Takeover, ByABackupWhoseClockIsAnHourSlowLosesNoPicture) {
  EXPECT_EQ(play_with_backup([](int) { return 100; }, -3'600'000),
            names('A', 0, 9) + " | " + names('C', 10, 14));
}

class AlikeEncoders : public Encoder, public ::testing::WithParamInterface<unsigned> {};

TEST_P(AlikeEncoders, AreNeverSplicedHoweverTheirUploadsRace) {
  std::mt19937 random(GetParam());
  const encoder_process twin = with_id({'B', 100});
  main = with_id(main);
  on_time(main, 0, 0);
  on_time(twin, 0, 0);
  const int lost = 2 + static_cast<int>(random() % 6);
  for (int number = 1; number < 12; ++number) {
    if (number != lost) {
      segment_at(main.due_ms(number) + static_cast<millis>(random() % 300), main, number);
    }
    segment_at(main.due_ms(number) + static_cast<millis>(random() % 300), twin, number);
  }
  EXPECT_EQ(play(), names('A', 0, lost - 1) + " | " + names('A', lost + 1, 11));
}

INSTANTIATE_TEST_SUITE_P(, AlikeEncoders, ::testing::Range(0U, 20U));

TEST_F(Encoder, ThatLosesASegmentGetsNoneOfItsTwinsThoughThatComesJustWhenItWasDue) {
  main = with_id(main);
  const encoder_process twin = with_id({'B', 100});
  on_time(main, 0, 3);
  on_time(main, 5, 6);
  on_time(twin, 0, 3);
  segment_at(main.due_ms(4) - 50, twin, 4);
  on_time(twin, 5, 6);
  EXPECT_EQ(play(), "A0 A1 A2 A3 | A5 A6");
  EXPECT_EQ(encoder_status_of(head()).standby_encoders, 1U);
}

TEST_F(Encoder, WhoseInitIsLostDoesNotTakeAnotherEncoders) {
  init_at(1999, with_id({'C'}));
  main = with_id(main);
  segment_at(2000, main, 0);
  on_time(main, 1, 3);
  EXPECT_EQ(play(), "");
}

TEST_F(Encoder, MayRestartUnderItsIdOrUnderANewOne) {
  main = with_id(main);
  on_time(main, 0, 2);
  on_time({'C', 7000, main.prefix, main.init_path}, 0, 5);
  on_time(with_id({'A', 20'000}), 0, 3);
  EXPECT_EQ(play(), "A0 A1 A2 | " + names('C', 0, 5) + " | " + names('A', 0, 3));
}

TEST_F(Encoder, WithAMistypedIdIsRefused) {
  const std::string folder = new_folder();
  const auto status_in = [this](const std::string& used) {
    return rig.ask(1, upload_init(rig.at(1), "final", {used + "init.mp4"}, stream('A').init)).status;
  };
  EXPECT_EQ(status_in("x" + folder), 404);
  EXPECT_EQ(status_in(folder.substr(0, folder.size() - 2) + "/"), 404);
  EXPECT_EQ(status_in(".id-/"), 404);
  EXPECT_EQ(status_in(folder), 201);
}

/// The match is deleted and created again at 3 s, while an encoder's first uploads wait in a proxy.
class ReusedName : public Encoder {
 protected:
  void SetUp() override {
    earlier = with_id(main);
    rig.world.run_for(3000);
    ASSERT_EQ(rig.end(0).status, 200);
    ASSERT_EQ(rig.ask(0, delete_match(rig.at(0), "final", true)).status, 204);
    ASSERT_EQ(rig.overwrite(0, [this] { return create_match(rig.at(0), "final", {}); }).status, 201);
  }

  encoder_process earlier;
};

TEST_F(ReusedName, TakesOnlyWhatWasFilmedSinceTheDeletion) {
  init_at(4000, main);
  captured_at(4100, 0, 0);
  captured_at(6000, 2, 4000);
  captured_at(8000, 3, 6000);
  EXPECT_EQ(play(20'000), "A2 A3");
  EXPECT_EQ(answer_to("A0").status, 307);
}

TEST_F(ReusedName, TakesNothingFromAnEncoderOfTheDeletedMatch) {
  init_at(4000, earlier);
  segment_at(4100, earlier, 0);
  upload_at(4200, "playlist", [this](const publish_queue& at) {
    return upload_playlist(at, "final", earlier.prefix + ".m3u8", {});
  });
  EXPECT_EQ(play(20'000), "");
  for (const char* upload : {"init A", "A0", "playlist"}) {
    EXPECT_EQ(answer_to(upload).status, 404) << upload;
  }
  on_time(with_id({'A', 25'000}), 0, 2);
  EXPECT_EQ(play(), "A0 A1 A2") << "the very same bytes";
}

TEST_F(Encoder, AudioThatComesFirstGivesWayToThePicture) {
  on_time({'S', 0, "v0_", "init_0.mp4"}, 0, 3);
  on_time({'A', 30, "v1_", "init_1.mp4"}, 0, 3);
  EXPECT_EQ(play(), names('A', 0, 3));
}

TEST_F(Encoder, SoundAloneIsAMatchToo) {
  on_time({'S'}, 0, 3);
  EXPECT_EQ(play(), names('S', 0, 3));
}

TEST_F(Encoder, OwnTimesFollowThePictureThroughASlowStart) {
  init_at(5200, main);
  segment_at(5200, main, 0);
  segment_at(5210, main, 1);
  on_time(main, 2, 5);
  EXPECT_EQ(play(), names('A', 0, 5));
  expect_own_times(0, 5, 0);
}

TEST_F(Encoder, OwnTimesFollowThePictureThroughABunchedStart) {
  init_at(7990, main);
  for (int number = 0; number < 3; ++number) {
    segment_at(7992 + number, main, number);
  }
  on_time(main, 3, 5);
  EXPECT_EQ(play(), names('A', 0, 5));
  expect_own_times(0, 5, 0);
}

/// By how much each segment comes sooner than the one before, and for how many that lasts.
class SlowStart : public Encoder, public ::testing::WithParamInterface<std::pair<millis, int>> {};

TEST_P(SlowStart, PutsNoOwnTimeAhead) {
  const auto [gain_ms, count] = GetParam();
  constexpr millis encoding_ms = 120;
  init_at(1999, main);
  for (int number = 0; number < 30; ++number) {
    segment_at(main.due_ms(number) + encoding_ms + (gain_ms * std::max(count - number, 0)), main, number);
  }
  EXPECT_EQ(play(), names('A', 0, 29));
  expect_none_ahead(29);
  expect_own_times(28, 29, 56'000 + encoding_ms);
}

INSTANTIATE_TEST_SUITE_P(, SlowStart,
                         ::testing::Values(std::pair(0, 0), std::pair(190, 2), std::pair(100, 2),
                                           std::pair(150, 20), std::pair(50, 24), std::pair(300, 20),
                                           std::pair(900, 5), std::pair(600, 25), std::pair(30, 25)));

TEST_F(Encoder, ADelayThatNobodyHasStatedPutsNoOwnTimeAhead) {
  on_time({'A', 9000}, 0, 5);
  EXPECT_EQ(play(), names('A', 0, 5));
  expect_none_ahead(5);
}

TEST_F(Encoder, AStepInTheDelayIsReportedAndNotTakenForAPause) {
  on_time(main, 0, 3);
  on_time({'A', 4000}, 4, 12);
  EXPECT_EQ(play(), names('A', 0, 12));
  expect_own_times(0, 12, 0);
  EXPECT_NEAR(encoder_status_of(head()).lag_ms, 4000, 10);
}

TEST_F(Encoder, ADelayThatGrowsSlowlyIsReportedAndNotTakenForDrift) {
  init_at(1999, main);
  for (int number = 0; number < 30; ++number) {
    segment_at(main.due_ms(number) + (millis{100} * number), main, number);
  }
  EXPECT_EQ(play(), names('A', 0, 29));
  expect_own_times(0, 29, 0);
  EXPECT_NEAR(encoder_status_of(head()).lag_ms, 2700, 10);
}

TEST_F(Encoder, AQueueThatBuildsUpOrDrainsIsNoPause) {
  on_time(main, 0, 3);
  for (int number = 4; number < 40; ++number) {
    const millis queue_ms = number < 20 ? std::min(millis{1000} * (number - 3), millis{4000})
                                        : 9000 - (millis{100} * (number - 20));
    segment_at(main.due_ms(number) + queue_ms, main, number);
  }
  EXPECT_EQ(play(), names('A', 0, 39));
  expect_none_ahead(39);
}

TEST_F(Encoder, OwnTimesStayWithThePictureAsAStallClears) {
  init_at(1999, main);
  const std::array<millis, 10> transits_ms{100, 100, 100, 100, 2100, 1100, 90, 100, 100, 100};
  for (int number = 0; const millis transit_ms : transits_ms) {
    segment_at(main.due_ms(number) + transit_ms, main, number);
    ++number;
  }
  EXPECT_EQ(play(), names('A', 0, 9));
  expect_own_times(0, 9, 100);
}

TEST_F(Encoder, OwnTimesFollowCaptureTimesOverAGap) {
  init_at(1999, main);
  for (int number = 0; number < 8; ++number) {
    const millis gap_ms = number < 4 ? 0 : 2500;
    captured_at(main.due_ms(number) + gap_ms + 100, number, (millis{2000} * number) + gap_ms);
  }
  EXPECT_EQ(play(), names('A', 0, 7));
  expect_stated_times(0, 3, 0);
  expect_stated_times(4, 7, 10'500);
  EXPECT_EQ(encoder_status_of(head()).lag_ms, 0);
}

class Drift : public Encoder, public ::testing::WithParamInterface<millis> {};

TEST_P(Drift, OfAClockIsFollowedOrReported) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is to repeat
  init_at(0, main);
  for (int number = 0; number < 60; ++number) {
    segment_at(GetParam() * (number + 1) + static_cast<millis>(random() % 150), main, number);
  }
  EXPECT_EQ(play(), names('A', 0, 59));
  const millis slow_ms = std::max<millis>(GetParam() - 2000, 0);
  expect_own_times(0, 59, 0, GetParam() - slow_ms);
  EXPECT_NEAR(encoder_status_of(head()).lag_ms, 57 * slow_ms, 150);
}

INSTANTIATE_TEST_SUITE_P(, Drift, ::testing::Values(1990, 2010, 2100));

/// Its uploads come exactly as those of a backlog that drains, so events are shown late.
TEST_F(Encoder, KnownIssueAClockThatIsFivePerCentFastIsNotFollowed) {
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp): the test is to repeat
  init_at(0, main);
  for (int number = 0; number < 60; ++number) {
    segment_at((millis{1900} * (number + 1)) + static_cast<millis>(random() % 150), main, number);
  }
  ASSERT_EQ(play(), names('A', 0, 59));
  millis worst_ms = 0;
  for (segment_number number = 0; number < 60; ++number) {
    EXPECT_LE(own_time_ms(number), millis{1900} * number);
    worst_ms = std::max(worst_ms, std::abs(own_time_ms(number) - ((millis{1900} * number) - 10'350)));
  }
  EXPECT_NONFATAL_FAILURE(EXPECT_LE(worst_ms, 250), "");
}

TEST_F(Encoder, ALastingLagShowsEventsLateAndIsReportedUntilCorrected) {
  on_time(main, 0, 3);
  on_time({'A', 3000}, 4, 19);
  EXPECT_EQ(play(100), names('A', 0, 19));
  expect_own_times(0, 19, 0);
  EXPECT_NEAR(encoder_status_of(head()).lag_ms, 3000, 10);

  EXPECT_EQ(rig.ask(1, correct_delay(rig.at(1), "final", 1000)).status, 200);
  on_time({'A', 3000}, 20, 22);
  play();
  expect_stated_times(20, 22, 42'000);
  EXPECT_EQ(encoder_status_of(head()).lag_ms, 0);
}

TEST_F(Encoder, ARestartWithADelayCorrectsOwnTimes) {
  on_time({'A', 0, "live", "init.mp4", 350}, 0, 2);
  on_time({'B', 6200, "live", "init.mp4", 5000}, 0, 4);
  EXPECT_EQ(play(), "A0 A1 A2 | " + names('B', 0, 4));
  EXPECT_EQ(own_time_ms(4), own_time_ms(2) + 2);
  expect_stated_times(5, 7, 5200);
}

TEST_F(Encoder, AStatedCaptureTimeCountsUnlessItIsLaterThanIsPossible) {
  init_at(1999, main);
  for (int number = 0; number < 6; ++number) {
    captured_at(main.due_ms(number), number, (millis{2000} * number) + (number < 3 ? -1500 : 60'000));
  }
  EXPECT_EQ(play(), names('A', 0, 5));
  expect_stated_times(0, 2, -1500);
  expect_stated_times(3, 5, 6000);
}

TEST_F(Encoder, TheOperatorsDelayReplacesOnlyTheEncodersAndNotItsTimeToEncode) {
  init_at(1999, main);
  // The camera is 3 s from an encoder that assumes 1 s, and that needs 900 ms for a segment.
  for (int number = 0; number < 12; ++number) {
    const millis received_ms = began_ms + (millis{2000} * number) + 3000;
    upload_at(main.due_ms(number) + 3900, "", [=](const publish_queue& at) {
      return upload_segment(at, "final",
                            {.path = fmt::format("live{}.m4s", number),
                             .captured_ms = received_ms - 1000,
                             .received_ms = received_ms},
                            stream('A').segments.at(number));
    });
  }
  upload_at(13'000, "", [](const publish_queue& at) { return correct_delay(at, "final", 3000); });
  EXPECT_EQ(play(), names('A', 0, 11));
  expect_stated_times(6, 11, 12'000);
}

TEST_F(Encoder, ACaptureTimeStillBoundsOwnTimesAfterACorrection) {
  init_at(1999, main);
  for (int number = 0; number < 8; ++number) {
    captured_at(main.due_ms(number) + 3900, number, millis{2000} * number);
  }
  upload_at(11'000, "", [](const publish_queue& at) { return correct_delay(at, "final", 3000); });
  EXPECT_EQ(play(), names('A', 0, 7));
  expect_none_ahead(7);
}

TEST_F(Encoder, AStagedSegmentOutlivesItsOriginAndTheEndWaitsForIt) {
  on_time(main, 0, 1);
  play(100);
  const auto staged = upload_segment(rig.at(1), "final", {"live3.m4s"}, stream('A').segments.at(3));
  EXPECT_EQ(rig.ask(1, staged).status, 201);
  rig.wipe(1);
  EXPECT_EQ(rig.end(0).status, 200);
  EXPECT_EQ(play(), "A0 A1 | A3");
}

class Mischief : public Encoder, public ::testing::WithParamInterface<unsigned> {};

TEST_P(Mischief, DelaysRepeatsAndLostAnswersLoseNothing) {
  std::mt19937 random(GetParam());
  const auto some_delay_ms = [&random] {
    return static_cast<millis>(random() % 3 == 0 ? random() % 2800 : 0);
  };
  rig.etcd(GetParam() % 3).runs_twice = true;
  init_at(2000 + some_delay_ms(), main);
  for (int number = 0; number < 20; ++number) {
    for (auto copies = 1 + random() % 2; copies > 0; --copies) {
      segment_at(main.due_ms(number) + some_delay_ms(), main, number);
    }
    init_at(main.due_ms(number) + some_delay_ms(), main);
  }
  EXPECT_EQ(play(), names('A', 0, 19));
}

INSTANTIATE_TEST_SUITE_P(, Mischief, ::testing::Range(0U, 40U));

}  // namespace
}  // namespace touchline::origin
