#include "placement/courier.h"

#include <algorithm>
#include <utility>

namespace touchline::placement {
namespace {

constexpr std::size_t gateways_per_pair = 3;

}  // namespace

absl::InlinedVector<node_id, 3> gateways_of(const cluster::map_view& map, site_id site, site_id other) {
  const std::vector<node_id>& machines = map.machines_of(site);
  absl::InlinedVector<node_id, 3> gateways;
  for (std::size_t step = 0; step < machines.size() && gateways.size() < gateways_per_pair; ++step) {
    const node_id machine = machines[(site + other + step) % machines.size()];
    if (const cluster::node_entry& entry = map.node(machine);
        !cluster::is_absent(entry) && !entry.unstarted()) {
      gateways.push_back(machine);
    }
  }
  return gateways;
}

courier::courier(util::scheduler& clock, rpc::transport& peers, const cluster::map_view& map,
                 cluster::peer_health& health, receiver on_parcel)
    : peers_(peers), map_(map), health_(health), on_parcel_(std::move(on_parcel)), sender_(clock) {
  peers.listen_for<wire::envelope>(rpc::channel::placement, std::bind_front(&courier::receive, this));
}

wire::parcel& courier::parcel_for(node_id machine, std::optional<node_id> via) {
  auto& parcels = *envelope_for(via ? *via : first_hop(machine)).mutable_parcels();
  const auto found = std::ranges::find_if(
      parcels, [&](const wire::parcel& each) { return each.to() == machine && each.from() == map_.self(); });
  if (found != parcels.end()) {
    return *found;
  }
  wire::parcel& added = *parcels.Add();
  added.set_from(map_.self());
  added.set_to(machine);
  return added;
}

node_id courier::first_hop(node_id to) const {
  if (is_site_peer(to)) {
    return to;
  }
  const auto gateways = gateways_of(map_, map_.own_site(), map_.node(to).site());
  const auto* const chosen = std::ranges::find_if(
      gateways, [this](node_id each) { return each == map_.self() || health_.responsive(each); });
  return chosen == gateways.end() || *chosen == map_.self() ? hop_across(to) : *chosen;
}

node_id courier::hop_across(node_id to) const {
  const auto gateways = gateways_of(map_, map_.node(to).site(), map_.own_site());
  if (std::ranges::find(gateways, to) != gateways.end()) {
    return to;
  }
  const auto* const chosen =
      std::ranges::find_if(gateways, [this](node_id each) { return !peers_.unreachable(each); });
  return chosen == gateways.end() ? to : *chosen;
}

wire::envelope& courier::envelope_for(node_id hop) {
  if (!sender_.pending()) {
    sender_.once(0, [this] { send_all(); });
  }
  return waiting_[hop];
}

void courier::receive(node_id via, const wire::envelope& envelope) {
  if (!map_.knows(via)) {
    return;
  }
  health_.heard(via);
  for (const wire::parcel& parcel : envelope.parcels()) {
    if (!map_.knows(parcel.from()) || !map_.knows(parcel.to())) {
      continue;
    }
    if (parcel.to() == map_.self()) {
      on_parcel_(parcel, via);
    } else if (is_site_peer(parcel.to()) != is_site_peer(via)) {
      *envelope_for(is_site_peer(via) ? hop_across(parcel.to()) : parcel.to()).add_parcels() = parcel;
    }
  }
}

void courier::send_all() {
  ++departures_;
  for (const auto& [hop, envelope] : std::exchange(waiting_, {})) {
    peers_.send_message(hop, rpc::channel::placement, envelope);
  }
}

}  // namespace touchline::placement
