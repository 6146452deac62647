// Whether the network is slow, and not just some of its machines. Every answer to a slow machine (an alarm, a
// redirect, a search) costs packets, so when many look slow at once those answers only make it worse. An edge
// in *panic* believes none of the slowness that it sees, and serves its viewers in place.
//
// The one signal is the *common gap*: the longest gap between keepalives that has lately come from over a
// third of this edge's peers, in at least four sites. Two lost sites and one hiccup elsewhere therefore do
// not move it, and fail over as usual. See journal/panic.md.
#pragma once

#include <optional>
#include <vector>

#include "util/metrics.h"
#include "util/types.h"

namespace touchline::cluster {

struct peer_gap {
  millis gap_ms = 0;
  site_id site = 0;
};

/// 0 if too few sites are heard to tell. A network of four `sites` may lose only one, so three are enough
/// there.
millis common_gap_ms(std::vector<peer_gap> peers, std::size_t sites);

class panic_state {
 public:
  panic_state() = default;
  panic_state(const panic_state&) = delete;
  panic_state& operator=(const panic_state&) = delete;
  ~panic_state() { panicking_.Decrement(on() ? 1 : 0); }

  /// Panic begins when the common gap reaches `panic_gap_ms`, and ends after `panic_calm_ms` below it.
  void observe(millis common_gap_ms, millis now_ms);
  [[nodiscard]] bool on() const { return slow_ms_.has_value(); }

 private:
  std::optional<millis> slow_ms_;  // when the network last looked slow
  prometheus::Gauge& panicking_ = util::gauge(
      "touchline_panicking", "1 while so many peers look slow that this edge serves its viewers in place.");
  prometheus::Counter& panics_ =
      util::counter("touchline_panics_total", "Times that this edge began to panic.");
};

}  // namespace touchline::cluster
