// Moves this machine's viewers elsewhere, for five reasons: it is being drained, displaced viewers have taken
// it over its bound, it keeps running late, its site judges it slow, or a viewer's home has room again.
//
// Invariants:
// - A viewer who has a place is never moved to make room for another. Only the displaced are.
// - Except in a drain, a viewer who stays where it is sent is moved only to a place that is already reserved
// for it.
// - Viewers move by firm limits, so an estimate of the link moves nobody while video is on time.
// - Except in a drain, nobody is moved in a panic, or beyond the search's budget.
// - A viewer stays half a minute between optional moves, and drifts only towards home, so none bounces.
#pragma once

#include <absl/container/flat_hash_set.h>

#include <cstdint>
#include <vector>

#include "model/types.h"
#include "placement/failover_policy.h"
#include "placement/placement_search.h"

namespace touchline::placement {

class rebalancer {
 public:
  rebalancer(util::scheduler& clock, const cluster::map_view& map, viewer_host& machine,
             const admission_controller& admission, load_table& loads, placement_search& search,
             const failover_policy& failover);

  /// A viewer with no place is being served here.
  void displaced_arrived();
  void look_for_displaced() { has_displaced_ = true; }

 private:
  enum class reason : std::uint8_t { drain, displaced, late, homeward, impaired };
  using slot_filter = std::function<bool(const viewer_slot&)>;

  [[nodiscard]] bool may_move() const { return !search_.panicking() && search_.can_afford_ask(); }
  void tick();
  void drain();
  void evacuate();
  void thin_out(std::uint32_t kept);
  void relocate_displaced();
  void shed();
  void return_home();
  [[nodiscard]] bool may_return(const viewer_slot& viewer, const load& site) const;
  [[nodiscard]] std::optional<site_id> avoided(const viewer_slot& viewer) const;
  [[nodiscard]] bool has_dwelt(const viewer_slot& viewer) const;

  /// Both leave out viewers who are being moved or searched for.
  [[nodiscard]] std::vector<viewer_slot> slots_where(const slot_filter& wanted) const;
  [[nodiscard]] std::size_t staying_over(std::uint32_t bound) const;

  /// False if the search failed at once, as the next would.
  bool start(const viewer_slot& viewer, reason why, plan passes);
  void move(const session_id& session, node_id to, reason why);

  util::scheduler& clock_;
  const cluster::map_view& map_;
  viewer_host& machine_;
  const admission_controller& admission_;
  load_table& loads_;
  placement_search& search_;
  const failover_policy& failover_;
  absl::flat_hash_set<session_id> searching_;
  bool has_displaced_ = false;
  std::uint64_t ticks_ = 0;
  util::timer ticker_;
  util::timer wave_;
  std::vector<prometheus::Counter*> moves_;  // by reason
};

}  // namespace touchline::placement
