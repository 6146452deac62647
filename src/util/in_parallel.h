// Blocking requests, several at once.
#pragma once

#include <algorithm>
#include <atomic>
#include <functional>
#include <future>
#include <vector>

namespace touchline::util {

/// Runs `task` for each index below `count`, in order, on that many threads.
inline void in_parallel(std::size_t count, std::size_t threads,
                        const std::function<void(std::size_t)>& task) {
  std::atomic<std::size_t> next = 0;
  std::vector<std::future<void>> workers(threads);
  for (std::future<void>& worker : workers) {
    worker = std::async(std::launch::async, [&] {
      for (std::size_t index = next++; index < count; index = next++) {
        task(index);
      }
    });
  }
  std::ranges::for_each(workers, &std::future<void>::get);
}

}  // namespace touchline::util
