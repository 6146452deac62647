// Loops that each have a thread, beside the loop that leads them. Each thread has its own metrics, so what
// belongs to a loop should be made on its thread, with call().
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "io/loop.h"

namespace touchline::io {

class loop_threads {
 public:
  /// The threads are named `name` and their index.
  loop_threads(loop& leader, std::size_t count, const std::string& name);
  loop_threads(const loop_threads&) = delete;
  loop_threads& operator=(const loop_threads&) = delete;
  ~loop_threads();

  [[nodiscard]] std::size_t size() const { return threads_.size(); }
  loop& operator[](std::size_t index);

  /// While no loop runs. Does the work on that loop's thread, waits for it, and throws what it throws.
  void call(std::size_t index, std::function<void()> work);
  /// Runs the leader on the calling thread, and the others on theirs, until the leader is stopped. If a task
  /// of any loop throws, all stop and this throws it.
  void run();

 private:
  struct thread;

  loop& leader_;
  std::vector<std::unique_ptr<thread>> threads_;
};

}  // namespace touchline::io
