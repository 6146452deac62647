// `touchline dns`, `touchline haproxy` and `touchline nginx`.
#include "ctl/shared_names.h"

#include <fmt/format.h>

#include "ctl/nginx_cache.h"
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
    fmt::print(stderr, "No origin answers, so only the edges in removed-nodes are left out.\n");
  }
  return names;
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
                                      ctl::system_addresses_of));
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

action declare_nginx(CLI::App& app) {
  auto cluster = std::make_shared<std::filesystem::path>();
  auto options = std::make_shared<ctl::nginx_cache_options>();
  add_cluster_option(app, *cluster);
  app.add_option("--listen", options->listen, "ADDRESS:PORT (every interface, at the port of the CDN's URL)");
  app.add_option("--url", options->url, "Which of several CDNs it is (the first)");
  app.add_option("--cache-dir", options->folder, "Where nginx keeps segments")->capture_default_str();
  app.add_option("--certificate", options->certificate_file, "nginx's PEM chain")->capture_default_str();
  app.add_option("--key", options->key_file, "Its private key")->capture_default_str();
  app.footer(
      "What it prints holds the CDN's secrets.\n\nExample:\n  touchline nginx --cluster live > "
      "touchline-cdn.conf");
  return [cluster, options] {
    const ctl::cluster_file known = ctl::read_cluster_file(*cluster);
    options->left_out = nodes_that_are(known, {"removed"});
    fmt::print("{}", ctl::nginx_cache_settings(cluster::read_settings_file(known.settings_file), *options));
    return 0;
  };
}

const command nginx_command("nginx", "Print settings that make nginx the cluster's CDN", declare_nginx);
const command dns_command("dns", "Print the DNS records that make each shared_url lead to its edges",
                          declare_dns);
const command haproxy_command("haproxy", "Print the edges as servers for HAProxy", declare_haproxy);

}  // namespace
}  // namespace touchline::cli
