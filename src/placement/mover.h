// Moves this machine's viewers elsewhere, for four reasons: it is being drained, displaced viewers have taken
// it over its bound, it keeps running late, or a viewer's home has room again.
//
// Invariants:
// - A viewer who has a place is never moved to make room for another. Only the displaced are.
// - Except in a drain, a viewer is moved only to a place that is already reserved for it.
// - A viewer stays half a minute between optional moves, and drifts only towards home, so none bounces.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <deque>
#include <vector>

#include "placement/finder.h"
#include "placement/router.h"

namespace touchline::placement {

class mover {
 public:
  mover(base::scheduler& clock, const cluster::map_view& map, venue& machine, const doorkeeper& door,
        load_hints& hints, finder& places, const router& routes);

  /// A viewer with no place is being served here.
  void turned_up(const session_id& session);

 private:
  enum class reason : std::uint8_t { drain, displaced, late, homeward };
  using seat_filter = std::function<bool(const seat&)>;

  struct arrival {
    session_id session;
    millis at_ms = 0;
  };

  void tick();
  void release_old_places();
  void drain();
  void rehouse_displaced();
  void shed();
  void drift_home();
  [[nodiscard]] bool may_drift(const seat& viewer, bool over_share) const;
  [[nodiscard]] bool has_dwelt(const seat& viewer) const;

  /// Both leave out viewers who are being moved or searched for.
  [[nodiscard]] std::vector<seat> seats_where(const seat_filter& wanted) const;
  [[nodiscard]] std::size_t staying_over(std::uint32_t bound) const;

  /// False if the search failed at once, as the next would.
  bool start(const seat& viewer, reason why, plan passes);
  void move(const session_id& session, node_id to, reason why);

  base::scheduler& clock_;
  const cluster::map_view& map_;
  venue& machine_;
  const doorkeeper& door_;
  load_hints& hints_;
  finder& places_;
  const router& routes_;
  absl::flat_hash_set<session_id> searching_;
  std::deque<arrival> arrivals_;
  bool has_displaced_ = false;
  std::uint64_t ticks_ = 0;
  base::timer ticker_;
  base::timer wave_;
};

}  // namespace touchline::placement
