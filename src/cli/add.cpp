#include <fmt/format.h>

#include "base/files.h"
#include "cli/maintenance_options.h"
#include "launch/child_process.h"
#include "launch/layout.h"

namespace touchline::cli {
namespace {

struct add_options {
  maintenance_options common;
  std::string site;
  std::vector<double> position;
  std::vector<std::string> hosts;
  std::uint16_t first_port = 8100;
  bool wait = false;
};

/// Gives the text to append, so that the operator's comments and order stay as they are.
std::string add_sections(cluster::settings_file& settings, const add_options& options) {
  launch::layout plan(settings, options.first_port, !std::ranges::all_of(options.hosts, cluster::is_loopback));
  const bool known = std::ranges::count(settings.sites, options.site, &cluster::site_section::name) > 0;
  if (known != options.position.empty()) {
    throw std::runtime_error(known ? fmt::format("the site '{}' has a position already; leave out --position", options.site)
                                   : fmt::format("there is no site '{}' yet; to make one, give --position X,Y", options.site));
  }
  std::string text;
  if (!known) {
    plan.add_site(options.site, options.position.at(0), options.position.at(1));
    text += "\n" + to_toml(settings.sites.back());
  }
  for (const std::string& host : options.hosts) {
    plan.add_edge(options.site, host);
    text += "\n" + to_toml(settings.nodes.back());
  }
  return text;
}

/// Adds to cluster.json what only the settings have, and names those nodes.
launch::name_list update_cluster_json(const std::filesystem::path& path, const cluster::settings_file& settings) {
  launch::cluster_file file = launch::read_cluster_file(path);
  const launch::cluster_file described = launch::describe(settings, launch::this_program());
  file.sites = described.sites;
  launch::name_list added;
  for (const launch::node_record& node : described.nodes) {
    if (std::ranges::count(file.nodes, node.name, &launch::node_record::name) == 0) {
      file.nodes.push_back(node);
      added.push_back(node.name);
      fmt::print("Added {}. With the new {} on {}, start it:\n  {}\n", node.name, settings.path.filename().string(),
                 node.host, fmt::join(node.argv, " "));
    }
  }
  launch::write_cluster_file(path, file);
  return added;
}

int run(const add_options& options) {
  const std::filesystem::path path = launch::read_cluster_file(options.common.cluster).settings_file;
  cluster::settings_file settings = cluster::read_settings_file(path);
  launch::maintenance cluster = options.common.connect();
  cluster.publish(cluster::roster_of(settings));  // first, so that nothing is written if the origins object
  if (!options.hosts.empty()) {
    const std::string text = base::read_file(path) + add_sections(settings, options);
    settings = cluster::parse_settings_file(text, path);
    cluster::check_settings_file(settings);
    const std::filesystem::perms permissions = std::filesystem::status(path).permissions();
    base::write_file(path, text);
    std::filesystem::permissions(path, permissions);
    cluster.publish(cluster::roster_of(settings));
  }
  const launch::name_list added = update_cluster_json(options.common.cluster_json(), settings);
  if (added.empty()) {
    fmt::print("The cluster has every node of {}.\n", path.string());
  } else if (options.wait) {
    static_cast<void>(std::fflush(stdout));
    options.common.connect().undrain(added);
    fmt::print("In service: {}\n", fmt::join(added, ", "));
  }
  return 0;
}

action declare(CLI::App& app) {
  auto options = std::make_shared<add_options>();
  options->common.declare(app);
  auto* site = app.add_option("--site", options->site, "The site that the machines join");
  auto* hosts = app.add_option("--host", options->hosts, "One new edge for each of these")->delimiter(',');
  site->needs(hosts);
  hosts->needs(site);
  app.add_option("--position", options->position, "X,Y of a new site, where distance is round trip in ms")
      ->delimiter(',')
      ->expected(2)
      ->needs(site);
  app.add_option("--port", options->first_port, "The first port on a host that has no node yet (8100)")
      ->check(CLI::Range(1, 65535));
  app.add_flag("--wait", options->wait, "Wait until the new machines have been started and serve");
  app.footer(R"(With no --site, it tells the cluster of sections that were appended to the settings file by hand.

Examples:
  touchline add --cluster /tmp/touchline --site s0 --host 127.0.0.1
  touchline add --cluster /etc/touchline --site lisbon --position 12,40 --host 10.9.0.1,10.9.0.2 --wait)");
  return [options] { return run(*options); };
}

const command add("add", "Add machines or a site to a running cluster", declare);

}  // namespace
}  // namespace touchline::cli
