#include "rehearsal/run.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <cstdio>
#include <deque>

#include "ctl/child_process.h"
#include "local/link_limits.h"
#include "local/private_network.h"
#include "rehearsal/coordinator/coordinator.h"
#include "rehearsal/scenario/audience.h"
#include "util/bytes.h"
#include "util/cores.h"
#include "util/files.h"

namespace touchline::rehearsal {
namespace {

constexpr millis start_timeout_ms = 180'000;

void say(const std::string& line) {
  fmt::print("{}\n", line);
  static_cast<void>(std::fflush(stdout));
}

std::size_t peak_audience(const scenario& play) {
  std::size_t viewers = audience(play).seats() + play.other_matches * audience(match_of(play, 1)).seats();
  for (const happening& each : play.happenings) {
    viewers += static_cast<std::size_t>(each.viewers);
  }
  return viewers;
}

std::size_t workers_here(const scenario& play, const run_options& options) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  const std::size_t cores =
      options.worker_cores.empty() ? util::allowed_cores().size() / 2 : options.worker_cores.size();
  const std::size_t least = workers_needed(play, 0, files.rlim_max);
  if (options.workers != 0 && options.workers < least) {
    throw std::runtime_error(fmt::format(
        "{} viewers need at least {} workers; raise --workers or leave it out", peak_audience(play), least));
  }
  return options.workers != 0 ? options.workers : workers_needed(play, cores, files.rlim_max);
}

/// A cluster that is already up decides the network's size.
void fit_to_cluster(resizing& changes, const ctl::cluster_file& file) {
  const std::size_t edges = file.names(ctl::process_role::edge).size();
  const std::size_t sites = std::max<std::size_t>(file.sites.size(), 1);
  const std::size_t machines = std::max<std::size_t>((edges + sites / 2) / sites, 1);
  if (changes.sites.value_or(sites) != sites) {
    throw std::runtime_error(fmt::format("that cluster has {} sites; leave out --sites", sites));
  }
  changes.sites = sites;
  changes.machines = changes.machines.value_or(machines);
}

/// The cluster that a rehearsal starts. A temporary folder goes with it, unless there is something to look
/// into.
class own_cluster {
 public:
  own_cluster(const scenario& play, const run_options& options)
      : dir_(options.dir.empty() ? std::filesystem::temp_directory_path() /
                                       ("touchline-rehearsal-" + util::to_hex(util::random_bytes(4)))
                                 : options.dir),
        temporary_(options.dir.empty()) {
    say(fmt::format("starting {} sites of {} machines in {}", play.network.sites,
                    play.network.machines_per_site, dir_.string()));
    nodes_.emplace(local::local_cluster_options{
        .dir = dir_,
        .sites = play.network.sites,
        .machines = play.network.machines_per_site,
        .capacity = play.network.capacity,
        .threads = options.threads,
        .first_port = options.first_port,
        .own_addresses = true,
        .seed = play.seed,
        .least_rtt_ms = play.network.least_rtt_ms,
        .most_rtt_ms = play.network.most_rtt_ms,
        .emulate_distance = !options.no_distance,
        .steppable_clocks = std::ranges::count(play.happenings, action::clock, &happening::what) > 0,
        .cores = options.server_cores,
        .https = play.network.https});
    limit_links(play.network.link_mbit_s);
    nodes_->wait_until_healthy(start_timeout_ms);
  }

  local::local_cluster& nodes() { return *nodes_; }
  [[nodiscard]] const std::filesystem::path& dir() const { return dir_; }

  void stop(bool keep_logs) {
    nodes_.reset();
    if (temporary_) {
      std::filesystem::remove_all(keep_logs ? dir_ / "data" : dir_);
    }
    if (keep_logs) {
      say(fmt::format("the nodes' logs are in {}", (dir_ / "logs").string()));
    }
  }

 private:
  void limit_links(double mbit_s) {
    std::vector<std::string> addresses;
    for (const std::string& name : nodes().file().names(ctl::process_role::edge)) {
      addresses.push_back(nodes().file().node(name).host);
    }
    if (const std::string problem = mbit_s > 0 ? local::limit_links(addresses, mbit_s) : "";
        !problem.empty()) {
      throw std::runtime_error("link_mbit_s cannot be applied here: " + problem);
    }
  }

