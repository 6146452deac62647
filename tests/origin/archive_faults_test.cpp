// The archive under failing disks and buckets, and after restores.
#include <gmock/gmock.h>
#include <gtest/gtest-spi.h>

#include "origin/archived_origins.h"
#include "support/seeds.h"
#include "util/files.h"

namespace touchline::origin {
namespace {

using ::testing::Contains;
using ::testing::HasSubstr;
using ::testing::IsEmpty;

/// Those before `end` of which the origin's archive has no intact file.
std::vector<segment_number> absent_at(const archived_origins& rig, node_id id, segment_number end) {
  std::vector<segment_number> numbers;
  for (segment_number number = 0; number < end; ++number) {
    if (const fs::path file = rig.archived_file(id, number);
        !fs::exists(file) || util::read_file(file) != archived_origins::video(number)) {
      numbers.push_back(number);
    }
  }
  return numbers;
}

/// Every origin starts again with no archive on its disk, and with that head in etcd.
void restore(archived_origins& rig, const video_head& head) {
  for (node_id id = 0; id < 3; ++id) {
    rig.stop(id);
    fs::remove_all(rig.folder(id) / archive_folder);
  }
  testing::fake_etcd store(rig.world[3], rig.stored);
  store.run({.puts = {{key_of(record::video_head, head.info().id()), head.SerializeAsString()}}},
            [](const outcome&) {});
  rig.world.run_for(100);
  for (node_id id = 0; id < 3; ++id) {
    rig.restart(id);
  }
  rig.world.run_for(10'000);
}

TEST(ArchiveFaults, FilesThatGoOrRotUnderARunningOriginComeBackUnasked) {
  archived_origins rig;
  rig.publish(230);
  fs::remove_all(rig.folder(0) / archive_folder);
  fs::remove(rig.file_of(0, archived_origins::video(229)));
  util::write_file(rig.archived_file(1, 3), "video 4");
  rig.world.run_for(15'000);
  EXPECT_THAT(absent_at(rig, 0, 224), IsEmpty());
  EXPECT_TRUE(fs::exists(rig.file_of(0, archived_origins::video(229))));
  rig.world.run_for(160'000);
  EXPECT_THAT(absent_at(rig, 1, 224), IsEmpty());
}

TEST(ArchiveFaults, AFileThatIsLostEverywhereIsReportedAndHoldsNothingUp) {
  archived_origins rig;
  rig.publish(230);
  for (node_id id = 0; id < 3; ++id) {
    fs::remove(rig.archived_file(id, 5));
    fs::remove(rig.file_of(id, archived_origins::video(229)));
  }
  rig.skip(0);
  rig.stop(1, true);
  rig.restart(1);
  ASSERT_TRUE(rig.is_repaired(1));
  rig.publish(30);
  EXPECT_THAT(absent_at(rig, 1, 256), ::testing::ElementsAre(5, 229));
  EXPECT_THAT(rig.archives[1]->problems(), Contains(HasSubstr("archive of cup is lost")));
}

TEST(ArchiveFaults, AFileThatOnlyAnAbsentOriginHasIsMissingAndNotLost) {
  archived_origins rig;
  rig.publish(200);
  rig.skip(0);
  rig.stop(0);
  fs::remove(rig.archived_file(2, 5));
  rig.stop(1, true);
  rig.restart(1);
  rig.world.run_for(20'000);
  EXPECT_EQ(rig.archives[1]->missing_pages(), 1);
  rig.restart(0);
  ASSERT_TRUE(rig.is_repaired(1));
  EXPECT_THAT(absent_at(rig, 1, 192), IsEmpty());
}

TEST(ArchiveFaults, HealthIsLeaveToWipeTheNextOrigin) {
  archived_origins rig;
  rig.publish(230);
  for (node_id id = 0; id < 3; ++id) {
    rig.stop(id, true);
    rig.restart(id);
    ASSERT_TRUE(rig.becomes_healthy(id));
    ASSERT_LE(rig.world.run_until([&] { return rig.archives.at(id)->has_caught_up(); }, 10'000), 10'000);
  }
  EXPECT_EQ(rig.pages(0, 224), "WWWWWWW");
}

TEST(ArchiveFaults, AWipedOriginIsNotHealthyWhileItsDiskRefusesThePages) {
  archived_origins rig;
  rig.publish(230);
  rig.stop(0, true);
  rig.full.at(0) = true;
  rig.restart(0);
  rig.world.run_for(20'000);
  EXPECT_FALSE(rig.archives.at(0)->has_caught_up());
  rig.full.at(0) = false;
  EXPECT_TRUE(rig.becomes_healthy(0));
}

TEST(ArchiveFaults, AnOriginOnAThinLinkIsHealthyOnlyWithEverySegment) {
  three_origins rig;
  const auto video = [](int number) { return std::string(1'500'000, static_cast<char>('a' + number)); };
  for (int number = 0; number < 8; ++number) {
    ASSERT_EQ(rig.put(0, number, rig.wall_ms(), video(number)).status / 100, 2);
    rig.world.run_for(2000);
  }
  rig.wipe(2);
  rig.world.network.link_mbit_s = 8;
  const std::uint64_t sent_before = rig.world[0].bytes_sent + rig.world[1].bytes_sent;
  rig.start(2);
  ASSERT_LE(rig.world.run_until([&] { return rig.machines[2].parts->healthy(); }, 20'000), 20'000);
  for (int number = 0; number < 8; ++number) {
    EXPECT_TRUE(fs::exists(rig.file_of(2, video(number)))) << number;
  }
  EXPECT_LT(rig.world[0].bytes_sent + rig.world[1].bytes_sent - sent_before, 9 * video(0).size());
}

TEST(ArchiveFaults, SegmentsThatExpireWhileAnOriginCatchesUpAreNotCalledLost) {
  archived_origins rig;
  rig.publish(200);
  rig.stop(2, true);
  rig.world.network.distance_ms = [](node_id from, node_id to) { return from == 2 || to == 2 ? 400 : 0; };
  rig.restart(2);
  for (int count = 0; count < 10; ++count) {
    ASSERT_EQ(rig.ask(0, put_segment(rig.at(0), "cup", 200 + count, rig.wall_ms(), "video")).status / 100, 2);
    EXPECT_GT(
        rig.world.run_until([&] { return rig.machines[2].parts->lacking_files()[lack::lost] > 0; }, 2000),
        2000);
  }
  EXPECT_TRUE(rig.becomes_healthy(2));
}

TEST(ArchiveFaults, KnownIssueVideoOutlastsFullDisksWithNoBucket) {
  archived_origins rig;
  rig.full = {true, true, true};
  rig.publish(350);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rig.head().first(), 0), "");
}

TEST(ArchiveFaults, KnownIssuePagesOutliveTwoWipesInARowThoughTheThirdOriginWasAway) {
  archived_origins rig;
  rig.stop(2);
  rig.publish(230);
  rig.stop(0, true);
  rig.stop(1, true);
  for (node_id id = 0; id < 3; ++id) {
    rig.restart(id);
  }
  rig.world.run_for(20'000);
  EXPECT_THAT(rig.archives[2]->problems(), Contains(HasSubstr("archive of cup is lost")));
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(rig.pages(2, 64), "WW"), "");
}

TEST(ArchiveFaults, PagesOutliveTwoWipesInARowIfTheThirdOriginWasThere) {
  archived_origins rig;
  rig.publish(230);
  for (node_id id = 0; id < 2; ++id) {
    rig.stop(id, true);
    rig.restart(id);
  }
  rig.world.run_for(20'000);
  EXPECT_EQ(rig.pages(0, 224), "WWWWWWW");
}

TEST(ArchiveFaults, ALostIndexIsMadeAgainAndALostPageIsAGap) {
  archived_origins rig;
  rig.publish(100);
  fs::rename(rig.archived_file(2, 64).parent_path(), rig.folder(2) / "saved");
  for (node_id id = 0; id < 3; ++id) {
    fs::remove_all(rig.archived_file(id, 64).parent_path());
    fs::remove_all(rig.archived_file(id, id == 0 ? 0 : 32).parent_path());
  }
  rig.skip(0);
  rig.world.run_for(2000);
  rig.publish(30);
  EXPECT_EQ(rig.pages(0, 128), "WW-W");
  fs::copy(rig.folder(2) / "saved", rig.archived_file(2, 64).parent_path());
  rig.world.run_for(6000);
  EXPECT_EQ(rig.pages(0, 128), "WWWW");
}

TEST(ArchiveFaults, OldPagesAreDroppedWhileNoNewOneFits) {
  archived_origins rig(1, 400);
  rig.publish(200);
  rig.full = {true, true, true};
  rig.publish(110);
  EXPECT_EQ(rig.pages(0, 192), "---WWW");
  EXPECT_FALSE(fs::exists(rig.archived_file(1, 95)));
}

TEST(ArchiveFaults, NoVideoIsLostToABucketThatIsDownSlowOrFickle) {
  const auto bucket = std::make_shared<memory_bucket>();
  archived_origins rig(1, 14'400, bucket);
  bucket->down = true;
  rig.world.run_for(31'000);
  EXPECT_THAT(rig.archives[0]->problems(), Contains(HasSubstr("bucket: it is down")));
  rig.publish(400);
  EXPECT_EQ(rig.pages(0, 384), std::string(12, 'W'));
  bucket->down = false;
  bucket->refuses = [&](std::string_view method) { return method == "PUT" && rig.world.chance(0.05); };
  rig.upload_ms = 2500;  // longer than a segment
  rig.publish(500);
  EXPECT_TRUE(bucket->holds(archived_origins::video(800)));
  EXPECT_EQ(rig.pages(1, 896), std::string(28, 'W'));
}

TEST(ArchiveFaults, FullDisksSendPagesStraightToTheBucket) {
  const auto bucket = std::make_shared<memory_bucket>();
  archived_origins rig(1, 14'400, bucket);
  std::size_t puts = 0;
  bucket->refuses = [&](std::string_view method) {
    puts += method == "PUT" ? 1 : 0;
    return false;
  };
  rig.full = {true, true, true};
  rig.upload_ms = 800;
  rig.publish(200);
  EXPECT_EQ(puts, bucket->objects.size());
  EXPECT_GT(rig.head().first(), 32);
  EXPECT_EQ(rig.pages(0, 192), "WWWWWW");
}

TEST(ArchiveFaults, AnArchiveThatBeginsAgainDeletesNothingOfTheFirst) {
  const auto bucket = std::make_shared<memory_bucket>();
  archived_origins rig(1, 14'400, bucket);
  rig.publish(230);
  video_head head = rig.head();
  head.clear_archive();
  restore(rig, head);
  ASSERT_EQ(rig.head().archive().first(), 96);
  EXPECT_TRUE(bucket->holds(archived_origins::video(0)));
  EXPECT_NE(rig.get(0, archive::item_at(rig.cup, 2, util::sha256(archived_origins::video(80)))).second,
            nullptr)
      << "it is in the live store";
  rig.end_and_delete();
  rig.world.run_for(2000);
  EXPECT_THAT(bucket->objects, IsEmpty());
}

TEST(ArchiveFaults, ACopyOfAClusterDeletesNothingFromAFolderThatItShares) {
  const auto bucket = std::make_shared<memory_bucket>();
  archived_origins rig(1, 14'400, bucket);
  rig.publish(40);
  video_head head = rig.head();
  head.set_shares_archive_folder(true);
  restore(rig, head);
  rig.end_and_delete();
  rig.world.run_for(2000);
  EXPECT_TRUE(bucket->holds(archived_origins::video(0)));

  rig.stop(2);
  write_bucket_claims(rig.folder(2), {archived_origins::cup});
  rig.restart(2);
  rig.world.run_for(3000);
  EXPECT_THAT(bucket->objects, IsEmpty()) << "one origin's claim is enough, however late it comes";
}

TEST(ArchiveFaults, AClaimToAFolderOutlivesItsOrigin) {
  const auto bucket = std::make_shared<memory_bucket>();
  archived_origins rig(1, 14'400, bucket);
  rig.publish(40);
  video_head head = rig.head();
  head.set_shares_archive_folder(true);
  write_bucket_claims(rig.folder(2), {archived_origins::cup});
  restore(rig, head);
  rig.stop(2, true);
  rig.end_and_delete();
  rig.world.run_for(2000);
  EXPECT_THAT(bucket->objects, IsEmpty());
}

TEST(ArchiveFaults, AnOriginSaysIfItsSettingsLackTheBucketThatHasItsPages) {
  archived_origins rig(1, 14'400, std::make_shared<memory_bucket>());
  rig.publish(70);
  rig.forget_bucket();
  rig.skip(0);
  rig.world.run_for(10'000);
  EXPECT_THAT(rig.archives[0]->problems(), Contains(HasSubstr("cup is in a bucket")));
  rig.end_and_delete();
  rig.world.run_for(2000);
  EXPECT_THAT(rig.archives[0]->problems(), IsEmpty());
}

TEST(ArchiveFaults, EveryDiskKeepsTheIndexOfABucketsPages) {
  const auto bucket = std::make_shared<memory_bucket>();
  archived_origins rig(1, 14'400, bucket);
  rig.publish(200);
  restore(rig, video_head(rig.head()));
  bucket->down = true;
  EXPECT_EQ(rig.get(1, index_of(rig.head())).first, archive::found);
  bucket->down = false;
  std::erase_if(bucket->objects, [&](const auto& each) {
    return each.first.ends_with(util::to_hex(rig.head().archive().index_hash())) ||
           each.first.find("/000000000/") != std::string::npos;
  });
  rig.skip(0);
  rig.world.run_for(2000);
  EXPECT_EQ(rig.pages(0, 192), "-WWWWW");
}

TEST(ArchiveFaults, AMatchWithAnIdThatARestoreGaveOutAgainHasAFolderOfItsOwn) {
  const auto bucket = std::make_shared<memory_bucket>();
  archived_origins(1, 14'400, bucket).publish(40);
  const auto finals = bucket->objects;
  archived_origins trial(2, 14'400, bucket);
  trial.publish(40);
  trial.end_and_delete();
  trial.world.run_for(2000);
  EXPECT_TRUE(bucket->holds(archived_origins::video(0)));
  EXPECT_EQ(bucket->objects, finals);
}

TEST(ArchiveFaults, AnOriginThatWakesAfterADeletionLeavesNoVideo) {
  for (node_id frozen = 1; frozen < 3; ++frozen) {
    archived_origins rig;
    rig.publish(3);
    ASSERT_EQ(rig.ask(frozen, end_match(rig.at(frozen), "cup")).status, 200);
    rig.full = {true, true, true};
    rig.world.run_for(2500);
    rig.world[frozen].pause();
    rig.drop_commit_notices();
    rig.etcd(frozen).one_way_ms = 200;
    rig.full = {};
    rig.end_and_delete();
    rig.world.run_for(3000);
    rig.world[frozen].resume();
    rig.world.run_for(5000);
    for (node_id id = 0; id < 3; ++id) {
      EXPECT_FALSE(fs::exists(rig.archived_file(id, 0)));
    }
  }
}

/// One origin at a time has its files deleted, emptied or changed, and the next follows as soon as the count
/// of missing pages allows. Meanwhile disks fill, messages are lost, and any bucket is slow or refuses.
class failing_archive {
 public:
  explicit failing_archive(std::uint64_t seed)
      : bucket_(seed % 2 == 0 ? std::make_shared<memory_bucket>() : nullptr), rig_(seed, 14'400, bucket_) {
    if (bucket_) {
      bucket_->refuses = [this](std::string_view /*method*/) { return rig_.world.chance(refusals_); };
    }
  }

  void play_round() {
    testing::fake_world& world = rig_.world;
    const auto victim = static_cast<node_id>(world.between(0, 2));
    refusals_ = std::array{0.0, 0.05, 1.0, 1.0}.at(world.between(0, 3));
    rig_.upload_ms = world.between(1, 400);
    rig_.full = {world.chance(0.3), world.chance(0.3), world.chance(0.3)};
    rig_.publish(world.between(20, 70));
    rig_.full = {};
    world.run_for(12'000);
    require_whole();

    rig_.stop(victim, world.chance(0.3));
    for (segment_number number = 0; number < rig_.next; ++number) {
      if (const fs::path file = rig_.archived_file(victim, number); fs::exists(file) && world.chance(0.2)) {
        damage(file);
      }
    }
    world.filter = [&world](node_id, node_id, rpc::channel on, std::string_view) {
      return (on != rpc::channel::archive && on != rpc::channel::archive_bulk) || !world.chance(0.02);
    };
    rig_.restart(victim);
    require_whole();
    world.filter = nullptr;
  }

  void heal() {
    refusals_ = 0;
    rig_.upload_ms = 1;
    rig_.world.run_for(60'000);
    const segment_number end = rig_.next - (rig_.next % page_segments);
    EXPECT_EQ(rig_.pages(0, end), std::string(end / page_segments, 'W'));
    for (node_id id = 0; id < 3; ++id) {
      EXPECT_EQ(absent_at(rig_, id, end).size(), bucket_ ? end : 0);
      EXPECT_THAT(rig_.archives.at(id)->problems(), IsEmpty());
    }
  }

 private:
  /// In place, so that a live file which is linked to it suffers too.
  void damage(const fs::path& file) {
    if (rig_.world.chance(0.3)) {
      fs::remove(file);
    } else {
      fs::resize_file(file, rig_.world.between(0, 1) * (fs::file_size(file) - 1));
    }
  }

  void require_whole() {
    for (node_id id = 0; id < 3; ++id) {
      ASSERT_TRUE(rig_.is_repaired(id));
      for (const segment_number number : absent_at(rig_, id, rig_.head(id).archive().next())) {
        ASSERT_TRUE(bucket_ && bucket_->holds(archived_origins::video(number)))
            << "origin " << id << " lacks " << number;
      }
    }
  }

  double refusals_ = 0;
  std::shared_ptr<memory_bucket> bucket_;
  archived_origins rig_;
};

TEST(ArchiveFaults, WheneverNoPageIsMissingEveryCopyIsIntact) {
  for (const std::uint64_t seed : testing::seeds(4)) {
    SCOPED_TRACE(seed);
    failing_archive story(seed);
    for (int round = 0; round < 8 && !HasFailure(); ++round) {
      story.play_round();
    }
    story.heal();
  }
}

}  // namespace
}  // namespace touchline::origin
