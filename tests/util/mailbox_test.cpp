#include "util/mailbox.h"

#include <gmock/gmock.h>

#include <numeric>
#include <optional>

#include "support/fake_mailbox.h"

namespace touchline::util {
namespace {

struct two_loops {
  explicit two_loops(std::uint64_t seed) : world(seed) {}

  /// The first loop posts one number a millisecond.
  void post_numbers(int count) {
    for (int number = 0; number < count; ++number) {
      world[0].after(number, [this, number] {
        owner->address().post([this, moved = std::make_unique<int>(number)](std::vector<int>& list) {
          EXPECT_TRUE(world[1].runs_here() && !world[0].runs_here());
          list.push_back(*moved);
          times_ms.push_back(world.now_ms());
        });
      });
    }
  }

  testing::fake_world world;
  testing::fake_mailbox inbox{world, world[1], 5};
  std::vector<int> received;
  std::vector<millis> times_ms;
  std::optional<addressee<std::vector<int>>> owner{std::in_place, world[1], inbox, received};
};

std::vector<millis> arrival_times_ms(std::uint64_t seed) {
  two_loops loops(seed);
  loops.post_numbers(50);
  loops.world.run_for(60);
  std::vector<int> in_order(50);
  std::iota(in_order.begin(), in_order.end(), 0);
  EXPECT_EQ(loops.received, in_order);
  return loops.times_ms;
}

TEST(mailbox, tasks_keep_their_order_and_a_seed_replays_their_delays) {
  EXPECT_EQ(arrival_times_ms(1), arrival_times_ms(1));
  EXPECT_NE(arrival_times_ms(1), arrival_times_ms(2));
}

TEST(mailbox, a_frozen_loop_gets_its_tasks_when_it_thaws) {
  two_loops loops(1);
  loops.world[1].pause();
  loops.post_numbers(3);
  loops.world.run_for(100);
  EXPECT_THAT(loops.received, ::testing::IsEmpty());
  loops.world[1].resume();
  loops.world.run_for(1);
  EXPECT_THAT(loops.received, ::testing::ElementsAre(0, 1, 2));
}

TEST(mailbox, a_task_comes_no_sooner_than_its_busy_sender_posts_it) {
  two_loops loops(1);
  const millis began_ms = loops.world.now_ms();
  loops.world[0].after(0, [&] {
    loops.world[0].spend_cpu(40'000);
    loops.inbox.post([&] { loops.times_ms.push_back(loops.world.now_ms()); });
  });
  loops.world.run_for(100);
  EXPECT_THAT(loops.times_ms, ::testing::ElementsAre(::testing::Ge(began_ms + 40)));
}

TEST(mailbox, an_object_that_has_gone_gets_nothing) {
  two_loops loops(1);
  loops.world[1].pause();
  loops.post_numbers(1);
  loops.world.run_for(10);
  loops.owner.reset();
  loops.world[1].resume();
  loops.world.run_for(10);
  EXPECT_THAT(loops.received, ::testing::IsEmpty());
}

TEST(mailbox, using_an_object_on_another_loop_stops_the_process) {
  two_loops loops(1);
  loops.world[0].after(0, [&] { loops.owner.reset(); });
  EXPECT_DEATH(loops.world.run_for(1), "runs_here");
}

}  // namespace
}  // namespace touchline::util
