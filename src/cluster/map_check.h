// Maps come from disks and other nodes, and every part indexes by them, so each is checked before it is used.
#pragma once

#include <string>
#include <vector>

#include "cluster/map_view.h"

namespace touchline::cluster {

/// Why the node with this view cannot use the map, and the mend. Empty if it can.
std::string why_unusable(const cluster_map& map, const map_view& view);

/// Settings list the node at an address from which it has moved.
bool has_left(const node_entry& node, const node_entry& listed);

std::vector<std::string> former_peer_addresses(const node_entry& node);

/// The map has moved this edge away from the peer address with this `rpc::address_hash`. Origins are left
/// out: an edge's map may be out of date, and it is they who must then reach it with a newer one.
bool is_former_address(const map_view& view, node_id peer, std::uint64_t address);

/// Takes the roster's `origin_rtt_ms`, and its addresses and regions for the nodes that are in both. True if
/// any differed.
bool set_addresses(cluster_map& map, const cluster_map& roster);
/// The same for a node's own settings file, which may be out of date: it brings back no former address, and
/// it neither lowers `origin_rtt_ms` nor changes the region of an origin that has not moved.
void readdress(cluster_map& map, const cluster_map& roster);

}  // namespace touchline::cluster
