#include "io/poller.h"

#include <gmock/gmock.h>

#include <deque>

namespace touchline::io {
namespace {

using util::priority;

struct numbered final : watcher {
  numbered(priority level, std::vector<int>& order, int number)
      : watcher(level), order_(order), number_(number) {}
  void on_ready(std::uint32_t /*events*/) override { order_.push_back(number_); }

 private:
  std::vector<int>& order_;
  int number_;
};

/// Of three that come 50 ms apart, from time 0.
std::vector<int> order_at(millis now_ms, priority level) {
  poller events;
  std::vector<int> order;
  std::deque<numbered> watchers;
  for (int number = 0; number < 3; ++number) {
    events.set_time(millis{50} * number);
    events.revisit(watchers.emplace_back(level, order, number));
  }
  events.set_time(now_ms);
  while (events.run_next(level)) {
  }
  return order;
}

TEST(Poller, OnlyABacklogOfHandshakesIsTakenNewestFirst) {
  EXPECT_THAT(order_at(150, priority::handshakes), ::testing::ElementsAre(0, 1, 2));
  EXPECT_THAT(order_at(700, priority::handshakes), ::testing::ElementsAre(2, 1, 0));
  EXPECT_THAT(order_at(700, priority::reads), ::testing::ElementsAre(0, 1, 2));
}

}  // namespace
}  // namespace touchline::io
