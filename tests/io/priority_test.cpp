// The scheduler's priority classes and clocks, on the real loop and under the simulated clock.
#include <gmock/gmock.h>

#include <thread>

#include "support/fake_world.h"
#include "support/io_harness.h"

namespace touchline::io {
namespace {

using util::priority;

struct real_host {
  util::scheduler& clock() { return events; }
  void run_for(millis span_ms) { harness::run_for(events, span_ms); }
  static void work(millis span_ms) { std::this_thread::sleep_for(std::chrono::milliseconds(span_ms)); }

  loop events;
};

struct simulated_host {
  util::scheduler& clock() { return world[0]; }
  void run_for(millis span_ms) { world.run_for(span_ms); }
  void work(millis span_ms) { world[0].spend_cpu(span_ms * 1000); }

  testing::fake_world world{1};
};

template <class Host>
struct Priorities : ::testing::Test, Host {
  bool eventually(const std::function<bool()>& done) {
    for (int step = 0; step < 2000 && !done(); ++step) {
      this->run_for(10);
    }
    return done();
  }
};
using hosts = ::testing::Types<real_host, simulated_host>;
TYPED_TEST_SUITE(Priorities, hosts, );

TYPED_TEST(Priorities, WorkThatIsDueTogetherRunsInClassOrder) {
  std::vector<priority> order;
  for (std::size_t index = util::priority_count; index-- > 0;) {
    const auto level = static_cast<priority>(index);
    this->clock().after(0, level, [&order, level] { order.push_back(level); });
  }
  this->clock().cancel(this->clock().after(0, priority::writes, [] { FAIL(); }));
  ASSERT_TRUE(this->eventually([&] { return order.size() == util::priority_count; }));
  EXPECT_TRUE(std::ranges::is_sorted(order));
}

TYPED_TEST(Priorities, EndlessWorkStarvesNoOtherClass) {
  for (const priority greedy : {priority::peers, priority::writes}) {
    util::timer busy(this->clock(), greedy);
    busy.every(0, [this] { this->work(1); });
    int reads = 0;
    int upkeep = 0;
    util::timer reader(this->clock(), priority::reads);
    util::timer upkeep_timer(this->clock(), priority::upkeep);
    reader.every(0, [&] { this->work(1), ++reads; });
    upkeep_timer.every(0, [&] { this->work(1), ++upkeep; });
    EXPECT_TRUE(this->eventually([&] { return reads >= 5 && upkeep >= 5; }));
  }
}

TYPED_TEST(Priorities, AStallShowsAsLagAndIsLeftOutOfTheRunningClock) {
  util::scheduler& clock = this->clock();
  const millis offset_before_ms = clock.now_ms() - clock.running_ms();
  millis lag_ms = -1;
  clock.after(0, [this] { this->work(400); });
  clock.after(1, [&] { lag_ms = clock.lag_ms(priority::peers); });
  ASSERT_TRUE(this->eventually([&] { return lag_ms >= 0; }));
  EXPECT_GE(lag_ms, 390);
  EXPECT_GE(clock.now_ms() - clock.running_ms() - offset_before_ms,
            400 - util::running_clock::max_turn_ms - 1);
  const millis running_ms = clock.running_ms();
  EXPECT_TRUE(this->eventually([&] { return clock.running_ms() > running_ms + 200; }));
  EXPECT_TRUE(this->eventually([&] { return clock.lag_ms(priority::peers) < 390; }));
}

TEST(PriorityArbiter, GivesAShortBurstEverythingAndThenEachClassItsShare) {
  util::priority_arbiter arbiter;
  const auto all = util::priority_set().set();
  std::array<int, util::priority_count> slices{};
  const auto run = [&](int count) {
    slices = {};
    for (int i = 0; i < count; ++i) {
      const priority level = *arbiter.next(all);
      ++slices.at(index_of(level));
      arbiter.charge(level, util::priority_arbiter::slice_us, all);
    }
  };
  run(100);
  EXPECT_THAT(slices, ::testing::ElementsAre(100, 0, 0, 0, 0, 0, 0));
  run(100);
  run(1000);
  EXPECT_THAT(slices, ::testing::ElementsAre(300, 100, 200, 100, 200, 50, 50));
}

TEST(SimulatedNode, APauseIsLeftOutOfTheRunningClock) {
  testing::fake_world world(1);
  const millis began_ms = world[0].running_ms();
  world[0].pause();
  world.run_for(5000);
  world[0].resume();
  world.run_for(70);
  EXPECT_EQ(world[0].running_ms() - began_ms, 70);
}

}  // namespace
}  // namespace touchline::io
