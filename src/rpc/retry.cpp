#include "rpc/retry.h"

#include <algorithm>
#include <utility>

#include "util/metrics.h"

namespace touchline::rpc {
namespace {

constexpr std::size_t min_open_retries = 3;
constexpr std::size_t calls_per_retry = 5;
constexpr millis first_pause_ms = 50;
constexpr millis max_pause_ms = 1000;

prometheus::Counter& retries(const char* outcome) {
  return util::counter("touchline_retries_total",
                       "Repeats of calls to other nodes and to etcd: sent, or put off for want of budget.",
                       {{"outcome", outcome}});
}

}  // namespace

retry_state::~retry_state() {
  attempt_failed();
  --budget_.open_calls_;
}

bool retry_state::try_retry() {
  static prometheus::Counter& sent = retries("sent");
  static prometheus::Counter& over_budget = retries("over_budget");
  if (holds_share_) {
    return false;
  }
  holds_share_ = budget_.open_retries_ < std::max(min_open_retries, budget_.open_calls_ / calls_per_retry);
  budget_.open_retries_ += holds_share_ ? 1 : 0;
  (holds_share_ ? sent : over_budget).Increment();
  return holds_share_;
}

void retry_state::attempt_failed() {
  budget_.open_retries_ -= std::exchange(holds_share_, false) ? 1 : 0;
}

void retry_loop::retry(std::function<void()> again) {
  if (!state_) {
    state_.emplace(budget_);
  }
  state_->attempt_failed();
  pause_ms_ = std::clamp(2 * pause_ms_, first_pause_ms, max_pause_ms);
  timer_.once(pause_ms_, [this, again = std::move(again)] {
    if (state_ && state_->try_retry()) {
      again();
    } else {
      retry(again);
    }
  });
}

void retry_loop::reset() {
  timer_.stop();
  state_.reset();
  pause_ms_ = 0;
}

}  // namespace touchline::rpc
