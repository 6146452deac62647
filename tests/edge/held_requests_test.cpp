#include "edge/held_requests.h"

#include <gmock/gmock.h>

#include "support/fake_world.h"

namespace touchline::edge {
namespace {

struct held_requests_test : ::testing::Test {
  testing::fake_world world{1};
  bool busy = false;
  std::vector<held_requests::name> expired;
  held_requests held{world[0], [this] { return busy; },
                     [this](held_requests::name name) { expired.push_back(name); }};
};

TEST_F(held_requests_test, neither_no_name_nor_an_old_one_finds_a_slot) {
  const auto first = held.hold({}, 100);
  held.release(first);
  EXPECT_EQ(held.find(held_requests::none), nullptr);
  const auto second = held.hold({}, 100);
  EXPECT_EQ(held.find(first), nullptr);
  EXPECT_NE(held.find(second), nullptr);
}

TEST_F(held_requests_test, only_the_unanswered_expire_and_soonest_first) {
  const auto late = held.hold({}, 500);
  const auto soon = held.hold({}, 100);
  held.release(held.hold({}, 200));
  world.run_for(99);
  EXPECT_TRUE(expired.empty());
  world.run_for(405);
  EXPECT_THAT(expired, ::testing::ElementsAre(soon, late));
}

TEST_F(held_requests_test, a_burst_puts_expiry_off_only_briefly) {
  busy = true;
  held.hold({}, 100);
  world.run_for(200);
  EXPECT_TRUE(expired.empty());
  world.run_for(130);
  EXPECT_EQ(expired.size(), 1);
}

TEST_F(held_requests_test, one_that_was_read_long_after_it_was_due_is_not_put_off_further) {
  busy = true;
  world.run_for(1000);
  held.hold({}, -250);
  world.run_for(1);
  EXPECT_EQ(expired.size(), 1);
}

}  // namespace
}  // namespace touchline::edge
