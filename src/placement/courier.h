// Carries placement's messages without adding links or packets as the trouble grows.
//
// Whatever is said to one machine in one turn of the loop leaves as one parcel. Parcels for another site pass
// through the two gateways that the map names for that pair of sites, one in each. The pairs are shared out
// over a site's machines, so placement links a machine to its own site and to a few gateways elsewhere.
//
// Invariant: a parcel crosses between sites once, and is passed on once at most in each, so none can loop.
#pragma once

#include <absl/container/inlined_vector.h>

#include <functional>
#include <map>
#include <optional>

#include "cluster/map_view.h"
#include "cluster/peer_health.h"
#include "placement/placement.pb.h"

namespace touchline::placement {

/// The machine of `site` that deals with `other`, and then those that stand in for it.
absl::InlinedVector<node_id, 3> gateways_of(const cluster::map_view& map, site_id site, site_id other);

class courier {
 public:
  /// `via` is the machine that handed the parcel over, which may be its sender.
  using receiver = std::function<void(const wire::parcel& parcel, node_id via)>;

  courier(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& map,
          cluster::peer_health& health, receiver on_parcel);

  /// The parcel that will leave for that machine once the loop has read its input. An answer goes back `via`
  /// the machine that brought the question, since that one is known to work.
  wire::parcel& parcel_for(node_id machine, std::optional<node_id> via = std::nullopt);
  [[nodiscard]] node_id first_hop(node_id to) const;
  /// It goes up whenever parcels leave.
  [[nodiscard]] std::uint64_t departures() const { return departures_; }

 private:
  [[nodiscard]] bool is_site_peer(node_id machine) const {
    return map_.node(machine).site() == map_.own_site();
  }
  [[nodiscard]] node_id hop_across(node_id to) const;
  wire::envelope& envelope_for(node_id hop);
  void receive(node_id via, const wire::envelope& envelope);
  void send_all();

  rpc::transport& peers_;
  const cluster::map_view& map_;
  cluster::peer_health& health_;
  receiver on_parcel_;
  std::map<node_id, wire::envelope> waiting_;  // by next hop
  std::uint64_t departures_ = 0;
  util::timer sender_;
};

}  // namespace touchline::placement
