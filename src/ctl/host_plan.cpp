#include "ctl/host_plan.h"

#include <absl/strings/ascii.h>
#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>

#include <algorithm>
#include <cmath>
#include <map>
#include <set>

#include "ctl/cluster_layout.h"

namespace touchline::ctl {
namespace {

using halves = std::pair<std::string, std::string>;

halves split_once(const std::string& text, char at) {
  return absl::StrSplit(text, absl::MaxSplits(at, 1));
}

halves region_and_host(const std::string& origin) {
  return origin.find('=') == std::string::npos ? halves("", origin) : split_once(origin, '=');
}

/// Loopback addresses and names can all be one machine, so their ports must not repeat.
bool has_loopback_host(const host_plan& plan) {
  const auto any_loopback = [](const auto& hosts) {
    return std::ranges::any_of(hosts, cluster::is_loopback);
  };
  const auto is_local = [](const std::string& origin) {
    return cluster::is_loopback(region_and_host(origin).second);
  };
  return std::ranges::any_of(plan.origins, is_local) ||
         std::ranges::any_of(plan.sites, any_loopback, &site_plan::hosts);
}

std::string as_address(const std::string& host) {
  return host == "localhost" ? "127.0.0.1" : host;
}

/// By host: the names that `name_of` gives its nodes of this role. All of loopback is one host.
std::map<std::string, std::set<std::string>> by_host(const cluster::settings_file& file, process_role role,
                                                     std::string cluster::node_section::* name_of) {
  std::map<std::string, std::set<std::string>> names;
  for (const cluster::node_section& node : file.nodes) {
    if (node.role == role && !node.removed) {
      names[cluster::is_loopback(node.host) ? "localhost" : absl::AsciiStrToLower(node.host)].insert(node.*
                                                                                                     name_of);
    }
  }
  return names;
}

void check_share(const std::map<std::string, std::set<std::string>>& hosts, std::size_t replicas,
                 std::string_view what) {
  for (const auto& [host, names] : hosts) {
    if (hosts.size() > 1 && 2 * names.size() > replicas) {
      throw std::runtime_error(fmt::format(
          "{} would run {}, and so could hold a majority of {}; give it at most {} of them. For a "
          "rehearsal that need not survive the loss of a host, add --shared-hosts",
          host, fmt::join(names, ", "), what, replicas / 2));
    }
  }
}

}  // namespace

site_plan parse_site_plan(const std::string& text) {
  const auto [before_place, place] = split_once(text, '@');
  const auto [name, hosts] = split_once(before_place, '=');
  site_plan site{name, absl::StrSplit(hosts, ',', absl::SkipEmpty())};
  bool understood = !site.hosts.empty();
  if (before_place != text) {
    const auto [x, y] = split_once(place, ',');
    point& at = site.place.emplace();
    understood =
        understood && absl::SimpleAtod(x, &at.x) && absl::SimpleAtod(y, &at.y) && std::isfinite(at.x + at.y);
  }
  if (!understood) {
    throw std::runtime_error(
        fmt::format("--site {} must be like london=host1,host2 or london=host1@10,25", text));
  }
  return site;
}

std::vector<site_plan> assign_hosts(std::uint32_t sites, const std::vector<std::string>& hosts) {
  std::vector<site_plan> plans;
  for (std::int64_t site = 0; site < sites && !hosts.empty(); ++site) {
    const std::int64_t first = site * std::ssize(hosts) / sites;
    const std::int64_t end = std::max(first + 1, (site + 1) * std::ssize(hosts) / sites);
    plans.push_back({fmt::format("s{}", site), {hosts.begin() + first, hosts.begin() + end}});
  }
  return plans;
}

void apply_plan(const host_plan& plan, cluster::settings_file& file) {
  cluster_layout nodes(file, plan.first_port, !has_loopback_host(plan));
  const std::vector<point> made_up =
      scatter_sites(file.sites.size() + plan.sites.size(), plan.seed, plan.min_rtt_ms, plan.max_rtt_ms);
  for (const site_plan& site : plan.sites) {
    if (std::ranges::count(file.sites, site.name, &cluster::site_section::name) == 0) {
      const point place = site.place.value_or(made_up[file.sites.size()]);
      nodes.add_site(site.name, place.x, place.y);
    }
    const std::size_t machines = plan.machines == 0 ? site.hosts.size() : plan.machines;
    for (std::size_t machine = 0; machine < machines; ++machine) {
      nodes.add_edge(site.name, as_address(site.hosts[machine % site.hosts.size()]));
    }
  }
  for (const std::string& origin : plan.origins) {
    const auto [region, host] = region_and_host(origin);
    nodes.add_origin(as_address(host), region);
  }
}

void check_host_spread(const cluster::settings_file& file) {
  check_share(by_host(file, process_role::origin, &cluster::node_section::name),
              std::ranges::count_if(file.nodes,
                                    [](const cluster::node_section& node) {
                                      return node.role == process_role::origin && !node.removed;
                                    }),
              "the origins");
  // A shard has one replica in each of three sites, or of five if there are that many. With fewer, its three
  // replicas may be on any three edges.
  const auto kept_apart =
      file.sites.size() >= 3 ? &cluster::node_section::site : &cluster::node_section::name;
  check_share(by_host(file, process_role::edge, kept_apart), file.sites.size() >= 5 ? 5 : 3,
              "a shard's replicas");
}

}  // namespace touchline::ctl
