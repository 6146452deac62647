#include "io/stolen_time.h"
#include "io/slowdown_meter.h"

#include <gtest/gtest.h>

#include "support/scratch_folder.h"

namespace touchline::io {
namespace {

TEST(slowdown_meter, adds_the_wait_for_a_core_to_what_is_stolen_from_busy_cores) {
  const testing::scratch_folder proc;
  const auto write = [&](const std::string& stat, const std::string& each_thread) {
    std::ofstream(proc.path() / "stat") << stat;
    for (const char* thread : {"self/task/1", "self/task/2"}) {
      std::filesystem::create_directories(proc.path() / thread);
      std::ofstream(proc.path() / thread / "schedstat") << each_thread;
    }
  };
  write("cpu 0 0 0 0 0 0 0 0", "0 0 0");
  slowdown_meter meter(proc.path());
  write("cpu 1000 0 0 9000 0 0 0 0", "500000000 1000000000 7");
  EXPECT_NEAR(meter.take(), 3, 0.05);
  write("cpu 2000 0 0 17000 0 0 0 1000", "1000000000 1000000000 9");
  EXPECT_NEAR(meter.take(), 2, 0.05) << "only a tenth of all time was stolen, but half of the busy time";
  EXPECT_EQ(slowdown_meter(proc.path() / "absent").take(), 1);
}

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