  std::filesystem::path dir_;
  bool temporary_;
  std::optional<local::local_cluster> nodes_;
};

void prepare_network(const scenario& play) {
  const auto partitions = [](const happening& each) {
    return each.what == action::isolate || each.what == action::cut;
  };
  const bool needed = play.network.link_mbit_s > 0 || std::ranges::any_of(play.happenings, partitions);
  const std::string problem = needed ? local::enter_private_network() : "";
  if (!problem.empty()) {
    throw std::runtime_error("isolate, cut and link_mbit_s cannot be applied here: " + problem);
  }
}

std::vector<std::string> conditions_of_running_cluster(const network_settings& network,
                                                       const ctl::cluster_file& file) {
  std::vector<std::string> conditions = {
      "the cluster was already up: its capacity and the round trips between its nodes are its own, and "
      "etcd's "
      "CPU and memory are not counted"};
  if (network.link_mbit_s > 0) {
    conditions.emplace_back("link_mbit_s was not applied: the cluster's links are its own");
  }
  if (const std::vector<std::string> urls = file.urls(ctl::process_role::edge);
      !urls.empty() && urls.front().starts_with("https:") != network.https) {
    conditions.emplace_back(network.https ? "https was not applied: the cluster serves plain HTTP"
                                          : "the cluster serves HTTPS, so viewers used that");
  }
  return conditions;
}

std::vector<std::string> conditions_of(const scenario& play, const run_options& options,
                                       const coordinator_options& plan) {
  std::vector<std::string> conditions;
  if (!options.cluster_file.empty()) {
    conditions = conditions_of_running_cluster(play.network, plan.cluster);
  } else if (play.network.sites > 1) {
    conditions.emplace_back(options.no_distance ? "there was no delay between sites"
                                                : "no round trip was applied to the publisher");
  }
  if (play.network.viewer_rtt_ms > 0) {
    conditions.emplace_back(
        "the load generator applied the viewers' round trips, to handshakes, requests and answers; TCP "
        "itself "
        "did not see them");
  }
  if (options.released_player) {
    conditions.emplace_back("live viewers followed the first release's rules, and did not hedge");
  }
  if (options.peer) {
    conditions.emplace_back(
        "a peer has no sessions: joins, events, preferences and impressions were not checked");
  }
  return conditions;
}

util::json play_out(coordinator_options plan, const run_options& options,
                    const std::filesystem::path& cluster_file) {
  io::loop loop;
  plan.tls = plan.cluster.ca_file.empty() ? nullptr : http::make_tls_client(plan.cluster.ca_file);
  const std::size_t to_start = plan.many_hosts ? 0 : plan.workers;
  coordinator conductor(loop, std::move(plan));
  std::deque<ctl::child_process> workers;
  while (workers.size() < to_start) {
    workers.emplace_back(
        ctl::child_options{.argv = {ctl::server_program(), "rehearse-worker", "--cluster", cluster_file,
                                    "--coordinator", fmt::format("http://127.0.0.1:{}", conductor.port())},
                           .cores = options.worker_cores});
  }
  util::timer watch(loop);
  watch.every(1000, [&] {
    if (std::ranges::any_of(workers,
                            [](ctl::child_process& each) { return !each.running() && each.wait() != 0; })) {
      watch.stop();
      conductor.cut_short("a worker failed");
    }
  });
  for (const int signal : {SIGINT, SIGTERM}) {
    loop.on_signal(signal, [&] { conductor.cut_short("it was interrupted"); });
  }
  return conductor.run();
}

}  // namespace

std::optional<std::vector<int>> parse_cores(const std::string& text) {
  std::vector<int> cores;
  for (const absl::string_view range : absl::StrSplit(text, ',')) {
    const std::size_t dash = range.find('-');
    int first = 0;
    int last = 0;
    if (!absl::SimpleAtoi(range.substr(0, dash), &first) ||
        !absl::SimpleAtoi(range.substr(dash + 1), &last) || last < first || last >= CPU_SETSIZE) {
      return std::nullopt;
    }
    while (first <= last) {
      cores.push_back(first++);
    }
  }
  return cores;
}

std::size_t workers_needed(const scenario& play, std::size_t cores, std::size_t files_a_process) {
  constexpr std::size_t prompt_viewers = 2000;
  const std::size_t connections = play.network.https ? 2 : 1;  // for each viewer, with its standby
  // The other files are for preference changes, posted receipts and failovers.
  const std::size_t most_viewers = std::min<std::size_t>(files_a_process, 20'000) * 3 / 4 / connections;
  const std::size_t viewers = std::max<std::size_t>(peak_audience(play), 1);
  return std::max((viewers + most_viewers - 1) / most_viewers,
                  std::min((viewers + prompt_viewers - 1) / prompt_viewers, cores));
}

util::json run_rehearsal(run_options options) {
  coordinator_options plan{.scenario_text = util::read_file(options.scenario_file),
                           .many_hosts = !options.listen.empty(),
                           .peer = options.peer,
                           .released_player = options.released_player,
                           .start_at_ms = options.start_at_ms,
                           .say = say};
  if (!options.cluster_file.empty()) {
    plan.cluster = ctl::read_cluster_file(options.cluster_file);
    fit_to_cluster(options.changes, plan.cluster);
  }
  const scenario play = resized(parse_scenario(plan.scenario_text, options.scenario_file), options.changes);
  plan.changes = options.changes;
  plan.conditions = conditions_of(play, options, plan);
  // Viewers of a cluster that is already up are across a real network, unless the scenario gives them a
  // delay.
  plan.site_distances =
      !options.no_distance && (options.cluster_file.empty() || play.network.viewer_rtt_ms > 0);
  plan.workers = plan.many_hosts ? options.workers : workers_here(play, options);
  plan.listen = plan.many_hosts ? options.listen : plan.listen;
  say(fmt::format("{}: up to {} viewers for {} s, from {} workers", util::dump(play.name),
                  peak_audience(play), play.duration_s, plan.workers));
  if (!options.cluster_file.empty()) {
    return play_out(std::move(plan), options, options.cluster_file);
  }
  prepare_network(play);
  own_cluster cluster(play, options);
  plan.cluster = cluster.nodes().file();
  plan.own_cluster = &cluster.nodes();
  util::json report = play_out(std::move(plan), options, cluster.dir());
  cluster.stop(!report["findings"].empty());
  return report;
}

}  // namespace touchline::rehearsal
