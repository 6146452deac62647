// `touchline dns` and `touchline haproxy`.
#include "ctl/shared_names.h"

#include <fmt/format.h>

#include "ctl/operator_client.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

struct names_options {
  std::filesystem::path cluster;
  std::vector<std::string> sites;
};

/// The nodes that are in one of those states. Before the cluster has started there are none.
std::set<std::string> nodes_that_are(const ctl::cluster_file& cluster, const std::set<std::string>& states) {
  std::set<std::string> names;
  try {
    const util::json map = ctl::request_cluster(ctl::origins_of(cluster), "GET", "/v1/cluster");
    for (const util::json& node : map.at("nodes")) {
      if (states.contains(node.at("state"))) {
        names.insert(node.at("name").get<std::string>());
      }
    }
  } catch (const ctl::refusal&) {
    throw;
  } catch (const std::runtime_error&) {
    fmt::print(stderr, "No origin answers, so every edge in the settings is listed, in service or not.\n");
  }
  return names;
}

std::vector<std::string> addresses_of(const std::string& host) {
  std::vector<std::string> addresses;
  for (const io::socket_address& each : io::look_up({host, "0"})) {
    addresses.push_back(each.host());
  }
  return addresses;
}

action declare_dns(CLI::App& app) {
  auto options = std::make_shared<names_options>();
  add_cluster_option(app, options->cluster);
  app.footer(
      "Edges that are drained, dead or removed are left out.\n\nExample:\n  touchline dns --cluster live");
  return [options] {
    const ctl::cluster_file cluster = ctl::read_cluster_file(options->cluster);
    const cluster::settings_file settings = cluster::read_settings_file(cluster.settings_file);
    fmt::print("{}", ctl::dns_records(settings, nodes_that_are(cluster, {"draining", "dead", "removed"}),
                                      addresses_of));
    return 0;
  };
}

action declare_haproxy(CLI::App& app) {
  auto options = std::make_shared<names_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--site", options->sites, "Use other sites only while no edge of these is ready");
  app.footer(R"(Example:
  (cat /usr/share/touchline/haproxy.cfg; touchline haproxy --cluster live) > /etc/haproxy/haproxy.cfg)");
  return [options] {
    const ctl::cluster_file cluster = ctl::read_cluster_file(options->cluster);
    const cluster::settings_file settings = cluster::read_settings_file(cluster.settings_file);
    fmt::print("{}", ctl::haproxy_servers(settings, nodes_that_are(cluster, {"removed"}), options->sites));
    return 0;
  };
}

const command dns_command("dns", "Print the DNS records that make each shared_url lead to its edges",
                          declare_dns);
const command haproxy_command("haproxy", "Print the edges as servers for HAProxy", declare_haproxy);

}  // namespace
}  // namespace touchline::cli
