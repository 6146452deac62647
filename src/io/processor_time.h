// How much processor the calling thread has had.
#pragma once

#include <ctime>

namespace touchline::io {

inline double thread_cpu_ms() {
  timespec now{};
  static_cast<void>(clock_gettime(CLOCK_THREAD_CPUTIME_ID, &now));
  return (static_cast<double>(now.tv_sec) * 1e3) + (static_cast<double>(now.tv_nsec) / 1e6);
}

}  // namespace touchline::io
