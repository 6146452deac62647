// The network of a scenario with `shared_mbit_s`: real round trips between viewers and edges, one queue on
// the way to the viewers, and other people's downloads in it. With `origin_rtt_ms`, or with only that, it has
// real round trips between the origins' machines.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>
#include <mutex>
#include <optional>

#include "local/delay_line.h"
#include "local/downloads.h"
#include "rehearsal/name_table.h"
#include "rehearsal/scenario/scenario.h"

namespace touchline::rehearsal {

struct network_sample {
  local::queue_counts queue;
  std::uint64_t download_bytes = 0;
  double line_lag_ms = 0;
  double line_cpu_s = 0;  // since it was made
};

class shared_network {
 public:
  /// Needs a private network. Throws if it cannot be set up there.
  shared_network(const network_settings& settings, const ctl::cluster_file& cluster, bool site_distances);

  void set_rate(double mbit_s) { queue_.set_rate(mbit_s); }
  /// What has happened since the last one.
  network_sample take_sample();

 private:
  [[nodiscard]] absl::flat_hash_map<local::ipv4_address, site_id> sites_of_edges() const;
  [[nodiscard]] std::vector<local::ipv4_address> origin_addresses() const;
  [[nodiscard]] local::delay_line_options line_options() const;
  [[nodiscard]] local::packet_path path(local::ipv4_address from, local::ipv4_address to) const;
  /// Null unless viewers have lines of their own.
  [[nodiscard]] local::shared_queue* line_of(local::ipv4_address viewer) const;
  [[nodiscard]] std::chrono::microseconds one_way(site_id nearest, local::ipv4_address server) const;

  network_settings settings_;
  name_table names_;
  bool site_distances_;
  absl::flat_hash_map<local::ipv4_address, site_id> edges_;
  std::vector<local::ipv4_address> origins_;
  local::shared_queue queue_;
  mutable std::mutex own_lines_mutex_;
  mutable std::map<local::ipv4_address, local::shared_queue> own_lines_;  // each made at its first packet
  local::delay_line line_;
  std::optional<local::downloads> downloads_;
};

}  // namespace touchline::rehearsal
