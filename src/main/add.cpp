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

/// Also for those that have moved, or that an earlier `add` did not see start. False if there are none.
bool await_new_origins(const add_options& options, const ctl::name_list& known, const ctl::name_list& moved) {
  ctl::maintenance running = options.common.connect();  // with the new addresses
  const ctl::name_list unstarted = running.origins_in_state("dead");
  ctl::name_list origins = running.origins_in_state("active");
  std::erase_if(origins, [&](const std::string& name) {
    return std::ranges::count(known, name) > 0 && std::ranges::count(moved, name) == 0;
  });
  std::ranges::copy(unstarted, std::back_inserter(origins));
  if (origins.empty()) {
    return false;
  }
  fmt::print(stderr, "The cluster knows of {}. Each joins once it has been started.\n",
             fmt::join(origins, ", "));
  if (!options.no_wait) {
    running.await_origins(origins);
    fmt::print(
        "In service: {}\nCopy the settings to the other origin hosts, and give publishers the new URLs.\n",
        fmt::join(origins, ", "));
  }
  return true;
}

int run(const add_options& options) {
  const std::string path = ctl::read_cluster_file(options.common.cluster).settings_file;
  ctl::maintenance running = options.common.connect();
  const cluster::settings_file settings = cluster::read_settings_file(path);
  const ctl::name_list known_origins = running.origins_in_state();
  const ctl::name_list added = running.publish(cluster::roster_of(settings));
  const ctl::name_list moved = ctl::record_addresses(settings, options.common.cluster);
  const bool has_new_origins = await_new_origins(options, known_origins, moved);
  if (!moved.empty()) {
    fmt::print("At a new address: {}\n", fmt::join(moved, ", "));
  }
  if (added.empty() && has_new_origins) {
    return 0;
  }
  if (added.empty()) {
    // An earlier `add` may not have finished, and `keys` may already have recorded a move.
    if (moved.empty() && !options.no_wait) {
      running.await_origins(running.origins_in_state("active"));
      running.await_all_in_service();
    }
    fmt::print("The cluster already has every node of {}. 'touchline init --add' appends more.\n", path);
    return 0;
  }
  fmt::print(stderr, "The origins know of {}. Each serves once it has been started.\n",
             fmt::join(added, ", "));
  if (!options.no_wait) {
    running.undrain(added);
    fmt::print("In service: {}\n", fmt::join(added, ", "));
  }
  return 0;
}

action declare(CLI::App& app) {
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
                  declare);

}  // namespace
}  // namespace touchline::cli
