#include <gtest/gtest.h>

#include "support/fake_world.h"
#include "util/condition_waiters.h"
#include "util/tunable.h"

namespace touchline::util {
namespace {

struct wait_list_test : ::testing::Test {
  testing::fake_world world{1};
  std::vector<int> expired;
  wait_list<int> list{world[0], [this](wait_id id) { expired.push_back(list.release(id)); }};

  wait_id park(int entry, millis for_ms) { return list.park(entry, world[0].now_ms() + for_ms); }
};

TEST_F(wait_list_test, neither_no_id_nor_an_old_one_finds_a_slot) {
  const wait_id first = park(1, 100);
  EXPECT_EQ(list.find(0), nullptr);
  list.release(first);
  const wait_id second = park(2, 100);
  EXPECT_EQ(list.find(first), nullptr);
  EXPECT_EQ(*list.find(second), 2);
}

TEST_F(wait_list_test, only_the_unreleased_expire_and_soonest_first) {
  park(1, 300);
  list.release(park(2, 200));
  park(3, 100);
  park(4, -50);
  world.run_for(1000);
  EXPECT_EQ(expired, (std::vector{4, 3, 1}));
}

TEST_F(wait_list_test, a_new_deadline_replaces_the_old) {
  list.set_deadline(park(1, 100), world[0].now_ms() + 500);
  world.run_for(490);
  EXPECT_TRUE(expired.empty());
  world.run_for(20);
  EXPECT_EQ(expired, std::vector{1});
}

TEST(condition_waiters, resume_once_on_the_event_or_else_at_the_timeout) {
  testing::fake_world world(1);
  condition_waiters waiters(world[0], priority::reads);
  bool happened = false;
  std::vector<millis> resumed_ms;
  const auto resume = [&, began_ms = world.now_ms()] { resumed_ms.push_back(world.now_ms() - began_ms); };
  waiters.wait([&] { return happened; }, 1000, resume);
  waiters.wait([] { return false; }, 400, resume);
  world.run_for(100);
  happened = true;
  waiters.notify();
  world.run_for(2000);
  EXPECT_EQ(resumed_ms, (std::vector<millis>{100, 400}));
}

tunable<int> example({"example_ms", 5, "ms", 1, 9, "For this test."});

TEST(tunables, are_set_by_name_within_their_bounds) {
  set_tunables("example_ms=7");
  for (const char* wrong : {"example_ms=10", "example_ms=nan", "example_ms", "exmaple_ms=2"}) {
    EXPECT_THROW(set_tunables(wrong), std::invalid_argument) << wrong;
  }
  EXPECT_EQ(example(), 7);
}

}  // namespace
}  // namespace touchline::util
