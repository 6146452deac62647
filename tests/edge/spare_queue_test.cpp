#include "edge/delivery/spare_queue.h"

#include <gtest/gtest.h>

#include "support/simulated_socket.h"

namespace touchline::testing {
namespace {

struct spare_queue : ::testing::Test {
  spare_queue() { world.run_for(100); }
  void ask(int count) {
    for (int asked = 0; asked < count; ++asked) {
      queue.add(100'000, [this](bool may_send) { ++(may_send ? sent : refused); });
    }
  }

  fake_world world{1};
  congestion::send_window window{world[0], 8};  // 1,000 bytes a millisecond
  edge::spare_queue queue{world[0], window};
  int sent = 0;
  int refused = 0;
};

TEST_F(spare_queue, logos_leave_at_the_links_pace_and_those_that_wait_too_long_are_refused) {
  ask(150);
  world.run_for(950);
  EXPECT_EQ(sent, 10);
  EXPECT_TRUE(window.is_open());
  world.run_for(10'000);
  EXPECT_NEAR(sent, 100, 2);
  EXPECT_EQ(sent + refused, 150);
}

TEST_F(spare_queue, none_leaves_while_segments_have_the_link) {
  simulated_socket viewer;
  window.sending(viewer, 0, 500'000, congestion::traffic_class::video);
  ask(1);
  world.run_for(490);
  EXPECT_EQ(sent, 0);
  world.run_for(20);
  EXPECT_EQ(sent, 1);
}

}  // namespace
}  // namespace touchline::testing
