#include "rehearsal/coordinator/shared_network.h"

#include <arpa/inet.h>

#include "local/private_network.h"
#include "rehearsal/coordinator/local_cdn.h"
#include "rehearsal/scenario/viewer_address.h"

namespace touchline::rehearsal {
namespace {

constexpr local::ipv4_address coordinator_address = INADDR_LOOPBACK;
constexpr local::ipv4_address download_server = INADDR_LOOPBACK + 1;

}  // namespace

shared_network::shared_network(const network_settings& settings, const ctl::cluster_file& cluster,
                               bool site_distances)
    : settings_(settings),
      names_(cluster, {}),
      site_distances_(site_distances),
      edges_(sites_of_edges()),
      origins_(origin_addresses()),
      queue_(settings.shared_mbit_s, settings.shared_queue_ms),
      line_(line_options(), queue_) {
  if (settings.other_downloads > 0) {
    downloads_.emplace(settings.other_downloads, download_server, viewer_addresses(settings.sites).of(0, 0));
  }
}

absl::flat_hash_map<local::ipv4_address, site_id> shared_network::sites_of_edges() const {
  absl::flat_hash_map<local::ipv4_address, site_id> sites;
  for (site_id site = 0; site < names_.site_count(); ++site) {
    for (const node_index node : names_.machines(site)) {
      sites[inet_network(names_.file().nodes[node].host.c_str())] = site;
    }
  }
  return sites;
}

std::vector<local::ipv4_address> shared_network::origin_addresses() const {
  std::vector<local::ipv4_address> addresses;
  for (const node_index node : names_.origins()) {
    addresses.push_back(inet_network(names_.file().nodes[node].host.c_str()));
  }
  return addresses;
}

local::delay_line_options shared_network::line_options() const {
  local::delay_line_options options{.selectors = {local::between_machines},
                                    .path = std::bind_front(&shared_network::path, this)};
  if (settings_.shared_mbit_s == 0) {
    return options;
  }
  options.selectors.push_back(fmt::format("from {}", viewer_network));
  options.selectors.push_back(fmt::format("to {}", viewer_network));
  if (settings_.shared_by_nodes || settings_.link_mbit_s > 0) {  // a link's cap is on one device
    for (const auto& [address, site] : edges_) {
      options.selectors.push_back("from " + dotted(address));
    }
  }
  return options;
}

/// Nodes apply the distance between sites themselves. An origin's machine sends through the line only to
/// another's.
local::packet_path shared_network::path(local::ipv4_address from, local::ipv4_address to) const {
  const viewer_addresses viewers(settings_.sites);
  if (const std::optional<site_id> nearest = viewers.nearest_site_of(to)) {
    return {.delay = one_way(*nearest, from),
            .queued = !local_cdn::has_address(from),
            .own_line = from == download_server ? nullptr : line_of(to)};
  }
  if (const std::optional<site_id> nearest = viewers.nearest_site_of(from)) {
    return {.delay = one_way(*nearest, to)};
  }
  if (std::ranges::count(origins_, from) > 0) {
    return {.delay = std::chrono::microseconds(settings_.origin_rtt_ms * 500)};
  }
  return {.queued = settings_.shared_by_nodes && to != coordinator_address};
}

local::shared_queue* shared_network::line_of(local::ipv4_address viewer) const {
  constexpr double depth_ms = 100;
  if (settings_.max_viewer_mbit_s == 0) {
    return nullptr;
  }
  const std::scoped_lock lock(own_lines_mutex_);
  return &own_lines_.try_emplace(viewer, viewer_mbit_s_of(settings_, viewer), depth_ms).first->second;
}

std::chrono::microseconds shared_network::one_way(site_id nearest, local::ipv4_address server) const {
  const auto edge = edges_.find(server);
  const double further_ms =
      site_distances_ && edge != edges_.end() ? names_.distance_ms(nearest, edge->second) : 0;
  return std::chrono::round<std::chrono::microseconds>(
      std::chrono::duration<double, std::milli>((settings_.viewer_rtt_ms + further_ms) / 2));
}

network_sample shared_network::take_sample() {
  return {.queue = queue_.take_counts(),
          .download_bytes = downloads_ ? downloads_->take_bytes() : 0,
          .line_lag_ms = line_.take_lag_ms(),
          .line_cpu_s = line_.cpu_s()};
}

}  // namespace touchline::rehearsal
