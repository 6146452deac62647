#include <pthread.h>

#include <condition_variable>
#include <deque>
#include <mutex>
#include <optional>
#include <thread>
#include <vector>

#include "io/loop.h"

namespace touchline::io {
namespace {

constexpr std::size_t max_thread_name = 15;

struct task {
  std::function<void()> job;
  std::function<void()> done;
};

}  // namespace

struct workers::state {
  explicit state(loop& home) : owner(home, home, *this) {}

  std::optional<task> next_task() {
    std::unique_lock lock(mutex);
    wake.wait(lock, [this] { return closing || !tasks.empty(); });
    if (closing) {
      return std::nullopt;
    }
    task next = std::move(tasks.front());
    tasks.pop_front();
    return next;
  }

  void work() {
    while (auto next = next_task()) {
      next->job();
      // The job travels back too, so that whatever it holds is released on the loop.
      owner.address().post([finished = std::move(*next)](state& /*pool*/) {
        if (finished.done) {
          finished.done();
        }
      });
    }
  }

  util::addressee<state> owner;
  std::mutex mutex;
  std::condition_variable wake;
  std::deque<task> tasks;
  bool closing = false;
  std::vector<std::thread> threads;
};

workers::workers(loop& owner, std::size_t threads, const std::string& name)
    : state_(std::make_unique<state>(owner)) {
  for (std::size_t i = 0; i < threads; ++i) {
    auto& thread = state_->threads.emplace_back(&state::work, state_.get());
    pthread_setname_np(thread.native_handle(), name.substr(0, max_thread_name).c_str());
  }
}

workers::~workers() {
  {
    const std::lock_guard lock(state_->mutex);
    state_->closing = true;
  }
  state_->wake.notify_all();
  for (auto& thread : state_->threads) {
    thread.join();
  }
}

void workers::run(std::function<void()> job, std::function<void()> done) {
  {
    const std::lock_guard lock(state_->mutex);
    state_->tasks.push_back({std::move(job), std::move(done)});
  }
  state_->wake.notify_one();
}

}  // namespace touchline::io
