// Tells the operator what a long command is doing, on standard error.
#pragma once

#include <fmt/core.h>

#include <chrono>
#include <mutex>
#include <string>

namespace touchline::ctl {

/// It prints a line a second at most, and none twice running, so a quick step prints nothing. Any thread may
/// call it.
class progress {
 public:
  void report(const std::string& line) {
    const std::scoped_lock lock(mutex_);
    const auto now = std::chrono::steady_clock::now();
    if (line != printed_ && now - since_ >= std::chrono::seconds(1)) {
      fmt::print(stderr, "{}\n", line);
      printed_ = line;
      since_ = now;
    }
  }

 private:
  std::mutex mutex_;
  std::string printed_;
  std::chrono::steady_clock::time_point since_ = std::chrono::steady_clock::now();
};

}  // namespace touchline::ctl
