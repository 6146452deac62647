#include <fmt/format.h>
#include <unistd.h>

#include <array>
#include <climits>
#include <mutex>

#include "ctl/process_restart.h"
#include "ctl/protocol_upgrade.h"
#include "ctl/restart_lease.h"
#include "ctl/rolling_restart.h"
#include "main/maintenance_options.h"
#include "util/bytes.h"
#include "util/file_lock.h"
#include "util/files.h"

namespace touchline::cli {
namespace {

struct restart_options {
  maintenance_options common;
  std::string command;
  std::size_t at_once = 0;
  bool force = false;
};

/// Several threads may call it at once.
void restart_locally(const std::filesystem::path& cluster_json, const std::string& name) {
  static std::mutex file_lock;
  std::unique_lock held(file_lock);
  const ctl::node_record node = ctl::read_cluster_file(cluster_json).node(name);
  held.unlock();
  const pid_t pid = ctl::restart_here(node, cluster_json.parent_path() / "logs" / (name + ".log"));
  held.lock();
  ctl::cluster_file file = ctl::read_cluster_file(cluster_json);
  std::ranges::find(file.nodes, name, &ctl::node_record::name)->pid = pid;
  ctl::write_cluster_file(cluster_json, file);
}

void require_all_run_here(ctl::maintenance& cluster, const ctl::cluster_file& file) {
  const ctl::name_list active = cluster.machines_in_state("active");
  for (const ctl::node_record& node : file.nodes) {
    const bool restarted = node.role != ctl::process_role::edge || std::ranges::count(active, node.name) > 0;
    if (restarted && !ctl::is_running_node(node)) {
      throw std::runtime_error(
          fmt::format("{} is not running on this host with the pid in cluster.json; say how to restart a "
                      "node, with --with",
                      node.name));
    }
  }
}

/// No other command that runs has this name, while this one holds the lock in that folder.
std::string holder_name(const std::filesystem::path& lock_file) {
  std::array<char, HOST_NAME_MAX + 1> host{};
  gethostname(host.data(), host.size() - 1);
  const std::uint64_t place = util::stable_hash(util::read_file("/proc/sys/kernel/random/boot_id") +
                                                std::filesystem::canonical(lock_file).string());
  return fmt::format("{} ({:x})", host.data(), place);
}

int run(const restart_options& options) {
  const ctl::cluster_file file = ctl::read_cluster_file(options.common.cluster);
  const std::filesystem::path lock_file = options.common.cluster_json().parent_path() / "restart.lock";
  const util::file_lock lock(lock_file, {}, "another 'touchline restart' is running; wait for it");
  ctl::maintenance cluster = options.common.connect();
  if (options.command.empty()) {
    require_all_run_here(cluster, file);
  }
  const auto report = [](const std::string& line) { fmt::print(stderr, "{}\n", line); };
  ctl::restart_lease lease(file, {.holder = holder_name(lock_file), .report = report});
  const auto restart_node = [&](const std::string& name) {
    if (options.command.empty()) {
      restart_locally(options.common.cluster_json(), name);
    } else {
      ctl::restart_with(options.command, file.node(name));
    }
  };
  const ctl::name_list left_out =
      ctl::needs_protocol_upgrade(cluster.status())
          ? ctl::protocol_upgrade{options.force, restart_node, report}.run(cluster, file)
          : ctl::rolling_restart{options.at_once, [&] { lease.confirm(); }, restart_node, report}.run(cluster,
                                                                                                      file);
  if (!left_out.empty()) {
    fmt::print("Restarted all but {}. Restart those yourself, and 'touchline undrain' any that is drained.\n",
               fmt::join(left_out, ", "));
    return 1;
  }
  fmt::print("The restart is complete.\n");
  return 0;
}

action declare_restart(CLI::App& app) {
  auto options = std::make_shared<restart_options>();
  options->common.declare(app);
  app.add_option("--with", options->command,
                 "A shell command that restarts one node, given {name}, {host} and {role}. Without it, the "
                 "processes in cluster.json are restarted on this host");
  app.add_option("--at-once", options->at_once, "Edges to take out together (a tenth of them; at most half)")
      ->check(CLI::Range(1, 100000));
  app.add_flag("--force", options->force,
               "Upgrade to another protocol although that interrupts a live match");
  app.footer(R"(If the nodes speak an earlier protocol than this program, they are all restarted together.

The exit status is 1 if an edge was left out, because it is drained or is not heard from.

Examples:
  touchline restart --cluster /tmp/touchline
  touchline restart --cluster /etc/touchline --with 'ssh {host} sudo systemctl restart touchline')");
  return [options] { return run(*options); };
}

const command restart("restart", "Restart every node during a match, a few at a time", declare_restart);

}  // namespace
}  // namespace touchline::cli
