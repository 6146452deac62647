// The mailbox of a simulated loop. Each loop is a node of the world that nobody sends to, so it has its own
// processor time and priorities, and pause() freezes that loop alone. Destroy it when that node is killed.
#pragma once

#include <deque>

#include "support/fake_world.h"
#include "util/mailbox.h"

namespace touchline::testing {

class fake_mailbox final : public util::mailbox {
 public:
  /// A task takes up to `max_delay_ms` to come, by the world's seed.
  fake_mailbox(fake_world& world, fake_world::node& loop, millis max_delay_ms = 2)
      : world_(world), loop_(loop), max_delay_ms_(max_delay_ms) {}
  fake_mailbox(const fake_mailbox&) = delete;
  fake_mailbox& operator=(const fake_mailbox&) = delete;
  ~fake_mailbox() override = default;

  void post(task work) override {
    waiting_->push_back(std::move(work));
    const auto run_first = [waiting = std::weak_ptr(waiting_)] {
      if (const auto tasks = waiting.lock()) {
        task first = std::move(tasks->front());
        tasks->pop_front();
        first();
      }
    };
    if (max_delay_ms_ == 0 &&
        loop_.runs_here()) {  // as in the real loop, it precedes the other classes' work
      loop_.after(0, run_first);
      return;
    }
    // A sender that has spent processor time is ahead of the world's clock.
    const millis sent_ms = world_.running_now_ms();
    due_ms_ = std::max(due_ms_, sent_ms + (max_delay_ms_ > 0 ? world_.between(0, max_delay_ms_) : 0));
    world_.at(due_ms_, [&loop = loop_, run_first] { loop.after(0, run_first); });
  }

 private:
  fake_world& world_;
  fake_world::node& loop_;
  millis max_delay_ms_;
  millis due_ms_ = 0;  // of the newest
  std::shared_ptr<std::deque<task>> waiting_ = std::make_shared<std::deque<task>>();
};

}  // namespace touchline::testing
