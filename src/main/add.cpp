#include <fmt/format.h>

#include "cluster/config/settings_file.h"
#include "ctl/cluster_layout.h"
#include "main/maintenance_options.h"

namespace touchline::cli {
namespace {

struct add_options {
  maintenance_options common;
  bool no_wait = false;
};

/// With those that have moved, or that an earlier `add` did not see start.
ctl::name_list new_origins(ctl::maintenance& running, const ctl::name_list& known,
                           const ctl::name_list& moved) {
  const ctl::name_list unstarted = running.origins_in_state("dead");
  ctl::name_list origins = running.origins_in_state("active");
  std::erase_if(origins, [&](const std::string& name) {
    return std::ranges::count(known, name) > 0 && std::ranges::count(moved, name) == 0;
  });
  std::ranges::copy(unstarted, std::back_inserter(origins));
  return origins;
}

int run(const add_options& options) {
  const std::string path = ctl::read_cluster_file(options.common.cluster).settings_file;
  ctl::maintenance before = options.common.connect();
  const cluster::settings_file settings = cluster::read_settings_file(path);
  const ctl::name_list known_origins = before.origins_in_state();
  const ctl::name_list edges = before.publish(cluster::roster_of(settings));
  const ctl::name_list moved = ctl::record_addresses(settings, options.common.cluster);
  ctl::maintenance running = options.common.connect();  // with the new addresses
  const ctl::name_list origins = new_origins(running, known_origins, moved);
  ctl::name_list added = origins;
  std::ranges::copy(edges, std::back_inserter(added));
  if (!added.empty()) {
    fmt::print(stderr, "The cluster knows of {}. Each joins once it has been started.\n",
               fmt::join(added, ", "));
  }
  // An earlier `add` may not have finished, and `keys` may already have recorded a move.
  const bool awaits_all = added.empty() && moved.empty();
  if (!options.no_wait && (awaits_all || !origins.empty())) {
    running.await_origins(awaits_all ? running.origins_in_state("active") : origins);
  }
  if (!options.no_wait && (awaits_all || !edges.empty())) {
    awaits_all ? running.await_all_in_service() : running.await_added(edges);
  }
  if (!moved.empty()) {
    fmt::print("At a new address: {}\n", fmt::join(moved, ", "));
  }
  if (added.empty()) {
    fmt::print("The cluster already has every node of {}. 'touchline init --add' appends more.\n", path);
  } else if (!options.no_wait) {
    for (const std::string& drained : running.machines_in_state("draining")) {
      std::ranges::replace(added, drained, drained + " (once you undrain it)");
    }
    for (const std::string& removed : running.machines_in_state("removed")) {
      std::erase(added, removed);
    }
    fmt::print("In service: {}\n{}", fmt::join(added, ", "),
               origins.empty()
                   ? ""
                   : "Copy the settings to the other origin hosts, and give publishers the new URLs.\n");
  }
  return 0;
}

action declare_add(CLI::App& app) {
  auto options = std::make_shared<add_options>();
  options->common.declare(app);
  app.add_flag("--no-wait", options->no_wait, "Do not wait until the new machines run and serve");
  app.footer(R"(Example:
  touchline init --dir live --add --site lisbon=d1,d2@12,40
  (copy the settings and keys to d1 and d2, and run 'touchline start' there)
  touchline add --cluster live)");
  return [options] { return run(*options); };
}

const command add("add", "Tell a running cluster of the machines and sites that its settings have gained",
                  declare_add);

}  // namespace
}  // namespace touchline::cli
