#include "io/loop.h"

#include <gmock/gmock.h>

#include <atomic>
#include <csignal>
#include <thread>

#include "io/poller.h"
#include "io/processor_time.h"
#include "support/io_harness.h"

namespace touchline::io {
namespace {

using harness::run_for;
using harness::run_until;

TEST(Loop, RunsTimersByDeadlineThenByArrivalAndSkipsCancelledOnes) {
  loop events;
  std::string order;
  events.after(200, [&] { order += 'c'; });
  events.after(0, [&] { order += 'a'; });
  const auto cancelled = events.after(0, [&] { order += 'x'; });
  events.after(0, [&] { order += 'b'; });
  events.cancel(cancelled);
  events.cancel(cancelled);
  run_for(events, 200);
  EXPECT_EQ(order, "abc");
}

TEST(Loop, ATaskThatKeepsReschedulingItselfStarvesNothing) {
  loop events;
  int spins = 0;
  std::function<void()> spin = [&] {
    ++spins;
    events.after(0, spin);
  };
  spin();
  bool posted_ran = false;
  events.after(5, [&] { events.post([&] { posted_ran = true; }); });
  EXPECT_TRUE(run_until(events, [&] { return posted_ran; }));
  EXPECT_GT(spins, 1);
}

TEST(Loop, TimesACallThatServesACallerAsAHandshake) {
  io::loop loop;
  const auto elapsed_ms = [before = io::thread_times_by_class()](util::priority level) {
    return io::thread_times_by_class()[index_of(level)].elapsed_ms - before[index_of(level)].elapsed_ms;
  };
  const auto read = [&loop](bool for_a_caller) {
    loop.after(0, util::priority::reads, [&loop, for_a_caller] {
      std::this_thread::sleep_for(std::chrono::milliseconds(20));
      if (for_a_caller) {
        io::charged_class() = util::priority::handshakes;
      }
      loop.stop();
    });
    loop.run();
  };
  read(true);
  const double callers_ms = elapsed_ms(util::priority::handshakes);
  EXPECT_GT(callers_ms, 0);
  read(false);
  EXPECT_EQ(elapsed_ms(util::priority::handshakes), callers_ms);
  EXPECT_GE(elapsed_ms(util::priority::reads), 20);
}

TEST(Loop, TakesTasksFromManyThreads) {
  loop events;
  int ran = 0;
  std::vector<std::jthread> threads(4);
  for (auto& thread : threads) {
    thread = std::jthread([&] {
      for (int i = 0; i < 5000; ++i) {
        events.post([&] { ++ran; });
      }
    });
  }
  EXPECT_TRUE(run_until(events, [&] { return ran == 20'000; }));
}

TEST(Loop, RunsHereOnlyForItsOwnThreadWhileItRuns) {
  GTEST_FLAG_SET(death_test_style, "threadsafe");
  loop events;
  bool here = false;
  bool elsewhere = true;
  events.post([&] {
    here = events.runs_here();
    std::jthread([&] { elsewhere = events.runs_here(); }).join();
  });
  EXPECT_TRUE(run_until(events, [&] { return here && !elsewhere; }));
  std::jthread([&] { EXPECT_TRUE(events.runs_here()); }).join();

  events.post([&] { std::jthread([&] { events.after(0, [] {}); }).join(); });
  EXPECT_DEATH(harness::run_for(events, 100), "runs_here");
}

TEST(Loop, WhatAPeersInputPostsRunsBeforeAnyClientsWork) {
  loop events;
  std::string order;
  struct peer final : watcher {
    std::function<void()> on_input;
    void on_ready(std::uint32_t /*events*/) override { on_input(); }
  } input;
  input.on_input = [&] { events.post([&] { order += "posted "; }); };
  events.after(0, util::priority::reads, [&] { order += "client"; });
  events.peer_poller().revisit(input);
  EXPECT_TRUE(run_until(events, [&] { return order.size() == 13; }));
  EXPECT_EQ(order, "posted client");
}

TEST(Loop, HandlesASignalOnTheLoop) {
  loop events;
  int handled = 0;
  events.on_signal(SIGUSR1, [&] { ++handled; });
  ASSERT_EQ(raise(SIGUSR1), 0);
  EXPECT_EQ(handled, 0);
  EXPECT_TRUE(run_until(events, [&] { return handled == 1; }));
}

TEST(Workers, OneThreadFinishesJobsInOrderAndReportsOnTheLoop) {
  loop events;
  workers pool(events, 1, "a name that is too long for a thread");
  const auto loop_thread = std::this_thread::get_id();
  std::vector<int> finished;
  for (int i = 0; i < 3; ++i) {
    pool.run([&] { EXPECT_NE(std::this_thread::get_id(), loop_thread); }, [&, i] { finished.push_back(i); });
  }
  ASSERT_TRUE(run_until(events, [&] { return finished.size() == 3; }));
  EXPECT_THAT(finished, ::testing::ElementsAre(0, 1, 2));
}

TEST(Workers, NothingIsReportedAfterTheyAreDestroyed) {
  loop events;
  std::atomic<bool> ran = false;
  bool reported = false;
  {
    workers pool(events, 1, "test");
    pool.run(
        [&] {
          ran = true;
          ran.notify_one();
        },
        [&] { reported = true; });
    ran.wait(false);
  }
  run_for(events, 10);
  EXPECT_FALSE(reported);
}

}  // namespace
}  // namespace touchline::io
