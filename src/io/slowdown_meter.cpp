#include "io/slowdown_meter.h"

#include <algorithm>

namespace touchline::io {
namespace {

/// Of work that took no longer than it should, so that one wait of an idle process says little.
constexpr double unhindered_prior_ms = 5;

}  // namespace

slowdown_meter::slowdown_meter(const std::filesystem::path& proc)
    : tasks_(proc / "self/task"), stolen_(proc / "stat") {
  take();
}

slowdown_meter::thread_times slowdown_meter::read_threads() const {
  thread_times sum;
  std::error_code ignored;
  for (const auto& task : std::filesystem::directory_iterator(tasks_, ignored)) {
    double ran_ns = 0;
    double waited_ns = 0;
    std::ifstream(task.path() / "schedstat") >> ran_ns >> waited_ns;
    sum.ran_ms += ran_ns / 1e6;
    sum.waited_ms += waited_ns / 1e6;
  }
  return sum;
}

double slowdown_meter::take() {
  const thread_times before = std::exchange(before_, read_threads());
  // A thread that ends takes its counts with it.
  const double ran_ms = std::max(before_.ran_ms - before.ran_ms, 0.0) + unhindered_prior_ms;
  const double waited_ms = std::max(before_.waited_ms - before.waited_ms, 0.0);
  class_time timed;
  for (const class_time& each : thread_times_by_class()) {
    timed = {timed.processor_ms + each.processor_ms, timed.elapsed_ms + each.elapsed_ms};
  }
  const class_time earlier = std::exchange(tasks_before_, timed);
  return std::max(1 + stolen_.take_per_busy() + (waited_ms / ran_ms),
                  (timed.elapsed_ms - earlier.elapsed_ms + unhindered_prior_ms) /
                      (timed.processor_ms - earlier.processor_ms + unhindered_prior_ms));
}

}  // namespace touchline::io
