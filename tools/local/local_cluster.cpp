#include "local/local_cluster.h"

#include <fmt/format.h>
#include <unistd.h>

#include <algorithm>
#include <chrono>
#include <thread>

#include "ctl/child_process.h"
#include "ctl/cluster_layout.h"
#include "ctl/operator_client.h"
#include "local/local_folder.h"
#include "local/private_network.h"
#include "local/stepped_clocks.h"
#include "util/files.h"

namespace touchline::local {
namespace {

constexpr millis stop_timeout_ms = 4000;
constexpr millis etcd_stop_timeout_ms =
    500;  // its leader waits seconds to hand over to members that have gone
constexpr int polls_between_maps = 20;
constexpr gid_t first_machine_group = 61200;

struct node_process {
  std::unique_ptr<ctl::child_process> child;
  double earlier_cpu_s = 0;
  double earlier_peak_mib = 0;
};

std::string end_of(const std::filesystem::path& log) {
  constexpr std::size_t max_bytes = 2000;
  const std::string text = util::read_file(log);
  return text.size() <= max_bytes ? text : text.substr(text.find('\n', text.size() - max_bytes) + 1);
}

}  // namespace

struct local_cluster::state {
  explicit state(const local_cluster_options& options)
      : folder(options),
        file(ctl::describe(folder.settings(),
                           options.program.empty() ? ctl::server_program() : options.program)),
        processes(file.nodes.size()),
        cores(options.cores),
        origin_cores(options.origin_cores.empty() ? options.cores : options.origin_cores) {
    if (options.steppable_clocks) {
      clocks.emplace(options.dir / "clocks", file, options.step_hold_ms);
    }
    if (options.own_addresses && in_private_network() && can_run_as_group(first_machine_group)) {
      mark_origin_machines();
    }
  }

  void mark_origin_machines() {
    std::map<gid_t, std::string> addresses;
    for (gid_t machine = 0; machine < file.names(ctl::process_role::origin).size(); ++machine) {
      for (const std::string& name : file.origin_machine(machine)) {
        groups[name] = first_machine_group + machine;
        addresses[first_machine_group + machine] = file.node(name).host;
      }
    }
    if (!set_source_addresses(addresses).empty() ||
        (folder.settings().origin_rtt_ms > 0 && !mark_packets_between(addresses).empty())) {
      groups.clear();
    }
  }

  [[nodiscard]] std::size_t index_of(const std::string& name) const {
    return static_cast<std::size_t>(&file.node(name) - file.nodes.data());
  }
  [[nodiscard]] ctl::child_process& child(const std::string& name) const {
    return *processes[index_of(name)].child;
  }

  [[nodiscard]] std::optional<gid_t> group_of(const std::string& name) const {
    const auto found = groups.find(name);
    return found == groups.end() ? std::nullopt : std::optional(found->second);
  }

  void start(const std::string& name) {
    ctl::node_record& node = file.nodes[index_of(name)];
    node_process& process = processes[index_of(name)];
    if (process.child) {
      process.child->kill();
      process.earlier_cpu_s += process.child->cpu_s();
      process.earlier_peak_mib = std::max(process.earlier_peak_mib, process.child->peak_rss_mib());
    }
    process.child = std::make_unique<ctl::child_process>(
        ctl::child_options{clocks ? clocks->command_for(node) : node.argv, folder.log_file(name),
                           node.role == ctl::process_role::edge ? cores : origin_cores, group_of(name)});
    node.pid = process.child->pid();
    if (clocks) {
      clocks->started(node.pid);
    }
    starting.push_back(name);
  }

  void stop(std::initializer_list<ctl::process_role> roles, millis timeout_ms) const {
    std::vector<ctl::child_process*> children;
    for (const ctl::process_role role : roles) {
      for (const std::string& name : file.names(role)) {
        children.push_back(&child(name));
      }
    }
    ctl::stop_together(children, timeout_ms);
  }

  [[noreturn]] void fail(const std::string& name, std::string_view what) const {
    const std::filesystem::path log = folder.log_file(name);
    throw std::runtime_error(fmt::format("{} {}. The end of {}:\n{}", name, what, log.string(), end_of(log)));
  }

  /// Of those that are starting. None if no origin can say.
  [[nodiscard]] std::vector<std::string> removed_nodes() const {
    try {
      const util::json map = ctl::request_cluster(ctl::origins_of(file), "GET", "/v1/cluster");
      std::vector<std::string> names;
      for (const util::json& node : map.at("nodes")) {
        if (node.at("state") == "removed" &&
            std::ranges::count(starting, node.at("name").get<std::string>()) > 0) {
          names.push_back(node.at("name").get<std::string>());
        }
      }
      return names;
    } catch (const std::runtime_error&) {
      return {};
    }
  }

