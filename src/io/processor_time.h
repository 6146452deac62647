// How much processor the calling thread has had.
#pragma once

#include <array>
#include <ctime>

#include "util/priority.h"

namespace touchline::io {

inline double thread_cpu_ms() {
  timespec now{};
  static_cast<void>(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now));
  return (static_cast<double>(now.tv_sec) * 1e3) + (static_cast<double>(now.tv_nsec) / 1e6);
}

struct class_time {
  double processor_ms = 0;
  double elapsed_ms = 0;  // longer, if the thread was kept from its processor meanwhile
};
using class_times = std::array<class_time, util::priority_count>;

/// What the thread's event loop has given to each class of work since its start. `peers` is not timed.
inline class_times& thread_times_by_class() {
  thread_local class_times spent{};
  return spent;
}

/// The class to which the loop charges the call that it is making. The call may change it: a join, or the end
/// of a handshake, is read among viewers' requests, but is no part of what viewers cost.
inline util::priority& charged_class() {
  thread_local util::priority level = util::priority::peers;
  return level;
}

}  // namespace touchline::io
