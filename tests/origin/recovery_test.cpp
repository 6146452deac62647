#include <gmock/gmock.h>

#include "cluster/origin_timings.h"
#include "three_origins.h"
#include "util/files.h"

namespace touchline::origin {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;

std::string picture_of(segment_number number) {
  return fmt::format("picture {}", number);
}

/// No file can be made under a plain file.
void break_disk(three_origins& rig, node_id id) {
  fs::remove_all(rig.folder(id));
  fs::create_directories(rig.folder(id).parent_path());
  util::write_file(rig.folder(id), "");
}

/// Twenty events and a segment every 2 s. Returns the first segment's own time.
millis play(three_origins& rig, segment_number segments) {
  const millis kickoff_ms = rig.wall_ms();
  for (segment_number number = 0; number < segments; ++number) {
    const millis time_ms = kickoff_ms + number * segment_period_ms;
    rig.world.run_for(time_ms - rig.wall_ms());
    EXPECT_EQ(rig.post(number % 3, notes(number * 20 + 1, number * 20 + 20, time_ms)).status, 200);
    EXPECT_EQ(rig.put(number % 2, number, time_ms, picture_of(number)).status, 201);
  }
  return kickoff_ms;
}

std::ptrdiff_t files_at(three_origins& rig, node_id id) {
  return std::distance(fs::directory_iterator(rig.folder(id) / "blobs-1"), {});
}

TEST(Durability, OneOriginAloneConfirmsNoSegment) {
  three_origins rig;
  rig.kill(1);
  EXPECT_EQ(rig.put(0, 0, 1000).status, 201);
  rig.kill(2);
  const publish_result refused = rig.put(0, 1, 2000, "more");
  EXPECT_EQ(refused.status, 503);
  EXPECT_THAT(refused.text, HasSubstr("origin2: no answer"));
  EXPECT_EQ(rig.feed(0).heads().front().next, 1U);
}

TEST(Durability, ADiskThatRefusesCountsForNothingAndIsHealedLater) {
  three_origins rig;
  break_disk(rig, 0);
  EXPECT_EQ(rig.put(0, 0, 1000, picture_of(0)).status, 201);
  EXPECT_TRUE(fs::exists(rig.file_of(1, picture_of(0))) && fs::exists(rig.file_of(2, picture_of(0))));
  break_disk(rig, 1);
  const publish_result refused = rig.put(0, 1, 2000, picture_of(1));
  EXPECT_EQ(refused.status, 503);
  EXPECT_THAT(refused.text, HasSubstr("origin1: Not a directory"));

  fs::remove(rig.folder(0));
  rig.world.run_for(3000);
  EXPECT_TRUE(fs::exists(rig.file_of(0, picture_of(0))));
}

TEST(Durability, EveryOriginCanBeWipedInTurn) {
  three_origins rig;
  play(rig, 20);
  for (node_id id = 0; id < 3; ++id) {
    rig.wipe(id);
    rig.start(id);
    EXPECT_FALSE(rig.machines.at(id).parts->healthy());
    ASSERT_TRUE(rig.becomes_healthy(id));
  }
  for (segment_number number = 0; number < 20; ++number) {
    EXPECT_EQ(util::read_file(rig.file_of(2, picture_of(number))), picture_of(number));
    EXPECT_EQ(rig.seal(2, number).feed_seq(), (number + 1) * 20);
  }
}

TEST(Durability, LosingEveryCopyOfABatchStopsItsOwnMatchOnly) {
  three_origins rig;
  rig.post(0, notes(1, 600, 0, std::string(1000, 'x')));
  for (node_id id = 0; id < 3; ++id) {
    rig.wipe(id);
    rig.start(id);
  }
  ASSERT_TRUE(rig.becomes_healthy(0));
  EXPECT_EQ(rig.put(0, 0, 1000).status, 503);
  EXPECT_EQ(rig.create(0, "replay").status, 201);
  EXPECT_EQ(rig.ask(0, put_segment(rig.at(0), "replay", 0, 1000, "video")).status, 201);
}

TEST(Durability, ADamagedFileIsNeverServedAndIsReplaced) {
  three_origins rig;
  play(rig, 2);
  rig.kill(1);
  util::write_file(rig.file_of(1, picture_of(0)), "rot");
  rig.start(1);
  EXPECT_EQ(rig.read(1, util::sha256(picture_of(0))), picture_of(0));
  ASSERT_TRUE(rig.becomes_healthy(1));
  EXPECT_EQ(util::read_file(rig.file_of(1, picture_of(0))), picture_of(0));
}

TEST(Currency, OutlastsAnElectionButNotAnOutage) {
  three_origins rig;
  rig.etcd(0).reachable = false;
  rig.world.run_for(700);
  EXPECT_TRUE(rig.feed(0).current());
  rig.world.run_for(cluster::origin_timings().lease_ms - 700);
  EXPECT_FALSE(rig.feed(0).current());
  rig.etcd(0).reachable = true;
  rig.world.run_for(200);
  EXPECT_TRUE(rig.feed(0).current());
}

TEST(Currency, AfterAFreezeWaitsForWhatItMissed) {
  for (millis phase_ms = 0; phase_ms < 100; ++phase_ms) {  // some freeze with an answer on its way
    three_origins rig;
    rig.drop_commit_notices();
    rig.world.run_for(phase_ms);
    rig.world[2].pause();
    rig.world.run_for(cluster::origin_timings().lease_ms);
    rig.put(0, 0, 1000);
    rig.world[2].resume();
    ASSERT_LT(rig.world.run_until([&] { return rig.feed(2).current(); }, 200), 200);
    ASSERT_EQ(rig.feed(2).heads().front().next, 1U);
  }
}

TEST(Currency, EndsIfEtcdGoesBackInTime) {
  three_origins rig;
  const auto before = rig.stored;
  rig.put(0, 0, 1000);
  rig.stored = before;
  rig.world.run_for(cluster::origin_timings().lease_ms + 100);
  EXPECT_FALSE(rig.feed(0).current());
}

TEST(Currency, OutlivesOneStaleRead) {
  three_origins rig;
  const auto before = rig.stored;
  ASSERT_EQ(rig.put(0, 0, 1000).status, 201);
  rig.etcd(0).stale = before;
  rig.world.run_for(2 * cluster::origin_timings().lease_ms);
  ASSERT_FALSE(rig.etcd(0).stale);
  EXPECT_TRUE(rig.feed(0).current());
  EXPECT_EQ(rig.put(0, 1, 2000).status, 201);
}

TEST(Currency, DoesNotComeFromAStaleReadAfterAPause) {
  three_origins rig;
  rig.drop_commit_notices();
  rig.world[0].pause();
  rig.world.run_for(2000);
  rig.etcd(0).stale = rig.stored;
  ASSERT_EQ(rig.put(1, 0, 1000).status, 201);
  rig.world[0].resume();
  ASSERT_LT(rig.world.run_until([&] { return rig.feed(0).current(); }, 1000), 1000);
  ASSERT_FALSE(rig.etcd(0).stale);
  EXPECT_EQ(rig.feed(0).heads().front().next, 1U);
}

TEST(Currency, ReturnsIfOnlyOneMembersCopyOfARecordDoesNotParse) {
  for (const record kind : {record::video_head, record::seal}) {
    three_origins rig;
    ASSERT_EQ(rig.put(0, 0, 1000).status, 201);
    rig.kill(0);
    rig.start(0);
    rig.etcd(0).damaged_key = key_of(kind, three_origins::first_match);
    ASSERT_TRUE(rig.becomes_healthy(0));
    EXPECT_EQ(rig.feed(0).heads().front().next, 1U);
  }
}

TEST(Currency, EndsAtARecordOfAnotherFormat) {
  three_origins rig;
  video_head later;
  later.set_format(stored_format + 1);
  rig.stored.apply({.puts = {{key_of(record::video_head, 2), later.SerializeAsString()}}});
  rig.world.run_for(200);
  EXPECT_FALSE(rig.feed(0).current());
}

TEST(Retention, BoundsWhatIsKeptAndStillTellsARepeatFromAConflict) {
  three_origins rig;
  const millis kickoff_ms = play(rig, 600);
  EXPECT_LT(rig.stored.keys.size(), 260U);
  EXPECT_LT(files_at(rig, 2), 160);
  const feed::match_head head = rig.feed(2).heads().front();
  EXPECT_GE(head.next - head.first, 151U);

  rig.wipe(2);
  rig.start(2);
  EXPECT_EQ(rig.put(2, 0, kickoff_ms, picture_of(0)).status, 200);
  EXPECT_EQ(rig.put(2, 0, kickoff_ms + 1, picture_of(0)).status, 409);
  EXPECT_EQ(rig.put(2, 64, kickoff_ms + 64 * segment_period_ms, picture_of(64)).status, 200);
  EXPECT_EQ(rig.put(2, 64, kickoff_ms + 64 * segment_period_ms, "other").expected, 600U);
  EXPECT_EQ(rig.post(2, notes(1021, 1040, kickoff_ms + 51 * segment_period_ms)).status, 200);
  EXPECT_EQ(rig.post(2, note(1, kickoff_ms, "other")).expected, 12'001U);
}

TEST(Retention, AnEndedMatchKeepsNoSegmentAfterAnHour) {
  three_origins rig;
  const millis kickoff_ms = play(rig, 70);
  EXPECT_EQ(rig.end(0).status, 200);
  for (node_id id = 0; id < 3; ++id) {
    rig.world[id].wall_offset_ms += retire_after_ms;
    rig.machines.at(id).time->set(rig.world[id].wall_ms());
  }
  rig.world.run_for(100'000);
  EXPECT_EQ(files_at(rig, 1), 70) << "a step of the clocks does not pass the hour";
  rig.world.run_for(retire_after_ms);
  EXPECT_EQ(rig.stored.keys.size(), 3U);  // two heads and a page of fingerprints
  EXPECT_EQ(files_at(rig, 1), 0);
  EXPECT_EQ(rig.put(1, 0, kickoff_ms, picture_of(0)).status, 200);
  EXPECT_EQ(rig.post(1, note(1401, 0)).status, 409);
  rig.wipe(1);
  rig.start(1);
  EXPECT_TRUE(rig.becomes_healthy(1));
}

}  // namespace
}  // namespace touchline::origin
