#include "local/shared_queue.h"

#include <algorithm>
#include <utility>

namespace touchline::local {

shared_queue::passage shared_queue::offer(const packet_train& train, clock::time_point now) {
  const std::scoped_lock lock(mutex_);
  idle_from_ = std::max(idle_from_, now);
  std::size_t passed = 0;
  for (; passed < train.packets && idle_from_ - now <= depth_; ++passed) {
    const std::size_t bytes = passed + 1 == train.packets ? train.last_bytes : train.packet_bytes;
    counts_.longest_wait_ms = std::max(counts_.longest_wait_ms,
                                       std::chrono::duration<double, std::milli>(idle_from_ - now).count());
    counts_.bytes += bytes;
    idle_from_ += std::chrono::round<clock::duration>(
        std::chrono::duration<double, std::micro>(8 * static_cast<double>(bytes) / mbit_s_));
  }
  counts_.packets += passed;
  counts_.dropped += train.packets - passed;
  return {passed, idle_from_};
}

void shared_queue::set_rate(double mbit_s) {
  const std::scoped_lock lock(mutex_);
  mbit_s_ = mbit_s;
}

queue_counts shared_queue::take_counts() {
  const std::scoped_lock lock(mutex_);
  return std::exchange(counts_, {});
}

}  // namespace touchline::local
