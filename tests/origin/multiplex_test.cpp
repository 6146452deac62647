// A ladder that comes as one multiplex in parts, at three simulated origins.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include <numeric>
#include <random>

#include "media/filler.h"
#include "media/fmp4.h"
#include "media/multiplex.h"
#include "model/tracks.h"
#include "origin/ingest/routes/part_sink.h"
#include "origin/ingest/uploads/encoder_requests.h"
#include "pixels/real_video.h"
#include "support/multiplex.h"
#include "three_origins.h"

namespace touchline::origin {
namespace {

using testing::chunked_output;
using ::testing::ElementsAre;
using ::testing::HasSubstr;

constexpr int planned_parts = chunked_output::parts;
constexpr millis multiplexed_part_ms = segment_period_ms / planned_parts;

chunked_output encode_ladder(std::string_view pattern, std::string_view sizes, int second_sound_s = 60) {
  return testing::encode_multiplex(
      fmt::format("-f lavfi -i {}=size=128x72:rate=5:d=60 -f lavfi -i sine=r=16000:d=60 -f lavfi -i "
                  "sine=880:r=16000:d={} "
                  "-map 0 -map 0 -map 1 -map 2 {} -c:v libx264 -preset ultrafast -pix_fmt yuv420p -c:a aac",
                  pattern, second_sound_s, sizes));
}

/// B has its rungs in the other order. S's second commentary stops after 7 s. O has one track. K is A with
/// a key frame in each part, and J is K with other bytes.
const chunked_output& chunked_stream(char name) {
  static const std::map<char, chunked_output> streams{
      {'A', encode_ladder("testsrc", "-s:v:1 64x36")},
      {'B', encode_ladder("testsrc2", "-s:v:0 64x36")},
      {'K', encode_ladder("testsrc", "-s:v:1 64x36 -g 2")},
      {'J', encode_ladder("testsrc2", "-s:v:1 64x36 -g 2")},
      {'S', encode_ladder("testsrc", "-s:v:1 64x36", 7)},
      {'O', testing::encode_multiplex(
                "-f lavfi -i testsrc=size=64x36:rate=5:d=20 -c:v libx264 -preset ultrafast")}};
  return streams.at(name);
}

/// Streams each segment to two origins at once, as `touchline ingest` does.
struct live_encoder {
  struct upload {
    node_id origin = 0;
    std::shared_ptr<http::body_sink> sink;
  };

  chunked_output video;
  std::string folder;
  millis started_ms = 0;
  int sent = 0;  // chunks
  bool paused = false;
  bool in_order = false;
  std::vector<upload> uploads;
  std::map<int, publish_result> answers;  // the first for each segment
  std::optional<int> joined_source_at;    // if it names its frames: the source's segment that is its first
};

class multiplex_rig : public three_origins {
 public:
  using three_origins::three_origins;

  live_encoder& add_encoder(const chunked_output& video, const std::string& folder) {
    EXPECT_LT(
        ask(0, upload_init(at(0), match, {folder + "init.mp4", true, {"en", "pt-BR"}}, video.init)).status,
        300);
    return encoders.emplace_back(live_encoder{video, folder, wall_ms()});
  }

  /// Records every open segment that any origin shows.
  void play(millis for_ms) {
    for (const millis until_ms = wall_ms() + for_ms; wall_ms() < until_ms; world.run_for(20)) {
      for (live_encoder& each : encoders) {
        const bool awaits_answer = each.in_order && each.sent >= planned_parts &&
                                   !each.answers.contains((each.sent / planned_parts) - 1);
        if (!each.paused && !awaits_answer &&
            wall_ms() >= each.started_ms + ((each.sent + 1) * multiplexed_part_ms)) {
          send_chunk(each);
        }
      }
      for (node_id id = 0; id < machines.size(); ++id) {
        if (const auto* known = machines.at(id).parts ? feed(id).match(match) : nullptr;
            known != nullptr && known->video().has_open()) {
          record(known->video().open());
        }
      }
    }
  }

