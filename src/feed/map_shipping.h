// How the cluster map travels. A new epoch is pushed as its difference from the last. A node that has missed
// one asks for the whole map, and then asks the sender for the pages of revocations that it lacks.
#pragma once

#include <optional>
#include <span>

#include "cluster/map_view.h"
#include "feed/wire.pb.h"
#include "rpc/transport.h"

namespace touchline::feed {

/// Remembers the last map that it was given.
class map_differ {
 public:
  explicit map_differ(const cluster::cluster_map& first)
      : epoch_(first.epoch()), bytes_(first.SerializeAsString()) {}

  wire::packet packet_for(const cluster::cluster_map& next);

 private:
  std::uint64_t epoch_;
  std::string bytes_;
};

/// The update's map, if it has one that is newer than the view's, and sound.
std::optional<cluster::cluster_map> newer_map_in(const wire::update& update, const cluster::map_view& view);

/// Gives the view the update's pages, and `map`, which is as newer_map_in() gave it.
void take_map(cluster::map_view& view, rpc::transport& peers, node_id from, const wire::update& update,
              std::optional<cluster::cluster_map> map);

void ask_for_pages(rpc::transport& peers, node_id from, std::span<const cluster::page_id> pages);

}  // namespace touchline::feed
