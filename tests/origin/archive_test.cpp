// The archive on three simulated origins, each with a real folder.
#include <gmock/gmock.h>

#include <random>

#include "origin/archive/origin_archive.h"
#include "origin/ingest/requests/match_admin_requests.h"
#include "origin/three_origins.h"
#include "util/files.h"

namespace touchline::origin {
namespace {

namespace fs = std::filesystem;
using feed::page_segments;

class memory_bucket final : public shelf {
 public:
  [[nodiscard]] shared_bytes get(const archive::item& blob) const override {
    return share(std::string(reachable().at(shelf_path(blob))));
  }
  void put(const archive::item& blob, std::string_view bytes) const override {
    reachable()[shelf_path(blob)] = bytes;
  }
  void erase_before(match_id match, page_number first_kept) const override {
    reachable().erase(objects.lower_bound(shelf_path(archive::item_at(match, 0))),
                      objects.lower_bound(shelf_path(archive::item_at(match, first_kept))));
  }

  mutable std::map<std::string, std::string> objects;
  bool down = false;

 private:
  std::map<std::string, std::string>& reachable() const {
    return down ? throw std::runtime_error("it is down") : objects;
  }
};

class archived_origins : public three_origins {
 public:
  static constexpr match_id cup = first_match + 1;

  explicit archived_origins(std::uint64_t seed = 1, std::uint32_t rewind_s = 14'400,
                            std::shared_ptr<const shelf> bucket = nullptr)
      : three_origins(seed), bucket_(std::move(bucket)) {
    for (node_id id = 0; id < 3; ++id) {
      add_archive(id);
    }
    model::catalogue choices;
    choices.set_rewind_s(rewind_s);
    EXPECT_EQ(ask(0, create_match(at(0), "cup", choices)).status, 201);
  }

  static std::string video(segment_number number) { return fmt::format("video {}", number); }

  void stop(node_id id, bool loses_disk = false) {
    world[id].kill();
    archives.at(id).reset();
    loses_disk ? wipe(id) : kill(id);
  }
  void restart(node_id id) {
    start(id);
    add_archive(id);
  }
  void publish(segment_number count, node_id id = 0) {
    for (const segment_number end = next + count; next < end; ++next) {
      ASSERT_EQ(ask(id, put_segment(at(id), "cup", next, wall_ms(), video(next))).status / 100, 2);
      world.run_for(1950);
    }
  }
  const video_head& head(node_id id = 0) { return feed(id).matches().at(cup).video(); }

