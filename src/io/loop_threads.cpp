#include "io/loop_threads.h"

#include <absl/cleanup/cleanup.h>
#include <pthread.h>

#include <condition_variable>
#include <future>
#include <mutex>
#include <thread>

#include "util/metrics.h"

namespace touchline::io {

struct loop_threads::thread {
  /// It has one job at a time.
  std::future<void> begin(std::function<void()> work) {
    const std::scoped_lock held(mutex);
    job = std::packaged_task<void()>(std::move(work));
    wake.notify_one();
    return job.get_future();
  }

  void serve(const std::stop_token& ending) {
    util::use_own_metrics();
    for (std::unique_lock held(mutex); wake.wait(held, ending, [this] { return job.valid(); }); held.lock()) {
      std::packaged_task<void()> next = std::exchange(job, {});
      held.unlock();
      next();
    }
  }

  loop events;
  std::mutex mutex;
  std::condition_variable_any wake;
  std::packaged_task<void()> job;
  std::jthread runner{[this](const std::stop_token& ending) { serve(ending); }};
};

loop_threads::loop_threads(loop& leader, std::size_t count, const std::string& name) : leader_(leader) {
  for (std::size_t index = 0; index < count; ++index) {
    thread& added = *threads_.emplace_back(std::make_unique<thread>());
    added.events.follow(leader);
    pthread_setname_np(added.runner.native_handle(), (name + std::to_string(index)).c_str());
  }
}

loop_threads::~loop_threads() = default;

loop& loop_threads::operator[](std::size_t index) {
  return threads_.at(index)->events;
}

void loop_threads::call(std::size_t index, std::function<void()> work) {
  threads_.at(index)->begin(std::move(work)).get();
}

void loop_threads::run() {
  std::vector<std::future<void>> running;
  running.reserve(threads_.size());
  for (const auto& each : threads_) {
    running.push_back(each->begin([this, &events = each->events] {
      absl::Cleanup on_failure = [this] { leader_.stop(); };
      events.run();
      std::move(on_failure).Cancel();
    }));
  }
  {
    const absl::Cleanup stop_all = [&] {
      for (const auto& each : threads_) {
        each->events.stop();
      }
      for (const std::future<void>& each : running) {
        each.wait();
      }
    };
    leader_.run();
  }
  for (std::future<void>& each : running) {
    each.get();
  }
}

}  // namespace touchline::io
