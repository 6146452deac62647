#include "edge/load/delay_meter.h"

#include <gtest/gtest.h>

#include "support/fake_world.h"

namespace touchline::testing {
namespace {

struct delay_meter : ::testing::Test {
  void add(int viewers, millis wait_ms) {
    for (int each = 0; each < viewers; ++each) {
      meter.add(wait_ms);
    }
  }

  fake_world world{1};
  edge::delay_meter meter{world[0]};
};

TEST_F(delay_meter, one_viewer_in_a_hundred_is_forgiven) {
  add(990, 200);
  add(10, 9000);
  EXPECT_EQ(meter.end_period(), 200);
  add(989, 200);
  add(11, 9000);
  EXPECT_EQ(meter.end_period(), promised_ms);
}

TEST_F(delay_meter, a_wait_counts_from_the_end_of_a_freeze) {
  world[0].pause();
  world.run_for(5000);
  world[0].resume();
  EXPECT_EQ(meter.end_period(), 0);
  world.run_for(100);
  add(100, 5100);
  world.run_for(1900);
  EXPECT_EQ(meter.end_period(), 100);
  add(100, 900);
  EXPECT_EQ(meter.end_period(), 900);
}

}  // namespace
}  // namespace touchline::testing
