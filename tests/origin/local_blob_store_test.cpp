#include "origin/blobs/local_blob_store.h"

#include <gtest/gtest.h>

#include "support/fake_world.h"
#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::origin {
namespace {

TEST(LocalBlobStore, SeesThatItsDiskIsMendedWithNoFurtherSegment) {
  testing::fake_world world(1);
  const testing::scratch_folder disk;
  const std::filesystem::path folder = disk.path() / "blobs";
  util::write_file(folder, "a file, so that nothing can be stored under it");
  const offload soon = [&](const std::function<void()>& job, std::function<void()> done) {
    job();
    world[0].after(1, std::move(done));
  };
  local_blob_store store(world[0], folder, soon, soon);
  store.write(blob::of("video"), [](const std::string& error) { EXPECT_NE(error, ""); });
  world.run_for(60'000);
  EXPECT_TRUE(store.failing());
  std::filesystem::remove(folder);
  world.run_for(6000);
  ASSERT_FALSE(store.failing());
  EXPECT_TRUE(std::filesystem::is_empty(folder));
}

}  // namespace
}  // namespace touchline::origin
