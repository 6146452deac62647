// Where a request is sent when there is no time to search for a place. It goes by hints, and reserves
// nothing.
#pragma once

#include "placement/failover_policy.h"

namespace touchline::placement {

class redirector {
 public:
  redirector(const cluster::map_view& map, failover_policy& failover, load_hints& loads)
      : map_(map), failover_(failover), loads_(loads) {}

  /// As placement_service::redirect_unplaced(). A machine that is in service sends the viewer on only if it
  /// is `overfull`.
  std::optional<node_id> for_unplaced(const session_id& session, site_left left, bool overfull,
                                      std::uint64_t resource);
  /// As placement_service::relief().
  std::optional<node_id> relief(const session_id& session);

 private:
  [[nodiscard]] std::optional<node_id> any_room(const session_id& session,
                                                std::optional<site_id> avoids) const;
  std::optional<node_id> room_for_stock_player(const session_id& session,
                                               std::optional<site_id> may_have_left, std::uint64_t resource);

  const cluster::map_view& map_;
  failover_policy& failover_;
  load_hints& loads_;
};

}  // namespace touchline::placement
