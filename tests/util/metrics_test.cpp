#include "util/metrics.h"

#include <gmock/gmock.h>

#include <thread>
#include <vector>

#include "util/metrics_subset.h"

namespace touchline::util {
namespace {

using ::testing::HasSubstr;

/// Loops 1 to 3 each run it on a thread of their own.
void on_three_loops(const std::function<void(int)>& work) {
  std::vector<std::jthread> threads;
  for (int loop = 1; loop <= 3; ++loop) {
    threads.emplace_back([&work, loop] {
      use_own_metrics();
      work(loop);
      static_cast<void>(metrics_text());
    });
  }
}

std::string text_of(std::string_view name) {
  return metrics_text(std::span(&name, 1));
}

TEST(metrics, each_loop_counts_apart_and_a_scrape_has_one_sum_for_each_label) {
  counter("test_answers_total", "Answers.", {{"kind", "odd"}}).Increment(100);
  on_three_loops([](int loop) {
    auto& own = counter("test_answers_total", "Answers.", {{"kind", loop % 2 == 1 ? "odd" : "even"}});
    own.Increment(loop);
    EXPECT_EQ(own.Value(), loop);
  });
  EXPECT_EQ(text_of("test_answers_total"),
            "# HELP test_answers_total Answers.\n# TYPE test_answers_total counter\n"
            "test_answers_total{kind=\"odd\"} 104\ntest_answers_total{kind=\"even\"} 2\n");
}

TEST(metrics, histograms_are_summed_by_bucket) {
  on_three_loops([](int loop) { latency_histogram("test_wait_seconds", "Waits.").Observe(loop); });
  EXPECT_THAT(text_of("test_wait_seconds"),
              ::testing::AllOf(HasSubstr("_count 3\n"), HasSubstr("_sum 6\n"), HasSubstr("{le=\"1\"} 1\n"),
                               HasSubstr("{le=\"2\"} 2\n"), HasSubstr("{le=\"+Inf\"} 3\n")));
}

TEST(metrics, a_gauge_is_the_sum_or_the_highest_of_the_loops_or_else_the_processes) {
  on_three_loops([](int loop) {
    summed_gauge("test_viewers", "Viewers.").Set(loop);
    highest_gauge("test_delay", "Delay.").Set(loop);
    gauge("test_expiry", "Expiry.").Set(7);
  });
  EXPECT_THAT(text_of("test_viewers"), ::testing::EndsWith("\ntest_viewers 6\n"));
  EXPECT_THAT(text_of("test_delay"), ::testing::EndsWith("\ntest_delay 3\n"));
  EXPECT_THAT(text_of("test_expiry"), ::testing::EndsWith("gauge\ntest_expiry 7\n"));
}

}  // namespace
}  // namespace touchline::util
