// What an operator tells `touchline init`: which sites there are, and which hosts run them.
#pragma once

#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "cluster/config/settings_file.h"
#include "ctl/site_plane.h"

namespace touchline::ctl {

struct site_plan {
  std::string name;
  std::vector<std::string> hosts;
  std::optional<point> place;
};

/// NAME=HOST[,HOST...][@X,Y]. Throws, naming the cause.
site_plan parse_site_plan(const std::string& text);

/// Sites s0, s1 and so on. Each gets its own run of hosts, or shares one with its neighbours in the list if
/// there are fewer hosts than sites.
std::vector<site_plan> assign_hosts(std::uint32_t sites, const std::vector<std::string>& hosts);

struct host_plan {
  std::vector<site_plan> sites;
  std::vector<std::string> origins;  // each [REGION=]HOST
  std::uint32_t machines = 0;        // edges in each site, spread over its hosts; 0 is one on each
  std::uint16_t first_port = 8100;
  std::uint64_t seed = 1;  // these three place the sites that have no place
  double min_rtt_ms = 10;
  double max_rtt_ms = 80;
};

/// Appends to the file. A site that is already there gains machines.
void apply_plan(const host_plan& plan, cluster::settings_file& file);

/// Throws, naming the host and the mend, if one host could hold a majority of a shard's replicas or of the
/// origins. Edges or origins that are all on one machine pass: that is plainly a trial.
void check_host_spread(const cluster::settings_file& file);

}  // namespace touchline::ctl
