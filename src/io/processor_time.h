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

/// Whether the call that the loop is making is to be timed as `handshakes`, whatever its class.
inline bool& call_serves_a_caller() {
  thread_local bool serves = false;
  return serves;
}

/// A join, or the end of a handshake, is read among viewers' requests. But it is no part of what they cost.
inline void charge_to_callers() {
  call_serves_a_caller() = true;
}

}  // namespace touchline::io
