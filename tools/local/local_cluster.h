// A whole cluster on this host, each node its own process.
// Use it from one thread, which must outlive it: the kernel kills the nodes when that thread ends.
#pragma once

#include <cstdint>
#include <filesystem>
#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "cluster/config/settings_file.h"
#include "ctl/cluster_file.h"

namespace touchline::local {

struct local_cluster_options {
  std::filesystem::path dir;      // settings, keys/, data/NAME, logs/NAME.log and cluster.json go here
  std::filesystem::path program;  // this program if empty
  std::uint32_t sites = 0;        // 0: as stored in `dir`, or else 3
  std::uint32_t machines = 0;     // in each site. 0: as stored, or else 2
  std::uint32_t capacity = 0;     // 0: what is safe for an edge's share of the cores
  std::uint32_t threads = 0;      // 0: a fair share of the cores
  std::uint16_t first_port = 8100;
  /// Gives each machine an address in a random 127.N.0.0/16, N from 1 to 199. Clusters then
  /// cannot collide on ports, and partitions can tell the nodes apart.
  bool own_addresses = false;
  std::uint64_t seed = 1;  // places the sites
  double min_rtt_ms = 10;
  double max_rtt_ms = 80;
  bool emulate_distance = false;
  std::uint32_t origins = 3;
  std::uint32_t regions = 0;           // the origins are dealt out to this many, r0 upward
  std::uint32_t origin_rtt_ms = 0;     // the setting alone: it delays nothing
  bool steppable_clocks = false;       // see stepped_clocks.h
  std::optional<millis> step_hold_ms;  // their clock_step_hold_ms, so that a test need not wait an hour
  std::vector<int> cores;              // every node is confined to these, if there are any
  std::vector<int> origin_cores;       // origins and etcd are confined to these instead, if there are any
  /// As in the settings file, for a new cluster.
  double link_mbit_s = 0;
  double site_link_mbit_s = 0;
  bool https = false;
  std::string certificate_file;
  std::string key_file;
  std::string ca_file;
  std::string shared_url;
  bool agent_ports = false;  // each edge gets one, after the last node's ports
  /// With no `shared_url`, a new cluster gets that of balancer.h. Its owner must run the balancer.
  bool own_balancer = false;
  std::vector<std::string> cdn_urls;
  std::string cdn_carries = "overflow";
  cluster::sign_in_settings sign_in;
  cluster::geo_settings geo;
  cluster::etcd_section etcd;
};

/// Of every server process since the start, dead ones included.
struct resource_use {
  double cpu_s = 0;
  double rss_mib = 0;       // of those that run now
  double peak_rss_mib = 0;  // the sum of each node's own peak
};

class local_cluster {
 public:
  /// Makes settings and keys in `dir`, or reopens those there, and starts every node. Throws.
  explicit local_cluster(const local_cluster_options& options);
  /// Stops every node: SIGTERM, and SIGKILL for those that linger.
  ~local_cluster();

  /// Blocks until every running edge and origin is healthy, and then writes cluster.json. Throws, with the
  /// end of its log, if a node exits or time runs out. Returns false if `cancelled` said so first.
  bool wait_until_healthy(millis timeout_ms = 120000, const std::function<bool()>& cancelled = {});

  /// Its pids follow restarts.
  [[nodiscard]] const ctl::cluster_file& file() const;
  [[nodiscard]] std::filesystem::path log_file(const std::string& name) const;

  /// Whether what etcd's members send comes from their own addresses, as a partition of one needs.
  [[nodiscard]] bool etcd_has_own_addresses() const;

  /// False once the process has ended, whoever ended it.
  bool running(const std::string& name);
  /// Does nothing to a dead node. SIGKILL returns at once: running() tells when the process has gone.
  void signal(const std::string& name, int number);
  /// SIGKILL, and waits the moment that the process takes to go.
  void kill(const std::string& name);
  /// Kills the node first if it runs. Does not wait for it to be healthy.
  void restart(const std::string& name);

  [[nodiscard]] bool clocks_are_steppable() const;
  /// Steps an edge's or an origin's wall clock, at once and across restarts. Needs `steppable_clocks`.
  void step_clock(const std::string& name, millis by_ms);

  resource_use usage();
  resource_use usage(ctl::process_role role);

 private:
  struct state;
  std::unique_ptr<state> state_;
};

}  // namespace touchline::local