  std::pair<archive::outcome, shared_bytes> get(node_id id, const archive::item& wanted) {
    const auto got = std::make_shared<std::optional<std::pair<archive::outcome, shared_bytes>>>();
    archives.at(id)->store().read(wanted,
                                  [got](auto result, const auto& bytes) { got->emplace(result, bytes); });
    world.run_until([&] { return got->has_value(); }, 20'000);
    return got->value_or(std::pair(archive::failed, nullptr));
  }
  /// A letter for each page before that segment: W if all of it can be read, - if it is gone, and otherwise
  /// ?.
  std::string pages(node_id id, segment_number end) {
    std::string letters;
    for (page_number page = 0; page * page_segments < end; ++page) {
      const auto [result, bytes] = get(id, archive::item_at(cup, page));
      letters += result == archive::absent ? '-' : '?';
      const auto is_whole = [&](const model::seal& each) {
        const shared_bytes base = get(id, archive::item_at(cup, page, each.base_hash())).second;
        return base && *base == video(each.number());
      };
      if (const auto seals = bytes ? archive::unpack(*bytes) : std::nullopt;
          seals && std::ranges::all_of(seals->seals(), is_whole)) {
        letters.back() = 'W';
      }
    }
    return letters;
  }
  [[nodiscard]] fs::path archived_file(node_id id, segment_number number) const {
    return folder(id) / archive_folder /
           shelf_path(archive::item_at(cup, archive::page_of(number), util::sha256(video(number))));
  }
  bool is_repaired(node_id id) {
    return becomes_healthy(id) &&
           world.run_until([&] { return archives.at(id)->missing_pages() == 0; }, 60'000) <= 60'000;
  }
  /// Stops every origin for that long.
  void skip(millis time_ms) {
    for (node_id id = 0; id < 3; ++id) {
      stop(id);
    }
    world.run_for(time_ms);
    for (node_id id = 0; id < 3; ++id) {
      restart(id);
    }
  }

  std::array<std::unique_ptr<origin_archive>, 3> archives;
  std::array<bool, 3> full{};
  segment_number next = 0;

 private:
  void add_archive(node_id id) {
    const offload soon = [&node = world[id]](std::function<void()> job, std::function<void()> done) {
      node.after(1, [job = std::move(job), done = std::move(done)] {
        job();
        done();
      });
    };
    const auto space = [this, id](const fs::path& /*folder*/) {
      const std::uintmax_t free = full.at(id) ? 1 << 20 : 1 << 29;
      return fs::space_info{1 << 30, free, free};
    };
    archives.at(id) =
        std::make_unique<origin_archive>(world[id], world[id], *machines.at(id).parts,
                                         archive_options{folder(id), bucket_, 1000, soon, soon, space});
  }

  std::shared_ptr<const shelf> bucket_;
};

TEST(Archive, KeepsTheWholeMatchWhileTheLiveStoreKeepsFiveMinutes) {
  archived_origins rig;
  rig.publish(230);
  ASSERT_EQ(rig.ask(0, end_match(rig.at(0), "cup")).status, 200);
  rig.world.run_for(5000);
  EXPECT_EQ(rig.head().next() - rig.head().first(), 156);
  EXPECT_FALSE(fs::exists(rig.file_of(1, rig.video(0))));
  EXPECT_EQ(rig.pages(1, 230), "WWWWWWWW");

  ASSERT_EQ(rig.overwrite(0, [&] { return delete_match(rig.at(0), "cup", true); }).status, 204);
  rig.world.run_for(2000);
  for (node_id id = 0; id < 3; ++id) {
    EXPECT_TRUE(fs::is_empty(rig.folder(id) / archive_folder));
  }
}

TEST(Archive, IsRefusedUntilEveryNodeHasIt) {
  three_origins rig;
  rig.feature_refusal = {409, "an edge is old"};
  model::catalogue choices;
  choices.set_rewind_s(600);
  EXPECT_EQ(rig.ask(0, create_match(rig.at(0), "cup", choices)).status, 409);
}

TEST(Archive, DropsPagesThatAreOlderThanViewersMayGo) {
  archived_origins rig(1, 400);
  rig.publish(290);
  EXPECT_EQ(rig.pages(2, 288), "--WWWWWWW");
  EXPECT_FALSE(fs::exists(rig.archived_file(2, 63)));
  EXPECT_EQ(rig.feed(0).find(rig.cup, 289)->first_archived(), 64);
}

TEST(Archive, OutlivesEveryOriginsDiskInTurn) {
  for (std::uint64_t seed = 1; seed <= 3; ++seed) {
    SCOPED_TRACE(seed);
    archived_origins rig(seed);
    std::mt19937_64 random(seed);
    for (node_id turn = 0; turn < 5; ++turn) {
      const node_id lost = (turn + seed) % 3;
      rig.publish(16 + (random() % 32));
      rig.stop(lost, true);
      rig.publish(random() % 40, (lost + 1) % 3);
      rig.restart(lost);
      ASSERT_TRUE(rig.is_repaired(lost));
    }
    rig.world.run_for(5000);
    const segment_number archived = rig.head().archive().next();
    EXPECT_GT(archived + page_segments, rig.next);
    rig.stop(1);
    rig.stop(2);
    EXPECT_EQ(rig.pages(0, archived), std::string(archived / page_segments, 'W'));
  }
}

TEST(Archive, ReplacesADamagedFileAndNeverServesIt) {
  archived_origins rig;
  rig.publish(200);
  util::write_file(rig.archived_file(0, 3), "rot");
  EXPECT_EQ(rig.pages(0, page_segments), "W");
  rig.world.run_for(2000);
  EXPECT_EQ(util::read_file(rig.archived_file(0, 3)), rig.video(3));
}

TEST(Archive, ASegmentStaysLiveUntilAMajorityHaveArchivedIt) {
  archived_origins rig;
  rig.full = {false, true, true};
  rig.publish(250);
  EXPECT_EQ(rig.head().first(), 0);
  rig.full = {false, false, true};
  rig.publish(10);
  EXPECT_EQ(rig.head().next() - rig.head().first(), 156);
  EXPECT_EQ(rig.pages(2, 256), "WWWWWWWW");
}

TEST(Archive, FullDisksCostRewindingAndNotLiveVideo) {
  archived_origins rig;
  rig.publish(40);
  rig.full = {true, true, true};
  rig.publish(380);
  EXPECT_EQ(rig.head().first(), 96);
  rig.full = {};
  rig.publish(10);
  EXPECT_EQ(rig.pages(1, 416), "W--WWWWWWWWWW");
}

TEST(Archive, ABucketTakesThePlaceOfTheDisksAndMayBeDownForAWhile) {
  const auto bucket = std::make_shared<memory_bucket>();
  archived_origins rig(1, 14'400, bucket);
  bucket->down = true;
  rig.publish(200);
  EXPECT_EQ(rig.head().first(), 0);
  bucket->down = false;
  rig.publish(10);
  EXPECT_FALSE(fs::exists(rig.file_of(0, rig.video(0))) || fs::exists(rig.folder(0) / archive_folder));
  EXPECT_EQ(rig.pages(0, 192), "WWWWWW");
  ASSERT_EQ(rig.ask(0, end_match(rig.at(0), "cup")).status, 200);
  ASSERT_EQ(rig.overwrite(0, [&] { return delete_match(rig.at(0), "cup", true); }).status, 204);
  rig.world.run_for(2000);
  EXPECT_TRUE(bucket->objects.empty());
}

TEST(Archive, AReplayAlwaysHasOneBillThatTakesJoins) {
  archived_origins rig;
  rig.publish(40);
  ASSERT_EQ(rig.ask(0, end_match(rig.at(0), "cup")).status, 200);
  rig.world.run_for(5000);
  EXPECT_EQ(rig.feed(0).matches().size(), 2);

  rig.skip(retire_after_ms);
  rig.world.run_for(35'000);
  EXPECT_EQ(rig.head().first(), 39);
  EXPECT_EQ(rig.pages(0, 40), "WW");
  ASSERT_EQ(rig.feed(0).matches().size(), 3);
  const match_metadata& bill = *rig.feed(0).match("cup~1");
  EXPECT_EQ(bill.video().info().replay_of(), rig.cup);
  EXPECT_EQ(bill.seal(39)->sealed().base_hash(), util::sha256(rig.video(39)));

  rig.skip(replay_bill_ms - day_ms);
  rig.world.run_for(5000);
  EXPECT_EQ(rig.feed(1).matches().size(), 4);
  EXPECT_NE(rig.feed(1).match("cup~2"), nullptr);
}

}  // namespace
}  // namespace touchline::origin
