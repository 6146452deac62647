// What a machine has heard of others' load, as far as a redirect needs it. The control loop has the table
// itself (load_table.h), and each viewer loop has a recent copy.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <optional>
#include <vector>

#include "cluster/map_view.h"
#include "placement/load.h"

namespace touchline::placement {

class load_hints {
 public:
  virtual ~load_hints() = default;

  /// Of a machine of this site. Empty for one that is dead or out of service.
  [[nodiscard]] virtual load of_peer(node_id peer) const = 0;
  /// The last report of another site, if it is fresh.
  [[nodiscard]] virtual std::optional<load> of_site(site_id site) const = 0;
  /// The origins' broadcasts are coming.
  [[nodiscard]] virtual bool hears_origins() const = 0;
  /// A viewer is being offered to that peer, or to that machine's site.
  virtual void expect_one(node_id peer) = 0;

  [[nodiscard]] bool site_reports(site_id site) const { return of_site(site).has_value(); }
  /// The origins are heard from, and they have not heard from this site.
  [[nodiscard]] bool site_missing(site_id site) const { return hears_origins() && !site_reports(site); }
  /// With no word of any site, as when the origins are down, it may.
  [[nodiscard]] bool site_may_have_room(site_id site, need wanted) const {
    const std::optional<load> known = of_site(site);
    return known ? known->room_for(wanted) > 0 : !hears_origins();
  }
};

/// The hints at one moment.
struct hint_copy {
  hint_copy() = default;
  hint_copy(const load_hints& hints, const cluster::map_view& map);

  absl::flat_hash_map<node_id, load> site_peers;
  std::vector<std::optional<load>> sites;
  bool hears_origins = false;
};

}  // namespace touchline::placement
