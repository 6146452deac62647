// Which machines of this site are starved of processor. Each machine tells the site two figures, and all
// apply one rule to them, so a slow machine comes to the same verdict as its peers. It then gives up its
// relay duty, its combinations and, as far as they are late, its viewers. See journal/slow-machines.md.
//
//   slowdown   the time that its work takes, over the time that this would take on cores of its own
//   delay      of its slowest viewers
//
// Invariants:
// - A machine is judged only if both are high, its slowdown far above the site's median. When all are slow,
//   none is.
// - The verdict lasts while the slowdown does, even if the machine has no viewers left to be late.
// - At most a fifth of a site is judged, and a verdict is never lifted to make room for another.
// - In panic no verdict changes.
#pragma once

#include <deque>
#include <functional>
#include <map>

#include "cluster/peer_health.h"

namespace touchline::cluster {

class slow_machines {
 public:
  struct figures {
    double slowdown = 1;
    millis delay_ms = 0;
    std::uint32_t viewers = 0;  // which it does not tell
  };

  /// `measure` gives this machine's figures since it was last called.
  slow_machines(util::scheduler& clock, const map_view& view, gossip& site, const peer_health& health,
                std::function<figures()> measure);

  [[nodiscard]] bool is_slow(node_id machine) const { return verdicts_.contains(machine); }
  /// As this machine last told its site.
  [[nodiscard]] figures own() const;
  /// Nothing unless this machine is slow. It is then as many as it can serve on time, or as promptly as its
  /// peers do.
  [[nodiscard]] std::optional<std::uint32_t> viewers_to_keep() const;
  /// Runs after each review of the verdicts.
  void watch(std::function<void()> on_review) { on_review_ = std::move(on_review); }

 private:
  struct report {
    figures said;
    millis heard_ms = 0;  // on the clock that leaves out stalls
  };

  void tick();
  void announce();
  void review();
  [[nodiscard]] std::vector<std::pair<double, node_id>> by_slowdown() const;

  util::scheduler& clock_;
  const map_view& view_;
  gossip& site_;
  const peer_health& health_;
  std::function<figures()> measure_;
  std::function<void()> on_review_ = [] {};
  std::deque<figures> samples_;
  std::map<node_id, report> reports_;
  std::map<node_id, millis> verdicts_;  // when each was last seen to be slow
  millis sampled_ms_ = clock_.now_ms();
  millis sampled_running_ms_ = clock_.running_ms();
  util::timer ticker_{clock_};
  prometheus::Gauge& slowdown_gauge_ = util::gauge(
      "touchline_slowdown_ratio", "How many times longer this edge's work takes than on cores of its own.");
  prometheus::Gauge& judged_gauge_ =
      util::gauge("touchline_judged_slow", "1 while this edge's site takes work off it, as it is starved.");
};

}  // namespace touchline::cluster
