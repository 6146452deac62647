#include "util/cores.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"
#include "util/files.h"

namespace touchline::util {
namespace {

TEST(core_quota, is_the_least_of_the_group_and_those_above_it) {
  const testing::scratch_folder folder;
  const std::filesystem::path& root = folder.path();
  std::filesystem::create_directories(root / "pod/edge");
  write_file(root / "membership", "1:cpu:/other\n0::/pod/edge\n");
  write_file(root / "pod/edge/cpu.max", "max 100000\n");
  EXPECT_EQ(core_quota(root / "membership", root), std::nullopt);

  write_file(root / "cpu.max", "800000 100000\n");
  EXPECT_EQ(core_quota(root / "membership", root), 8);
  write_file(root / "pod/cpu.max", "125000 50000\n");
  EXPECT_EQ(core_quota(root / "membership", root), 2.5);
}

}  // namespace
}  // namespace touchline::util
