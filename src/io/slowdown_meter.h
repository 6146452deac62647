// How many times longer this process's work takes than it would on cores of its own. The kernel counts both
// causes: the time for which a thread waits for a core, behind a neighbour or a quota, and the time that a
// hypervisor takes from a core that has work. Neither count depends much on how much work there is.
// It does not count the time for which a process is stopped, but the caller's loop shows that in its tasks.
#pragma once

#include <filesystem>

#include "io/processor_time.h"
#include "io/stolen_time.h"

namespace touchline::io {

class slowdown_meter {
 public:
  explicit slowdown_meter(const std::filesystem::path& proc = "/proc");

  /// Since the last call. 1 if the kernel does not say.
  double take();

 private:
  struct thread_times {
    double ran_ms = 0;
    double waited_ms = 0;
  };

  [[nodiscard]] thread_times read_threads() const;

  std::filesystem::path tasks_;
  stolen_time stolen_;
  thread_times before_;
  class_time tasks_before_;
};

}  // namespace touchline::io
