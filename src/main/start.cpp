
#include <deque>
#include <fstream>
#include <set>
#include <thread>

#include "ctl/child_process.h"
#include "ctl/enrolment_client.h"
#include "ctl/stop_request.h"
#include "main/command.h"
#include "main/host_options.h"
#include "util/file_lock.h"
#include "util/files.h"
#include "util/log.h"

namespace touchline::cli {
namespace {

constexpr millis restart_period_ms = 1000;
constexpr millis stop_timeout_ms = 5000;

struct start_options {
  host_options here;
  std::vector<std::string> only;
  std::filesystem::path log_dir;
  bool no_restart = false;
  bool as_service = false;
  ctl::join_order join;
};

std::vector<ctl::node_record> nodes_to_run(const start_options& options) {
  std::vector<ctl::node_record> nodes = options.here.nodes();
  const std::set<std::string> only(options.only.begin(), options.only.end());
  std::erase_if(nodes, [&](const auto& node) {
    return !only.empty() && !only.contains(node.name) && !only.contains(node.site);
  });
  if (nodes.empty()) {
    throw std::runtime_error("--only names no node or site on this host");
  }
  return nodes;
}

std::unique_ptr<ctl::child_process> start_node(const ctl::node_record& node, const start_options& options) {
  auto child = std::make_unique<ctl::child_process>(
      ctl::child_options{node.argv, options.log_dir.empty() ? "" : options.log_dir / (node.name + ".log")});
  log::info("node started", {{"name", node.name}, {"pid", child->pid()}});
  std::ofstream(node.data_dir + ".pid") << child->pid() << '\n';  // a full disk must not stop the restart
  return child;
}

/// A process that was just killed may hold its locks a moment longer.
std::deque<util::file_lock> lock_pid_files(const std::vector<ctl::node_record>& nodes) {
  std::deque<util::file_lock> locks;
  for (const ctl::node_record& node : nodes) {
    try {
      locks.emplace_back(node.data_dir + ".pid", std::chrono::seconds(2),
                         "another 'touchline start' is running " + node.name + " from this data folder");
    } catch (const std::system_error& error) {  // a full disk must not stop the start
      log::warn("the node has no pid file", {{"cause", error.what()}});
    }
  }
  return locks;
}

/// The service can write nowhere but in its --data-dir. One that has data there goes on, as 0.4.0 did.
void check_data_dir(const host_options& here, const std::vector<ctl::node_record>& nodes) {
  const cluster::settings_file file = cluster::read_settings_file(here.settings);
  std::error_code missing;
  if (file.data_dir == cluster::settings_file().data_dir ||
      std::filesystem::equivalent(here.data_dir, file.resolve(file.data_dir), missing) ||
      (here.data_dir / "") == (std::filesystem::path(file.resolve(file.data_dir)) / "")) {
    return;
  }
  if (std::ranges::none_of(nodes, [](const auto& node) { return std::filesystem::exists(node.data_dir); })) {
    throw std::runtime_error(
        fmt::format("the service stores data only in {0}, but data_dir is '{1}'; delete that line from {2}, "
                    "and mount the "
                    "disk that you want at {0}",
                    here.data_dir.string(), file.data_dir, here.settings.string()));
  }
  log::warn("the settings' data_dir is not used, since the service already has data elsewhere",
            {{"data_dir", file.data_dir}, {"used", here.data_dir.string()}});
}

std::vector<std::string> provided_files(const cluster::settings_file& file, const std::string& edge) {
  const auto own = std::ranges::find(file.nodes, edge, &cluster::node_section::name);
  if (own == file.nodes.end()) {
    throw std::runtime_error("the settings lack " + edge);
  }
  const bool shares = own->certificate_file.empty();
  std::vector<std::string> names{file.geo.database, file.sign_in.jwks_ca_file,
                                 shares ? file.certificate_file : own->certificate_file,
                                 shares ? file.key_file : own->key_file};
  std::erase(names, "");
  return names;
}

/// The operator provides these as on any other host, where relative paths start from `usual`.
/// Returns why the edge could not run with these settings, if it could not.
std::string link_provided_files(const std::filesystem::path& settings, const std::string& edge,
                                const std::filesystem::path& usual) try {
  const cluster::settings_file file = cluster::read_settings_file(settings);
  for (const std::string& name : provided_files(file, edge)) {
    const std::filesystem::path place = file.resolve(name);
    if (!exists(place) && exists(usual / name)) {
      create_directories(place.parent_path());
      remove(place);
      create_symlink(usual / name, place);
    }
    if (!std::ifstream(place)) {
      return fmt::format("{} cannot be read; copy it to this host", (usual / name).string());
    }
  }
  return "";
} catch (const std::exception& error) {
  return error.what();
}

/// A host that has joined before may have edges that were removed, so it runs only its newest.
start_options after_joining(start_options options) {
  options.join.host = options.here.host_or_own_name();
  const std::filesystem::path settings = options.here.enrolment_folder() / cluster::settings_file_name;
  const std::string earlier_edge =
      ctl::enrolled_in(options.here.enrolment_folder()).value_or(ctl::enrolled_edge{}).name;
  const std::filesystem::path usual = absolute(options.here.settings).parent_path();
  const std::string held =
      link_provided_files(settings, earlier_edge, usual).empty() ? util::read_file(settings) : "";
  const std::string edge = ctl::join_cluster(options.here.enrolment_folder(), options.join).name;
  options.only = {edge};
  options.here.follow_enrolment();
  if (const std::string problem = link_provided_files(settings, edge, usual);
      !problem.empty() && edge == earlier_edge && !held.empty()) {
    util::write_file(settings, held);
    log::error("this host keeps its earlier settings", {{"cause", problem}});
  }
  return options;
}

int run(const start_options& options) {
  const ctl::stop_request stop;
  const std::vector<ctl::node_record> nodes = nodes_to_run(options);
  if (options.as_service) {
    check_data_dir(options.here, nodes);
  }
  std::filesystem::create_directories(std::filesystem::path(nodes.front().data_dir).parent_path());
  if (!options.log_dir.empty()) {
    std::filesystem::create_directories(options.log_dir);
  }
  const std::deque<util::file_lock> locks = lock_pid_files(nodes);
  std::vector<std::unique_ptr<ctl::child_process>> children(nodes.size());
  std::ranges::transform(nodes, children.begin(),
                         [&](const auto& node) { return start_node(node, options); });
  std::jthread renewer;
  if (!options.join.url.empty()) {
    renewer = std::jthread(ctl::follow_keys, options.here.enrolment_folder());
  }
  while (!stop.wait(restart_period_ms)) {
    for (std::size_t i = 0; i < nodes.size(); ++i) {
      if (children[i] && !children[i]->running()) {
        log::error("node ended", {{"name", nodes[i].name}, {"status", children[i]->wait()}});
        children[i] = options.no_restart ? nullptr : start_node(nodes[i], options);
      }
    }
  }
  std::vector<ctl::child_process*> remaining;
  for (const auto& child : children) {
    if (child) {
      remaining.push_back(child.get());
    }
  }
  ctl::stop_together(remaining, stop_timeout_ms);
  return 0;
}

action declare_start(CLI::App& app) {
  auto options = std::make_shared<start_options>();
  options->here.declare(app);
  app.add_option("--only", options->only, "Only these nodes or sites")->delimiter(',');
  app.add_option("--log-dir", options->log_dir, "One log a node here, in place of standard error");
  app.add_flag("--no-restart", options->no_restart, "Leave a node dead if it ends");
  app.add_flag("--as-service", options->as_service,
               "Refuse a first start if the settings name another data_dir")
      ->needs("--data-dir");
  app.add_option("--join", options->join.url, "Get the settings and keys from 'touchline enrol' at this URL")
      ->envname("TOUCHLINE_JOIN")
      ->needs("--data-dir");
  app.add_option("--token", options->join.token, "For --join, from 'touchline token join'")
      ->envname("TOUCHLINE_JOIN_TOKEN")
      ->needs("--join");
  app.add_option("--public-url", options->join.public_url,
                 "For --join: where viewers reach the edge, if not at --host")
      ->envname("TOUCHLINE_PUBLIC_URL")
      ->needs("--join");
  app.footer(
      R"(It stays in the foreground, restarts a node that ends, and stops them all on SIGINT or SIGTERM.

Examples:
  touchline start
  touchline start --settings live/touchline.toml --host a1 --data-dir /srv/touchline --log-dir logs)");
  return [options] { return run(options->join.url.empty() ? *options : after_joining(*options)); };
}

const command start("start", "Run this host's nodes of a cluster", declare_start);

}  // namespace
}  // namespace touchline::cli