  /// As when an encoder is stopped in mid-segment.
  void end_with(live_encoder& from, const std::string& last_chunk) {
    from.video.chunks.at(from.sent) = last_chunk;
    send_chunk(from);
    play(20);
    for (const live_encoder::upload& each : std::exchange(from.uploads, {})) {
      each.sink->on_end();
    }
  }

  void crash(node_id id) {
    for (live_encoder& each : encoders) {
      std::erase_if(each.uploads, [id](const auto& one) { return one.origin == id; });
    }
    kill(id);
  }

  const video_head& head(node_id id = 0) { return feed(id).match(match)->video(); }
  model::seal sealed(segment_number number) { return feed(0).match(match)->seal(number)->sealed(); }

  /// Such as "A0 A1/2 | B3": a bar is a discontinuity, and A1 closed with two parts.
  std::string describe(std::string_view names) {
    std::string text;
    for (segment_number number = 0; number < head().next(); ++number) {
      const model::seal each = sealed(number);
      const bool broken =
          number > 0 && each.source_discontinuities() != sealed(number - 1).source_discontinuities();
      const auto [name, index] = source_of(each, names);
      text += fmt::format("{}{}{}{}{}", number == 0 ? "" : " ", broken ? "| " : "", name, index,
                          each.parts_size() == planned_parts ? "" : fmt::format("/{}", each.parts_size()));
    }
    return text;
  }

  std::pair<char, int> source_of(const model::seal& each, std::string_view names) {
    const std::string base = read(0, each.base_hash());
    for (const char name : names) {
      for (int index = 0; index < std::ssize(chunked_stream(name).chunks) / planned_parts; ++index) {
        if (chunked_stream(name).segment(index, each.parts_size()) == base) {
          return {name, index};
        }
      }
    }
    return {'?', 0};
  }

  void record(const model::seal& seen) {
    model::seal& before = shown.try_emplace(seen.number(), seen).first->second;
    EXPECT_EQ(std::tuple(seen.time_ms(), seen.feed_seq(), seen.source_discontinuities(), seen.tracks_size()),
              std::tuple(before.time_ms(), before.feed_seq(), before.source_discontinuities(),
                         before.tracks_size()));
    for (int index = 0; index < std::min(before.parts_size(), seen.parts_size()); ++index) {
      EXPECT_EQ(seen.parts(index).hash(), before.parts(index).hash());
    }
    before = seen.parts_size() > before.parts_size() ? seen : before;
  }

  std::string match = "final";
  std::size_t copies = 2;
  std::deque<live_encoder> encoders;
  std::map<segment_number, model::seal> shown;  // with the most parts

 private:
  void send_chunk(live_encoder& from) {
    const int index = from.sent / planned_parts;
    const int part = from.sent++ % planned_parts;
    for (auto id = static_cast<node_id>(world.between(0, 2)); from.uploads.size() < copies;
         id = (id + 1) % 3) {
      if (machines.at(id).parts && std::ranges::count(from.uploads, id, &live_encoder::upload::origin) == 0) {
        from.uploads.push_back({id, open_upload(from, id, index)});
        from.uploads.back().sink->on_data(from.video.segment(index, part));
      }
    }
    for (const live_encoder::upload& each : from.uploads) {
      each.sink->on_data(from.video.chunks.at(from.sent - 1));
      if (part + 1 == planned_parts) {
        each.sink->on_end();
      }
    }
    from.uploads.resize(part + 1 == planned_parts ? 0 : copies);
  }

