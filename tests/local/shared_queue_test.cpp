#include "local/shared_queue.h"

#include <gtest/gtest.h>

namespace touchline::local {
namespace {

using std::chrono::milliseconds;

constexpr shared_queue::clock::time_point start(std::chrono::hours(1));
/// Each takes 1 ms at 12 Mbit/s.
packet_train full_packets(std::size_t packets) {
  return {.packets = packets, .packet_bytes = 1500};
}

TEST(SharedQueue, SendsAtItsRateAndDropsTheTailThatOverflows) {
  shared_queue queue(12, 10);
  EXPECT_EQ(queue.offer(full_packets(4), start).leaves, start + milliseconds(4));
  const shared_queue::passage cut = queue.offer(full_packets(10), start);
  EXPECT_EQ(cut.packets, 7);
  EXPECT_EQ(cut.leaves, start + milliseconds(11));
  EXPECT_EQ(queue.offer(full_packets(1), start).packets, 0);
  EXPECT_EQ(queue.offer(full_packets(5), start + milliseconds(2)).packets, 2);

  const queue_counts counts = queue.take_counts();
  EXPECT_EQ(counts.packets, 13);
  EXPECT_EQ(counts.bytes, 13 * 1500);
  EXPECT_EQ(counts.dropped, 3 + 1 + 3);
  EXPECT_EQ(counts.longest_wait_ms, 10);
  EXPECT_EQ(queue.take_counts().packets, 0);
}

TEST(SharedQueue, SavesUpNoIdleTimeAndFollowsItsRate) {
  shared_queue queue(12, 10);
  queue.offer(full_packets(1), start);
  queue.set_rate(3);
  const auto later = start + milliseconds(500);
  EXPECT_EQ(queue.offer({.packets = 2, .packet_bytes = 1500, .last_bytes = 375}, later).leaves,
            later + milliseconds(4 + 1));
}

}  // namespace
}  // namespace touchline::local
