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

TEST(large_answers, are_not_rationed_on_a_link_where_segments_meet_no_queue) {
  fake_world world(1);
  congestion::send_window window(world[0]);
  bottleneck link;
  std::array<simulated_socket, 20> sockets;
  for (simulated_socket& each : sockets) {
    world.run_for(10);
    ASSERT_TRUE(window.take_spare(1'000'000));
    each.mbit_s = 1;
    window.sending(each, 0, 1'000'000, congestion::traffic_class::other);
    each.send(world, link, world.now_ms(), 1'000'000, [](double /*at_ms*/) {});
  }
}

}  // namespace
}  // namespace touchline::testing