  void require_none_exited() const {
    for (const std::string& name : starting) {
      if (!child(name).running()) {
        fail(name, fmt::format("exited with status {} while starting", child(name).wait()));
      }
    }
  }

  local_folder folder;
  ctl::cluster_file file;
  std::vector<node_process> processes;  // in the order of file.nodes
  std::vector<int> cores;
  std::vector<int> origin_cores;
  std::optional<stepped_clocks> clocks;
  std::map<std::string, gid_t> groups;
  std::vector<std::string> starting;  // started, not killed on purpose, and not yet seen healthy
};

local_cluster::local_cluster(const local_cluster_options& options)
    : state_(std::make_unique<state>(options)) {
  if (!file().names(ctl::process_role::etcd).empty() && !ctl::find_program("etcd")) {
    throw std::runtime_error("the program 'etcd' was not found; install Debian's etcd-server");
  }
  for (const ctl::process_role role :
       {ctl::process_role::etcd, ctl::process_role::origin, ctl::process_role::edge}) {
    for (const std::string& name : file().names(role)) {
      state_->start(name);
    }
  }
}

local_cluster::~local_cluster() {
  state_->stop({ctl::process_role::edge, ctl::process_role::origin}, stop_timeout_ms);
  state_->stop({ctl::process_role::etcd}, etcd_stop_timeout_ms);
}

bool local_cluster::wait_until_healthy(millis timeout_ms, const std::function<bool()>& cancelled) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::milliseconds(timeout_ms);
  const http::http_client_options client = ctl::client_options_for(file());
  for (const ctl::node_record& node : file().nodes) {
    for (int polls = 1; node.role != ctl::process_role::etcd && running(node.name); ++polls) {
      const http::fetched health = http::fetch(node.url, {.target = "/healthz", .timeout_ms = 1000}, client);
      if (health.status == 200) {
        break;
      }
      if (polls % polls_between_maps == 0) {
        std::ranges::for_each(state_->removed_nodes(), [this](const std::string& name) { kill(name); });
      }
      state_->require_none_exited();
      if (cancelled && cancelled()) {
        return false;
      }
      if (std::chrono::steady_clock::now() > deadline) {
        state_->fail(node.name,
                     fmt::format("was not healthy after {} s ({})", timeout_ms / 1000, health.body));
      }
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
  }
  state_->require_none_exited();
  state_->starting.clear();
  ctl::write_cluster_file(state_->folder.cluster_json(), file());
  return true;
}

const ctl::cluster_file& local_cluster::file() const {
  return state_->file;
}

std::filesystem::path local_cluster::log_file(const std::string& name) const {
  return state_->folder.log_file(name);
}

bool local_cluster::etcd_has_own_addresses() const {
  return !state_->groups.empty();
}

bool local_cluster::running(const std::string& name) {
  return state_->child(name).running();
}

void local_cluster::signal(const std::string& name, int number) {
  std::erase(state_->starting, name);
  state_->child(name).signal(number);
}

void local_cluster::kill(const std::string& name) {
  std::erase(state_->starting, name);
  state_->child(name).kill();
}

void local_cluster::restart(const std::string& name) {
  state_->start(name);
}

bool local_cluster::clocks_are_steppable() const {
  return state_->clocks.has_value();
}

void local_cluster::step_clock(const std::string& name, millis by_ms) {
  if (!state_->clocks) {
    throw std::logic_error("this cluster was started without steppable_clocks");
  }
  state_->clocks->step(name, by_ms);
}

resource_use local_cluster::usage(ctl::process_role role) {
  resource_use total;
  for (const std::string& name : file().names(role)) {
    const node_process& process = state_->processes[state_->index_of(name)];
    total.cpu_s += process.earlier_cpu_s + process.child->cpu_s();
    total.rss_mib += process.child->rss_mib();
    total.peak_rss_mib += std::max(process.earlier_peak_mib, process.child->peak_rss_mib());
  }
  return total;
}

resource_use local_cluster::usage() {
  resource_use total;
  for (const ctl::process_role role :
       {ctl::process_role::edge, ctl::process_role::origin, ctl::process_role::etcd}) {
    const resource_use part = usage(role);
    total = {total.cpu_s + part.cpu_s, total.rss_mib + part.rss_mib, total.peak_rss_mib + part.peak_rss_mib};
  }
  return total;
}

}  // namespace touchline::local
