#include <fmt/format.h>

#include <deque>

#include "ctl/child_process.h"
#include "ctl/operator_client.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "main/tool_summaries.h"
#include "rehearsal/load/worker.h"

namespace touchline::cli {
namespace {

struct rehearse_worker_options {
  std::filesystem::path cluster;
  std::string coordinator;
  std::vector<std::string> sites;
  std::vector<std::string> hosts;
  std::size_t processes = 1;
};

int run_several(const rehearse_worker_options& options) {
  ctl::child_options one{.argv = {ctl::server_program(), "rehearse-worker", "--cluster", options.cluster,
                                  "--coordinator", options.coordinator}};
  if (!options.sites.empty()) {
    one.argv.push_back(fmt::format("--sites={}", fmt::join(options.sites, ",")));
  }
  if (!options.hosts.empty()) {
    one.argv.push_back(fmt::format("--host={}", fmt::join(options.hosts, ",")));
  }
  std::deque<ctl::child_process> children;
  while (children.size() < options.processes) {
    children.emplace_back(one);
  }
  int status = 0;
  for (ctl::child_process& child : children) {
    status = std::max(status, child.wait());
  }
  return status;
}

std::vector<std::string> machines_named(const rehearse_worker_options& options,
                                        const ctl::cluster_file& cluster) {
  std::vector<std::string> machines;
  for (const std::string& site : options.sites) {
    const std::vector<std::string> of_site = cluster.machines_of(site);
    if (of_site.empty()) {
      throw std::runtime_error(fmt::format("the cluster has no site {:?}; check --sites", site));
    }
    machines.insert(machines.end(), of_site.begin(), of_site.end());
  }
  for (const std::string& host : options.hosts) {
    std::vector<std::string> of_host = cluster.names(ctl::process_role::edge);
    std::erase_if(of_host, [&](const std::string& name) { return cluster.node(name).host != host; });
    if (of_host.empty()) {
      throw std::runtime_error(fmt::format("the cluster has no edge on {:?}; check --host", host));
    }
    machines.insert(machines.end(), of_host.begin(), of_host.end());
  }
  return machines;
}

int run(const rehearse_worker_options& options) {
  rehearsal::worker_options work{.coordinator = http::split_url(options.coordinator).origin,
                                 .cluster = ctl::read_cluster_file(options.cluster)};
  work.machines = machines_named(options, work.cluster);
  if (work.coordinator.empty()) {
    throw std::runtime_error("--coordinator takes a URL such as http://10.0.0.5:7900");
  }
  if (options.processes > 1) {
    return run_several(options);
  }
  work.tls = ctl::client_options_for(work.cluster).tls;
  io::loop loop;
  loop.gather_input();
  std::string failure;
  const rehearsal::worker one(loop, std::move(work), [&](const std::string& error) {
    failure = error;
    loop.stop();
  });
  loop.run();
  if (!failure.empty()) {
    throw std::runtime_error(failure);
  }
  return 0;
}

action declare_rehearse_worker(CLI::App& app) {
  auto options = std::make_shared<rehearse_worker_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--coordinator", options->coordinator, "Where `rehearse --listen` waits")->required();
  auto* sites =
      app.add_option("--sites", options->sites, "Play the viewers of these sites (all)")->delimiter(',');
  app.add_option("--host", options->hosts, "Play those who are likely to be placed on these hosts' edges")
      ->delimiter(',')
      ->excludes(sites);
  app.add_option("--processes", options->processes, "Workers to run here, each good for 15,000 viewers (1)")
      ->check(CLI::Range(1, 1000));
  app.footer(R"(Example:
  touchline rehearse-worker --cluster cluster.json --coordinator http://10.0.0.5:7900 --sites s3 --processes 5)");
  return [options] { return run(*options); };
}

const command rehearse_worker("rehearse-worker", rehearse_worker_summary, declare_rehearse_worker);

}  // namespace
}  // namespace touchline::cli
