#include "io/stolen_time.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"

namespace touchline::io {
namespace {

TEST(stolen_time, is_a_share_of_the_time_since_the_last_reading_or_none_if_the_kernel_does_not_say) {
  const testing::scratch_folder folder;
  const std::filesystem::path stat = folder.path() / "stat";
  std::ofstream(stat) << "cpu  100 0 100 700 0 0 0 100 0 0\ncpu0 1 1 1 1 1 1 1 1 0 0\n";
  stolen_time stolen(stat);
  EXPECT_EQ(stolen.take_share(), 0);
  std::ofstream(stat) << "cpu  200 0 150 850 0 0 0 200 70 0\n";
  EXPECT_EQ(stolen.take_share(), 0.25);
  for (const char* unusable : {"cpu  300 0 200 900\ncpu0 1 1 1 1\n", "", "cpu  1 0 1 1 0 0 0 1\n"}) {
    std::ofstream(stat) << unusable;
    EXPECT_EQ(stolen.take_share(), 0);
  }
  EXPECT_EQ(stolen_time(folder.path() / "absent").take_share(), 0);
}

}  // namespace
}  // namespace touchline::io
