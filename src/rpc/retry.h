// The one rule for repeating a call, to another node or to etcd, after Envoy's retry budgets.
//
// - A call's first copy is always sent. A repeat takes a share of its peer's budget, which has room for a
//   fifth of the calls that are open to that peer, and at least three.
// - A share is held until that repeat has failed or the call has ended. So a slow peer gets no more work for
//   being slow, and a call never has two repeats on their way.
#pragma once

#include <cstddef>
#include <functional>
#include <optional>

#include "util/scheduler.h"

namespace touchline::rpc {

/// Keep one for each peer. It must outlive the calls that use it.
class retry_budget {
 public:
  retry_budget() = default;
  retry_budget(const retry_budget&) = delete;
  retry_budget& operator=(const retry_budget&) = delete;

 private:
  friend class retry_state;

  std::size_t open_calls_ = 0;
  std::size_t open_retries_ = 0;
};

/// One call to one peer, from its first copy to its end.
class retry_state {
 public:
  explicit retry_state(retry_budget& budget) : budget_(budget) { ++budget_.open_calls_; }
  retry_state(const retry_state&) = delete;
  retry_state& operator=(const retry_state&) = delete;
  ~retry_state();

  /// True if the caller may now send another copy, to hedge or to retry.
  [[nodiscard]] bool try_retry();
  /// The newest copy is known to be no longer on its way.
  void attempt_failed();

 private:
  retry_budget& budget_;
  bool holds_share_ = false;
};

/// For work that is tried until it succeeds, one attempt at a time. The pause doubles from 50 ms to a second.
class retry_loop {
 public:
  retry_loop(util::scheduler& clock, retry_budget& budget) : budget_(budget), timer_(clock) {}

  /// An attempt has failed. `again` runs after the pause, once the budget has room.
  void retry(std::function<void()> again);
  /// After a success. It cancels a retry that is waiting.
  void reset();

 private:
  retry_budget& budget_;
  std::optional<retry_state> state_;
  millis pause_ms_ = 0;
  util::timer timer_;
};

}  // namespace touchline::rpc
