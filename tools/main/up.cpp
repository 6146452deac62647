#include <fmt/core.h>

#include <set>

#include "ctl/child_process.h"
#include "ctl/process_restart.h"
#include "ctl/stop_request.h"
#include "local/balancer.h"
#include "local/local_cluster.h"
#include "main/command.h"
#include "main/tool_summaries.h"

namespace touchline::cli {
namespace {

using ctl::process_role;

constexpr millis start_timeout_ms = 180000;
constexpr millis watch_period_ms = 250;

struct up_options {
  local::local_cluster_options cluster{.own_balancer = true};
  bool no_feed = false;
  const CLI::Option* port = nullptr;
};

void print_links(const ctl::cluster_file& file, const std::string& shared_url, bool balances,
                 const up_options& options) {
  const std::string edge = file.urls(process_role::edge).front();
  const std::string origin = file.urls(process_role::origin).front();
  fmt::print("{} sites, {} edges and {} origins are up. Ctrl-C stops them.\n\n", file.sites.size(),
             file.urls(process_role::edge).size(), file.urls(process_role::origin).size());
  if (!options.no_feed) {
    fmt::print("  Watch         {}/ui/watch.html#match=final&token={}\n", balances ? shared_url : edge,
               ctl::mint_member_token(file.member_secret, "guest"));
  }
  fmt::print("  Control room  {}/ui/control.html#token={}\n", origin, file.operator_token);
  if (!shared_url.empty()) {
    fmt::print("  Shared URL    {} (a join's playlist is there, and outlives any site)\n", shared_url);
  }
  fmt::print("  Publish to    {}\n", origin);
  fmt::print("  Tokens, URLs  {}\n", (options.cluster.dir / "cluster.json").string());
  fmt::print("  Logs          {}\n", (options.cluster.dir / "logs").string());
  if (options.port->count() > 0 && !edge.ends_with(fmt::format(":{}", options.cluster.first_port))) {
    fmt::print("\n--port was not applied: a reopened cluster keeps its addresses.\n");
  }
  static_cast<void>(std::fflush(stdout));
}

void supervise(local::local_cluster& cluster, ctl::child_process* feed, const ctl::stop_request& stop) {
  std::set<std::string> ended;
  const auto note = [&](const std::string& name, bool running) {
    if (!running && ended.insert(name).second) {
      fmt::print(stderr, "{} has ended and is not restarted; see {}\n", name,
                 cluster.log_file(name).string());
    }
  };
  while (!stop.wait(watch_period_ms)) {
    for (const ctl::node_record& node : cluster.file().nodes) {
      note(node.name, cluster.running(node.name));
    }
    note("feed", feed == nullptr || feed->running());
  }
}

/// `touchline restart` starts processes that are not our children, and records them in cluster.json.
void stop_successors(const local::local_cluster& cluster, const std::filesystem::path& record) {
  if (!std::filesystem::exists(record)) {
    return;
  }
  for (const ctl::node_record& node : ctl::read_cluster_file(record).nodes) {
    const bool ours = std::ranges::count(cluster.file().nodes, node.pid, &ctl::node_record::pid) > 0;
    if (!ours && ctl::is_running_node(node)) {
      kill(node.pid, node.role == process_role::etcd ? SIGKILL : SIGTERM);
    }
  }
}

int run(const up_options& options) {
  const ctl::stop_request stop;
  local::local_cluster cluster(options.cluster);
  const cluster::settings_file settings = cluster::read_settings_file(cluster.file().settings_file);
  std::optional<local::balancer> balancer;
  if (options.cluster.own_balancer && local::has_own_balancer(settings)) {
    balancer.emplace(settings);
  }
  if (!cluster.wait_until_healthy(start_timeout_ms, [&] { return stop.wait(0); })) {
    return 0;
  }
  std::unique_ptr<ctl::child_process> feed;
  if (!options.no_feed) {
    std::vector<std::string> argv{
        ctl::server_program(), "feed", "--cluster", options.cluster.dir / "cluster.json", "--match", "final"};
    if (ctl::find_program("ffmpeg")) {
      argv.insert(argv.end(), {"--pitch", "--pixels", "--pictures"});
    } else {
      fmt::print("ffmpeg is not installed, so the built-in match has overlays but no picture.\n");
    }
    feed = std::make_unique<ctl::child_process>(ctl::child_options{argv, cluster.log_file("feed")});
  }
  print_links(cluster.file(), settings.shared_url, balancer.has_value(), options);
  supervise(cluster, feed.get(), stop);
  stop_successors(cluster, options.cluster.dir / "cluster.json");
  return 0;
}

action declare_up(CLI::App& app) {
  auto options = std::make_shared<up_options>();
  local::local_cluster_options& cluster = options->cluster;
  const CLI::Validator absolute(
      [](std::string& path) {
        path = std::filesystem::absolute(path);
        return CLI::ExistingFile(path);
      },
      "FILE");
  app.add_option("--dir", cluster.dir, "Where settings, keys, data and logs go. A used folder is reopened")
      ->required();
  app.add_option("--sites", cluster.sites, "Sites (3)")->check(CLI::Range(1, 200));
  app.add_option("--machines", cluster.machines, "Edges in each site (2)")->check(CLI::Range(1, 200));
  app.add_option("--capacity", cluster.capacity,
                 "Viewers that one edge admits (what its share of cores allows)")
      ->check(CLI::Range(1, 10000000));
  app.add_flag("--no-feed", options->no_feed, "Do not play the built-in match 'final'");
  options->port =
      app.add_option("--port", cluster.first_port, "Nodes take two ports each, from this one up (8100)")
          ->check(CLI::Range(1, 65535));
  app.add_option("--threads", cluster.threads, "Threads of one edge (its share of the cores)")
      ->check(CLI::Range(1, 1024));
  app.add_flag("--own-addresses", cluster.own_addresses, "Give each machine a loopback address of its own");
  app.add_flag("--emulate-distance", cluster.emulate_distance, "Put 10 to 80 ms of round trip between sites");
  app.add_option("--origins", cluster.origins, "Origins (3)")->check(CLI::IsMember({3, 5}));
  app.add_option("--regions", cluster.regions, "Deal the origins out to this many regions")
      ->check(CLI::Range(1, 5));
  app.add_option("--origin-rtt-ms", cluster.origin_rtt_ms,
                 "Time the origins for this round trip. It adds no delay");
  app.add_flag("--steppable-clocks", cluster.steppable_clocks,
               "Let 'echo +360 > DIR/clocks/NAME' put that node's wall clock 360 s ahead");
  app.add_flag("!--no-balancer", cluster.own_balancer,
               "Run no load balancer, so that a new cluster's playlists are on the edges themselves");
  app.add_option("--shared-url", cluster.shared_url,
                 "The URL of your own load balancer, for a new cluster. Each edge gets an agent_port");
  app.add_option("--link-mbit-s", cluster.link_mbit_s,
                 "What each edge of a new cluster takes its link to carry")
      ->check(CLI::PositiveNumber);
  app.add_option("--cdn", cluster.cdn_urls,
                 "The URL of your own cache, for a new cluster. Repeat it for several. See 'touchline nginx'")
      ->allow_extra_args(false);
  app.add_option("--cdn-carries", cluster.cdn_carries, "What it carries (overflow)")
      ->check(CLI::IsMember({"overflow", "video", "all"}));
  app.add_flag("--https", cluster.https, "Serve HTTPS under the cluster's own authority");
  app.add_option("--certificate", cluster.certificate_file,
                 "Serve HTTPS with this PEM chain, valid for 127.0.0.1")
      ->transform(absolute);
  app.add_option("--key", cluster.key_file, "Its private key")->transform(absolute);
  app.add_option("--ca", cluster.ca_file, "Its authority, if the system does not know it")
      ->transform(absolute);
  app.add_option("--etcd", cluster.etcd.endpoints, "URLs of an existing etcd, to use instead of starting one")
      ->delimiter(',');
  app.footer(R"(Examples:
  touchline up --dir /tmp/touchline
  touchline up --sites 4 --machines 3 --dir /tmp/four --capacity 1500 --no-feed --port 9100)");
  return [options] {
    options->cluster.agent_ports = !options->cluster.shared_url.empty();
    return run(*options);
  };
}

const command up("up", up_summary, declare_up);

}  // namespace
}  // namespace touchline::cli
