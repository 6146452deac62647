#include "io/loop_threads.h"

#include <gtest/gtest.h>
#include <openssl/ssl.h>

#include <future>
#include <set>
#include <thread>

namespace touchline::io {
namespace {

TEST(loop_threads, a_loop_runs_on_the_thread_that_was_called_for_it_each_time_that_they_run) {
  loop leader;
  loop_threads threads(leader, 2, "test");
  for (std::size_t index = 0; index < threads.size(); ++index) {
    std::thread::id called;
    std::thread::id ran;
    threads.call(index, [&] {
      called = std::this_thread::get_id();
      threads[index].after(0, [&] {
        ran = std::this_thread::get_id();
        leader.stop();
      });
    });
    threads.run();
    EXPECT_EQ(ran, called);
    EXPECT_NE(ran, std::this_thread::get_id());
  }
}

/// A session that moves to another loop would otherwise have its attachments freed as something else.
TEST(loop_threads, all_threads_number_a_tls_sessions_attachments_from_one_list) {
  loop leader;
  loop_threads threads(leader, 2, "test");
  std::set<int> numbers;
  const auto take_one = [&] { numbers.insert(SSL_get_ex_new_index(0, nullptr, nullptr, nullptr, nullptr)); };
  threads.call(0, take_one);
  threads.call(1, take_one);
  take_one();
  EXPECT_EQ(numbers.size(), 3);
}

TEST(loop_threads, what_one_loop_throws_stops_them_all) {
  loop leader;
  loop_threads threads(leader, 2, "test");
  EXPECT_THROW(threads.call(0, [] { throw std::range_error("made"); }), std::range_error);
  threads[1].post([] { throw std::range_error("ran"); });
  EXPECT_THROW(threads.run(), std::range_error);
}

TEST(loop_threads, after_a_stall_a_loop_hears_the_leaders_news_before_its_own_timers_fire) {
  // The leader has no news until the other loop has woken. A busy host can keep it away for longer than that
  // one waits, so this tries several times.
  bool heard_first = false;
  for (int tries = 0; tries < 20 && !heard_first; ++tries) {
    loop leader;
    loop_threads threads(leader, 1, "test");
    std::promise<void> thawed;
    bool has_news = false;
    leader.after(0, [&] {
      thawed.get_future().wait();
      std::this_thread::sleep_for(std::chrono::milliseconds(10));
      threads[0].post([&] { has_news = true; });
    });
    threads[0].after(0, [&] {
      threads[0].after(1, [&] {
        heard_first = has_news;
        leader.stop();
      });
      std::this_thread::sleep_for(std::chrono::milliseconds(80));
      thawed.set_value();
    });
    threads.run();
  }
  EXPECT_TRUE(heard_first);
}

}  // namespace
}  // namespace touchline::io
