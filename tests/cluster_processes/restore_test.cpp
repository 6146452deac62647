// Restoring a backup that does not fit: one with a corrupt row, or from before an edge was added.
#include <gmock/gmock.h>

#include "backup/backup_folder.h"
#include "backup/store_contents.h"
#include "sessions/storage/disk_keys.h"
#include "store/sqlite_file.h"
#include "support/earn_impression.h"
#include "support/program.h"

namespace touchline::testing {
namespace {

using ::testing::HasSubstr;

TEST(backup_folder, a_ledger_that_the_manifest_lacks_is_refused) {
  const scratch_folder scratch;
  const backup::backup_folder folder{scratch.path()};
  std::filesystem::create_directory(folder.edges());
  util::write_file(folder.edge("s0-m0"), "listed");
  folder.write_manifest({"cluster", 1});
  util::write_file(folder.edges() / "notes.txt", "no edge reads this");
  EXPECT_EQ(folder.verify().cluster_id, "cluster");
  util::write_file(folder.edge("s1-m0"), "left by a later backup");
  EXPECT_THROW(static_cast<void>(folder.verify()), std::runtime_error);
}

class restoring : public ::testing::Test {
 protected:
  void SetUp() override {
    earn_an_impression(cluster);
    ASSERT_EQ(run_program({"backup", "--cluster", cluster.dir(), folder}).status, 0);
    for (const ctl::node_record& node : std::vector(cluster.file().nodes)) {
      cluster.kill(node.name);
    }
  }
  [[nodiscard]] outcome restore() const {
    return run_program({"restore", "--settings", cluster.file().settings_file, folder});
  }
  void start_every_node() {
    for (const ctl::node_record& node : std::vector(cluster.file().nodes)) {
      cluster.restart(node.name);
    }
  }

  running_cluster cluster{3, 1};
  std::filesystem::path folder = cluster.dir() / "backup";
};

TEST_F(restoring, a_corrupt_row_in_one_ledger_is_recovered_from_the_others) {
  const std::string name = "edges/s0-m0.db";
  const std::string key = sessions::disk_keys::make(sessions::disk_keys::snapshot, shard_id{0}, match_id{9});
  const std::string value = "a value that nothing else holds";
  store::sqlite_file(folder / name).commit(std::vector<store::edit>{{store::edit::action::put, key, value}});
  std::string bytes = util::read_file(folder / name);
  bytes.at(bytes.find(value)) = 'A';
  util::write_file(folder / name, bytes);
  util::json manifest = util::json::parse(util::read_file(folder / "manifest.json"));
  manifest["files"][name] = util::to_hex(util::sha256(bytes));
  util::write_file(folder / "manifest.json", util::dump(manifest));

  const outcome restored = restore();
  ASSERT_EQ(restored.status, 0) << restored.output;
  EXPECT_THAT(restored.output, HasSubstr("is corrupt"));
  start_every_node();
  cluster.wait_until_healthy();
  EXPECT_EQ(settled_total(cluster, "s0-m0", "final"), 1);
}

TEST_F(restoring, an_edge_that_only_the_settings_have_is_awaited_for_its_revocations) {
  const std::string site = "lisbon=" + cluster.file().node("s0-m0").host + "@5,5";
  ASSERT_EQ(run_program({"init", "--dir", cluster.dir(), "--add", "--site", site}).status, 0);
  ASSERT_EQ(restore().status, 0);
  start_every_node();
  const auto awaited = [&] {
    const answer page = cluster.operate("origin0", "/v1/backup/keys/map");
    if (page.status != 200) {
      return std::vector<std::string>();
    }
    const cluster::cluster_map map =
        backup::map_in(origin::decode_keys(page.json().at("keys").get<origin::stored_keys>()));
    std::vector<std::string> names;
    for (const node_id id : map.awaited_revocations()) {
      names.push_back(map.nodes(static_cast<int>(id)).name());
    }
    return names;
  };
  EXPECT_TRUE(eventually([&] { return std::ranges::count(awaited(), "lisbon-m0") > 0; }));
}

}  // namespace
}  // namespace touchline::testing
