// What each burst of answers cost, one line each: answers, the CPU microseconds that this thread took to
// write them, and those that the whole process took since the burst before.
#pragma once

#include <ctime>
#include <iostream>
#include <utility>

namespace touchline::bench {

inline double cpu_us(clockid_t clock) {
  timespec used{};
  static_cast<void>(clock_gettime(clock, &used));
  return static_cast<double>(used.tv_sec) * 1e6 + static_cast<double>(used.tv_nsec) / 1e3;
}

class burst_log {
 public:
  void begin() { began_us_ = cpu_us(CLOCK_THREAD_CPUTIME_ID); }

  void end(std::size_t answers) {
    const double writing_us = cpu_us(CLOCK_THREAD_CPUTIME_ID) - began_us_;
    const double before_us = std::exchange(process_us_, cpu_us(CLOCK_PROCESS_CPUTIME_ID));
    std::cout << answers << ' ' << writing_us << ' ' << process_us_ - before_us << '\n' << std::flush;
  }

 private:
  double began_us_ = 0;
  double process_us_ = 0;
};

}  // namespace touchline::bench
