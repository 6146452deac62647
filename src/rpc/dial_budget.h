// One budget for all of a node's dials. A dial takes a token, and gives it back if it opens a link. So only
// failures are limited: a node that starts, or whose cut has healed, dials as fast as its peers answer.
#pragma once

#include <functional>
#include <map>

#include "util/scheduler.h"
#include "util/token_bucket.h"

namespace touchline::rpc {

constexpr double failed_dials_a_second = 8;
/// The most that may be unanswered at once, beyond that rate.
constexpr double dial_burst = 32;

class dial_budget {
 public:
  /// A place in the queue. Links that have failed least go first, so absent peers do not hold up a new one.
  using ticket = std::pair<int, std::uint64_t>;

  explicit dial_budget(util::scheduler& clock)
      : clock_(clock), tokens_(failed_dials_a_second, dial_burst, clock.now_ms()), timer_(clock) {}

  /// Takes a token, unless there is none or others wait for one.
  bool try_take();
  /// `dial` runs when a token has been taken for it, and never before this returns.
  ticket wait(int failures, std::function<void()> dial);
  void cancel(const ticket& place) { waiting_.erase(place); }
  void give_back();

 private:
  void serve();

  util::scheduler& clock_;
  util::token_bucket tokens_;
  std::map<ticket, std::function<void()>> waiting_;
  std::uint64_t serial_ = 0;
  util::timer timer_;
};

}  // namespace touchline::rpc
