// How much work the scheduler lets a compositing thread hold, and when it hands over more.
#include "render/render_scheduler.h"

#include <gtest/gtest.h>

#include "model/tunables.h"
#include "support/fake_rendering.h"

namespace touchline::render {
namespace {

/// One thread that finishes a batch only when told. No cost has been measured, so a batch is one job.
struct held_thread {
  held_thread(double cores, int jobs, urgency kind = urgency::live, std::uint32_t threads = 1)
      : scheduler(
            world[0],
            [this](const std::function<void()>& work, std::function<void(double)> done) {
              work();
              held.push_back(std::move(done));
            },
            threads, cores, [](const object_key&, const buffer_chain&) {}) {
    const auto source = compositor.prepare({}, {}, {}, share("base"));
    for (int index = 0; index < jobs; ++index) {
      scheduler.submit({{{}, testing::nth(index)}, source}, {world.now_ms() + 1000, kind}, 1);
    }
    scheduler.dispatch();
  }

  void finish_one() {
    const auto done = std::move(held.front());
    held.pop_front();
    done(1);
  }

  testing::fake_world world{1};
  testing::fake_compositor compositor;
  std::deque<std::function<void(double)>> held;
  render_scheduler scheduler;
};

TEST(render_scheduler, on_one_core_a_thread_gets_more_only_after_the_loops_turn) {
  held_thread thread(1, 100);
  EXPECT_EQ(thread.held.size(), 2);
  thread.finish_one();
  EXPECT_EQ(thread.held.size(), 1);
  thread.world.run_for(1);
  EXPECT_EQ(thread.held.size(), 2);
}

TEST(render_scheduler, with_a_spare_core_a_thread_is_kept_ahead_of_the_loop) {
  held_thread thread(1.5, 100);
  EXPECT_EQ(thread.held.size(), tune::batches_ahead());
  thread.finish_one();
  EXPECT_EQ(thread.held.size(), tune::batches_ahead());
}

TEST(render_scheduler, threads_that_get_under_half_a_core_between_them_work_one_at_a_time) {
  held_thread threads(4, 100, urgency::live, 4);
  EXPECT_EQ(threads.held.size(), 8);
  for (int finished = 0; finished < 12; ++finished) {
    threads.world.run_for(30);
    threads.finish_one();
  }
  threads.world.run_for(1);
  EXPECT_EQ(threads.held.size(), 1);
}

TEST(render_scheduler, the_end_of_a_queue_stays_where_peers_can_take_it) {
  EXPECT_EQ(held_thread(1.5, 6).held.size(), 3);
}

TEST(render_scheduler, old_segments_never_get_ahead_of_a_new_one) {
  EXPECT_EQ(held_thread(1.5, 100, urgency::old).held.size(), 2);
}

}  // namespace
}  // namespace touchline::render