  std::shared_ptr<http::body_sink> open_upload(live_encoder& from, node_id id, int index) {
    const segment_label label{
        .path = fmt::format("{}{}.m4s", from.folder, index),
        .captured_ms = from.started_ms + (index * segment_period_ms),
        .in_order = from.in_order,
        .source_frame = from.joined_source_at ? std::to_string(*from.joined_source_at + index) : ""};
    return make_part_sink(
        at(id), planned_parts,
        {[=, this](const arrived_parts& arrived) { return upload_part(at(id), match, label, arrived); },
         [=, this](std::string_view body, const arrived_parts& arrived) {
           return upload_segment(at(id), match, label, std::string(body), arrived);
         }},
        {.began_ms = world[id].now_ms()},
        [&from, index](const publish_result& result) { from.answers.try_emplace(index, result); });
  }
};

TEST(Multiplex, EachPartOfAllTracksIsOneWriteAndIsSealedAsItComes) {
  for (const char name : {'A', 'O'}) {
    multiplex_rig rig;
    rig.copies = 1;  // a second origin tries each write too, and one of the two loses
    rig.add_encoder(chunked_stream(name), "a/");
    rig.play(6200);
    const std::size_t before = rig.stored.writes;
    for (int parts = 1; parts < planned_parts; ++parts) {
      rig.play(multiplexed_part_ms);
      EXPECT_EQ(rig.head(2).open().parts_size(), parts);
    }
    rig.play(multiplexed_part_ms);
    EXPECT_EQ(rig.stored.writes - before, planned_parts);
    EXPECT_EQ(rig.describe({&name, 1}), testing::segment_names(name, 0, 3));
  }
}

TEST(Multiplex, EveryTrackHasItsOwnInitLanguageAndRate) {
  multiplex_rig rig;
  rig.add_encoder(chunked_stream('A'), "a/");
  rig.play(8200);
  rig.wipe(0);
  rig.encoders.clear();
  rig.start(0);
  ASSERT_TRUE(rig.becomes_healthy(0));
  const model::seal closed = rig.sealed(3);
  const auto inits = media::split_init(chunked_stream('A').init);
  ASSERT_EQ(closed.tracks_size(), 4);
  for (track_id id = 0; id < 4; ++id) {
    EXPECT_TRUE(std::filesystem::exists(rig.file_of(0, inits.at(id).bytes)));
    EXPECT_EQ(model::init_hash(closed, id), util::sha256(inits.at(id).bytes));
    EXPECT_EQ(model::id_in_multiplex(closed, id), id + 1);
    EXPECT_THAT(model::base_hashes(closed, id), ElementsAre(closed.base_hash()));
    EXPECT_EQ(closed.tracks(id).media().duration_ms(),
              media::read_segment(media::separate_track(chunked_stream('A').segment(3), id + 1),
                                  media::read_init(inits.at(id).bytes).value())
                  ->duration_ms);
  }
  EXPECT_EQ(closed.tracks(1).width(), 64U);
  EXPECT_EQ(closed.tracks(3).language(), "pt-BR");
  EXPECT_LT(closed.tracks(1).peak_bits_per_s(), closed.tracks(0).peak_bits_per_s());
  EXPECT_LT(closed.tracks(0).peak_bits_per_s(), closed.peak_bits_per_s());
  EXPECT_LT(closed.tracks(1).rates().latest(), closed.tracks(0).rates().latest());
  EXPECT_GT(closed.tracks(1).rates().sustained(), 0U);
}

TEST(Multiplex, AStallInMidSegmentLosesNothing) {
  for (const auto& [in_order, stall_ms] : {std::pair(false, 3500), std::pair(true, 25'000)}) {
    multiplex_rig rig;
    live_encoder& encoder = rig.add_encoder(chunked_stream('A'), "a/");
    encoder.in_order = in_order;
    rig.play(6900);
    encoder.paused = true;
    rig.play(stall_ms);
    encoder.paused = false;
    rig.play(3000);
    EXPECT_THAT(rig.describe("A"), ::testing::StartsWith(testing::segment_names('A', 0, 5)));
  }
}

TEST(Multiplex, ACutOffEncodersSegmentClosesShortAndItsNextIsNotHeldBack) {
  multiplex_rig rig;
  live_encoder& encoder = rig.add_encoder(chunked_stream('A'), "a/");
  rig.play(6900);
  encoder.paused = true;
  encoder.uploads.clear();
  rig.play(2000);
  EXPECT_EQ(rig.describe("A"), "A0 A1 A2 A3/2");
  EXPECT_EQ(rig.sealed(3).tracks(1).media().duration_ms(), 800U);
  encoder.paused = false;
  rig.play(200);
  EXPECT_EQ(rig.head().open().parts_size(), 2);
  EXPECT_EQ(encoder.answers.at(3).status, 409);
  EXPECT_EQ(encoder.answers.at(3).parts_kept, 2);
  rig.play(3000);
  EXPECT_EQ(rig.describe("A"), "A0 A1 A2 A3/2 | A4 A5");
}

TEST(Multiplex, AStandbyTakesOverFromAnEncoderThatDiesInMidSegmentAndEachTrackKeepsItsIndex) {
  multiplex_rig rig;
  live_encoder& live = rig.add_encoder(chunked_stream('A'), "a/");
  live.in_order = true;
  rig.play(300);
  const live_encoder& standby = rig.add_encoder(chunked_stream('B'), "b/");
  rig.play(7000);
  live.paused = true;
  rig.play(9500);
  EXPECT_EQ(standby.answers.at(2).status, 409);
  EXPECT_EQ(rig.describe("AB"), "A0 A1 A2 A3/3 | B4 B5 B6 B7");
  EXPECT_EQ(rig.sealed(6).tracks(0).width(), 128U);
  EXPECT_EQ(model::id_in_multiplex(rig.sealed(6), 0), 2U);
  EXPECT_TRUE(rig.head().has_open());
}

class TwinsInParts : public ::testing::TestWithParam<int> {
 protected:
  /// The twin joins the source two segments late, and gets each part that much later than the live encoder.
  void start(char twins_stream, millis behind_ms) {
    live = &add('A', "a/", 0);
    rig.play(4000);
    twin = &add(twins_stream, "b/", 2);
    twin->started_ms = live->started_ms + 4000 + behind_ms;
  }
  live_encoder& add(char name, const std::string& folder, int joined_at) {
    live_encoder& added = rig.add_encoder(chunked_stream(name), folder);
    added.in_order = true;
    added.joined_source_at = joined_at;
    streams.emplace_back(name, joined_at);
    return added;
  }
  void play_until_live_has_sent(int chunks) {
    while (live->sent < chunks) {
      rig.play(20);
    }
  }
  void play_until_twin_has_sent(int chunks) {
    while (twin->sent < chunks) {
      rig.play(20);
    }
    rig.play(200);
  }
  /// At most one has filler in any segment, and each stalls and then sends its backlog.
  void stall_and_fill_at_random(char twins_stream);
  static millis behind_ms() { return std::array{0, 150, -150, 900, 5000}.at(GetParam() / planned_parts); }
  static int struck_part() { return 35 + (GetParam() % planned_parts); }
  /// The encoder has filler for this part of the source.
  static void fill(live_encoder& encoder, int part, bool in_picture = true) {
    std::string& chunk =
        encoder.video.chunks.at(part - (encoder.joined_source_at.value_or(0) * planned_parts));
    chunk = media::marked_as_filler(chunk, in_picture, in_picture ? 0 : 1);
  }
  /// The source's parts that viewers get, in order. Each encoder must begin with a key frame.
  std::vector<int> shown() {
    std::vector<int> numbers;
    for (segment_number number = 0; number < rig.head().next(); ++number) {
      const model::seal sealed = rig.sealed(number);
      EXPECT_EQ(sealed.source_discontinuities(), sealed.bridged_discontinuities());
      const std::string base = rig.read(0, sealed.base_hash());
      EXPECT_TRUE(media::read_fragments(base).tracks.at(0).starts_with_key_frame);
      for (const std::string_view part : media::split_parts(base, planned_parts)) {
        numbers.push_back(number_of(part));
      }
    }
    return numbers;
  }
  int number_of(std::string_view part) {
    for (const auto& [name, joined_at] : streams) {
      const std::vector<std::string>& chunks = chunked_stream(name).chunks;
      if (const auto found = std::ranges::find(chunks, part); found != chunks.end()) {
        return static_cast<int>(found - chunks.begin()) + (joined_at * planned_parts);
      }
    }
    return -1;
  }
  static std::vector<int> all_before(int end) {
    std::vector<int> numbers(end);
    std::iota(numbers.begin(), numbers.end(), 0);
    return numbers;
  }
  /// Where the newest part that viewers can get ends on the match's timeline.
  millis shown_ms() {
    millis total_ms = 0;
    for (segment_number number = 0; number < rig.head().next(); ++number) {
      total_ms += rig.sealed(number).duration_ms();
    }
    return total_ms + (rig.head().has_open() ? rig.head().open().parts_size() * multiplexed_part_ms : 0);
  }

  multiplex_rig rig;
  live_encoder* live = nullptr;
  live_encoder* twin = nullptr;
  std::vector<std::pair<char, int>> streams;
};

TEST_P(TwinsInParts, LoseNoFrameAndLittleTimeWhereverTheLiveOneStops) {
  start('K', behind_ms());
  play_until_live_has_sent(struck_part());
  live->paused = true;
  millis worst_ms = 0;
  while (twin->sent < 52) {
    rig.play(20);
    worst_ms = std::max(worst_ms, rig.wall_ms() - live->started_ms - shown_ms());
  }
  rig.play(200);
  EXPECT_EQ(shown(), all_before(60));
  EXPECT_LE(worst_ms, std::max<millis>(behind_ms(), 0) + (3 * multiplexed_part_ms));
  EXPECT_TRUE(rig.head().has_open());
}

INSTANTIATE_TEST_SUITE_P(, TwinsInParts, ::testing::Range(0, 5 * planned_parts));

TEST_F(TwinsInParts, RepeatNothingWhenTheOneThatStoppedSendsItsBacklog) {
  start('K', 0);
  play_until_live_has_sent(37);
  live->paused = true;
  rig.play(5000);
  live->paused = false;
  play_until_live_has_sent(72);
  rig.play(200);
  EXPECT_EQ(shown(), all_before(70));
}

TEST_F(TwinsInParts, LoseTheRestOfASegmentIfTheTwinsPartsCannotFollowOthers) {
  start('B', 0);
  play_until_live_has_sent(37);
  live->paused = true;
  rig.play(10'200);
  std::vector<int> expected = all_before(60);
  expected.erase(expected.begin() + 37, expected.begin() + 40);
  EXPECT_EQ(shown(), expected);
}

TEST_F(TwinsInParts, LoseNothingWhenTheOneThatStandsByEndsItsUploadEarly) {
  start('K', 0);
  play_until_live_has_sent(37);
  rig.play(20);
  twin->paused = true;
  for (const live_encoder::upload& each : twin->uploads) {
    each.sink->on_end();
  }
  play_until_live_has_sent(62);
  EXPECT_EQ(shown(), all_before(60));
}

TEST_P(TwinsInParts, LoseNothingWhenTheLiveOneEndsInTheMiddleOfAPart) {
  start('K', behind_ms());
  play_until_live_has_sent(struck_part());
  live->paused = true;
  const chunked_output cut_off = encode_ladder(
      "testsrc",
      fmt::format("-s:v:1 64x36 -t {}ms", (struck_part() * multiplexed_part_ms) + (multiplexed_part_ms / 2)));
  rig.end_with(*live, cut_off.chunks.at(struck_part()));
  play_until_twin_has_sent(62);
  EXPECT_EQ(shown(), all_before(70));
}

TEST_P(TwinsInParts, GiveNoFillerThatTheOtherHasThePictureFor) {
  start('K', behind_ms());
  for (int part = struck_part(); part < struck_part() + 3; ++part) {
    fill(*live, part);
  }
  play_until_twin_has_sent(62);
  EXPECT_EQ(shown(), all_before(std::max(70, static_cast<int>(shown().size()))));
}

TEST_P(TwinsInParts, GiveNoSilenceThatTheOtherHasTheSoundFor) {
  start('K', behind_ms());
  for (int part = struck_part(); part < struck_part() + 8; ++part) {
    fill(*live, part, false);
  }
  play_until_twin_has_sent(62);
  EXPECT_EQ(shown(), all_before(std::max(70, static_cast<int>(shown().size()))));
}

TEST_P(TwinsInParts, GiveEachPartAtOnceWhileBothLackACommentary) {
  start('K', behind_ms());
  for (int part = struck_part(); part < 90; ++part) {
    fill(*live, part, false);
    fill(*twin, part, false);
  }
  for (int sent = 70; sent < 80; ++sent) {
    play_until_live_has_sent(sent);
    rig.play(100);
    EXPECT_EQ(shown_ms(), sent * 400) << sent;
  }
}

TEST_F(TwinsInParts, KnownIssueOnesPictureIsNotPutWithTheOthersSound) {
  start('K', 0);
  fill(*live, 37);
  fill(*twin, 37, false);
  play_until_twin_has_sent(62);
  std::string all;
  for (segment_number number = 0; number < rig.head().next(); ++number) {
    all += rig.read(0, rig.sealed(number).base_hash());
  }
  EXPECT_EQ(shown().size(), 70U);
  EXPECT_NONFATAL_FAILURE(EXPECT_FALSE(media::has_filler(all) || media::count_muted_tracks(all) > 0), "");
}

TEST_F(TwinsInParts, ALoneEncodersPartsDoNotWaitWhenItLosesItsSound) {
  live = &add('A', "a/", 0);
  for (const int part : {32, 33, 40, 41}) {
    fill(*live, part, false);
  }
  for (int sent = 30; sent < 50; ++sent) {
    play_until_live_has_sent(sent);
    rig.play(100);
    EXPECT_EQ(shown_ms(), sent * 400) << sent;
  }
}

TEST_P(TwinsInParts, GiveNoFillerOfTheOneThatStandsByWhileTheLiveOneStalls) {
  start('K', behind_ms());
  fill(*twin, struck_part());
  play_until_live_has_sent(struck_part());
  live->paused = true;
  rig.play(1500);
  live->paused = false;
  play_until_twin_has_sent(62);
  EXPECT_EQ(shown(), all_before(std::max(70, static_cast<int>(shown().size()))));
}

TEST_P(TwinsInParts, GiveFillerAndAllThatFollowsItIfTheOtherHasItTooOrHasStopped) {
  start('K', behind_ms());
  fill(*live, struck_part());
  fill(*twin, struck_part());
  play_until_live_has_sent(struck_part());
  twin->paused = GetParam() % 2 == 0;
  play_until_live_has_sent(72);
  std::vector<int> expected = all_before(70);
  expected.at(struck_part()) = -1;
  EXPECT_EQ(shown(), expected);
}

TEST_P(TwinsInParts, LoseNothingWhenTheLiveOnesSegmentClosesShortAndItGoesOn) {
  start('K', behind_ms());
  play_until_live_has_sent(struck_part());
  live->paused = true;
  live->uploads.clear();
  rig.play(2200);
  live->paused = false;
  play_until_twin_has_sent(62);
  EXPECT_EQ(shown(), all_before(std::max(70, static_cast<int>(shown().size()))));
}

TEST_F(TwinsInParts, LoseNothingWhenBothAreCutOffAndTheLiveOneIsBackFirst) {
  start('K', 0);
  play_until_live_has_sent(37);
  for (live_encoder* each : {live, twin}) {
    each->paused = true;
    each->uploads.clear();
  }
  rig.play(5000);
  live->paused = false;
  rig.play(900);
  twin->paused = false;
  play_until_twin_has_sent(62);
  EXPECT_EQ(shown(), all_before(std::max(70, static_cast<int>(shown().size()))));
}

void TwinsInParts::stall_and_fill_at_random(char twins_stream) {
  std::mt19937 random(GetParam());
  live = &add('K', "a/", 0);
  twin = &add(twins_stream, "b/", 0);
  twin->started_ms += static_cast<millis>(50 + (random() % 1000));
  for (int segment = 6; segment < 22; ++segment) {
    if (const auto dice = random() % 4; dice < 2) {
      fill(dice == 0 ? *live : *twin, (segment * planned_parts) + static_cast<int>(random() % planned_parts));
    }
  }
  for (rig.play(10'000); twin->sent < 105; rig.play(static_cast<millis>(500 + (random() % 3000)))) {
    live_encoder& stalled = random() % 2 == 0 ? *live : *twin;
    stalled.paused = true;
    rig.play(static_cast<millis>(random() % 2000));
    stalled.paused = false;
  }
  play_until_twin_has_sent(132);
  const std::vector<int> numbers = shown();
  ASSERT_GE(numbers.size(), 130U);
  for (int first = 0, number = 0; first < std::ssize(numbers); first += rig.sealed(number++).parts_size()) {
    // One that has been replaced in mid-segment cannot come back within that segment.
    const bool both_failed =
        first % planned_parts != 0 && media::has_filler(rig.read(0, rig.sealed(number).base_hash()));
    for (int part = first; part < first + rig.sealed(number).parts_size(); ++part) {
      EXPECT_TRUE(numbers.at(part) == part || (both_failed && numbers.at(part) == -1)) << part;
    }
  }
}

TEST_P(TwinsInParts, GiveEveryRealPartOnceThroughStallsAndFiller) {
  stall_and_fill_at_random('J');
}

TEST_P(TwinsInParts, GiveEveryRealPartOnceIfTheyMakeTheSameBytes) {
  stall_and_fill_at_random('K');
}

TEST_F(TwinsInParts, RepeatNothingAfterTheirSourceWasSilentForLong) {
  start('K', 900);
  play_until_live_has_sent(37);
  live->started_ms += 40'000;
  rig.play(950);
  twin->started_ms += 40'000 - 2000;
  play_until_live_has_sent(62);
  EXPECT_EQ(shown(), all_before(60));
}

TEST(Multiplex, DatesRunEvenlyWhenOwnTimesStep) {
  multiplex_rig rig;
  rig.add_encoder(chunked_stream('A'), "a/");
  rig.play(6200);
  rig.ask(0, correct_delay(rig.at(0), rig.match, 1500));
  rig.play(6000);
  const auto date_ms = [&rig](segment_number number) {
    return rig.sealed(number).time_ms() + rig.sealed(number).date_offset_ms();
  };
  EXPECT_NEAR(rig.sealed(3).time_ms() - rig.sealed(2).time_ms(), 500, 50);
  for (segment_number number = 3; number < 6; ++number) {
    EXPECT_EQ(date_ms(number) - date_ms(number - 1), 2000);
  }
}

TEST(Multiplex, ACommentaryThatStopsLeavesAGapAndThenBorrowsAnother) {
  multiplex_rig rig;
  rig.add_encoder(chunked_stream('S'), "a/");
  rig.play(10'200);
  EXPECT_FALSE(model::is_gap(rig.sealed(3), 3, 1));
  EXPECT_TRUE(model::is_gap(rig.sealed(3), 3, 5));
  EXPECT_FALSE(model::is_gap(rig.sealed(4), 3, 5));
  EXPECT_EQ(model::id_in_multiplex(rig.sealed(4), 3), 3U);
}

TEST(Multiplex, APartThatCannotTakeBandsInAnyRenditionIsNeverSealed) {
  chunked_output video = testing::encode_multiplex(fmt::format(
      "{} -map 0 -map 0 {}", pixels::moving_picture(10, 8, "320x180"), pixels::base_arguments(180)));
  std::string& spoilt = video.chunks.at((3 * planned_parts) + 2);
  const std::string_view sample = media::samples_of(spoilt, 2).at(1);
  spoilt.replace(sample.data() - spoilt.data() + 20, 100, 100, '\xff');

  multiplex_rig rig;
  model::catalogue choices;
  choices.set_pixels(true);
  rig.ask(0, create_match(rig.at(0), rig.match = "banded", choices));
  const live_encoder& encoder = rig.add_encoder(video, "a/");
  rig.play(8100);
  rig.world.run_for(2000);
  EXPECT_EQ(encoder.answers.at(3).status, 422);
  EXPECT_THAT(encoder.answers.at(3).text, HasSubstr("cannot take bands"));
  ASSERT_EQ(rig.head().next(), 4U);
  EXPECT_EQ(rig.shown.at(3).parts_size(), 2);
  EXPECT_EQ(rig.read(0, rig.sealed(3).base_hash()), video.segment(3, 2));
  EXPECT_EQ(rig.sealed(3).tracks(1).height(), 180U);
}

/// Origins crash in mid-segment, and if `stalls`, encoders stall and die too.
void strike_at_random(multiplex_rig& rig, bool stalls) {
  for (const millis until_ms = rig.wall_ms() + 40'000; rig.wall_ms() < until_ms;) {
    rig.play(rig.world.between(100, 3000));
    const auto id = static_cast<node_id>(rig.world.between(0, 2));
    live_encoder& encoder = rig.encoders.at(rig.world.between(0, 1));
    encoder.paused = stalls && rig.world.between(0, 2) == 0;
    rig.world.run_for(rig.world.between(0, 8));
    rig.crash(id);
    rig.play(rig.world.between(100, 6000));
    rig.start(id);
    encoder.paused = false;
  }
  rig.world.run_for(8000);
}

class StruckMultiplex : public ::testing::TestWithParam<unsigned> {};

TEST_P(StruckMultiplex, NothingShownIsReplacedOrRepeatedOrDatedLate) {
  const bool stalls = GetParam() % 3 != 0;
  multiplex_rig rig(GetParam());
  if (GetParam() % 2 == 0) {
    rig.drop_commit_notices();
  }
  rig.add_encoder(chunked_stream('A'), "a/");
  rig.play(rig.world.between(200, 3000));
  rig.add_encoder(chunked_stream('B'), "b/");
  strike_at_random(rig, stalls);

  ASSERT_GT(rig.head().next(), 10U);
  EXPECT_FALSE(rig.head().has_open());
  EXPECT_GT(rig.shown.size(), 4U) << "segments were opened";
  std::map<char, int> newest{{'A', -1}, {'B', -1}};
  std::pair<char, int> carries_on{'A', 0};
  for (segment_number number = 0; number < rig.head().next(); ++number) {
    const model::seal closed = rig.sealed(number);
    rig.record(closed);
    EXPECT_EQ(closed.parts_size(), rig.shown.at(number).parts_size());
    const auto [name, index] = rig.source_of(closed, "AB");
    ASSERT_NE(name, '?') << rig.describe("AB");
    EXPECT_LT(std::exchange(newest[name], index), index);
    const millis before_ms = number == 0 ? 0 : rig.sealed(number - 1).time_ms();
    const millis filmed_ms = rig.encoders.at(name - 'A').started_ms + (index * segment_period_ms);
    EXPECT_LE(closed.time_ms(), std::max(filmed_ms, before_ms + 1));
    const bool marked =
        number > 0 && closed.source_discontinuities() != rig.sealed(number - 1).source_discontinuities();
    EXPECT_TRUE(marked || number == 0 || std::pair(name, index) == carries_on) << rig.describe("AB");
    carries_on = {closed.parts_size() == planned_parts ? name : '?', index + 1};
  }
  if (!stalls) {
    EXPECT_EQ(rig.describe("AB").find_first_of("|B"), std::string::npos) << rig.describe("AB");
    EXPECT_GE(rig.head().next(), rig.encoders[0].sent / planned_parts);
  }
}

INSTANTIATE_TEST_SUITE_P(, StruckMultiplex, ::testing::Range(1U, 25U));

}  // namespace
}  // namespace touchline::origin
