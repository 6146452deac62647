// `touchline backup` and `touchline restore`.
#include <fmt/format.h>

#include "backup/restore_backup.h"
#include "backup/take_backup.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "main/host_options.h"

namespace touchline::cli {
namespace {

struct backup_options {
  std::filesystem::path cluster;
  host_options here;
  std::filesystem::path folder;
  std::uint32_t attempt = 1;
};

int back_up(const backup_options& options) {
  const std::vector<std::string> left_out =
      backup::take_backup(ctl::read_cluster_file(options.cluster), options.folder);
  if (!left_out.empty()) {
    fmt::print("These edges could not be copied, but other replicas have their data: {}\n",
               fmt::join(left_out, ", "));
  }
  fmt::print("The backup is complete: {}\nIt does not hold the settings and keys, which a restore needs.\n",
             options.folder.string());
  return 0;
}

int restore(const backup_options& options) {
  std::vector<cluster::node_settings> nodes;
  for (const ctl::node_record& node : options.here.nodes()) {
    nodes.push_back(cluster::load_node_settings(options.here.settings, node.name, options.here.data_dir));
  }
  backup::restore_backup(options.folder, nodes, options.attempt);
  for (const cluster::node_settings& node : nodes) {
    fmt::print("Restored {}\n", node.data_dir.string());
  }
  fmt::print("When every host has been restored, start the cluster.\n");
  return 0;
}

action declare_backup(CLI::App& app) {
  auto options = std::make_shared<backup_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("folder", options->folder, "A new folder for the backup")->required();
  app.footer("Example:\n  touchline backup --cluster live backups/after-the-final");
  return [options] { return back_up(*options); };
}

action declare_restore(CLI::App& app) {
  auto options = std::make_shared<backup_options>();
  options->here.declare(app);
  app.add_option("folder", options->folder, "From 'touchline backup'")
      ->required()
      ->check(CLI::ExistingDirectory);
  app.add_option("--attempt", options->attempt,
                 "Counts the restores from this backup; the same on every host (1)");
  app.footer(R"(Stop the whole cluster, and run this on every host. What the nodes held is set aside.

Examples:
  sudo -u touchline touchline restore --data-dir /var/lib/touchline /srv/after-the-final
  touchline restore --settings /tmp/touchline/touchline.toml backups/monday)");
  return [options] { return restore(*options); };
}

const command backup_command("backup", "Copy a running cluster's matches, sessions and impressions",
                             declare_backup);
const command restore_command("restore", "Prepare this host's stopped nodes to start from a backup",
                              declare_restore);

}  // namespace
}  // namespace touchline::cli
