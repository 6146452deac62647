#include "rehearsal/run.h"

#include <absl/strings/numbers.h>
#include <absl/strings/str_split.h>
#include <fmt/format.h>
#include <sched.h>
#include <sys/resource.h>

#include <algorithm>
#include <csignal>
#include <deque>
#include <iostream>

#include "ctl/child_process.h"
#include "ctl/operator_client.h"
#include "local/link_limits.h"
#include "local/private_network.h"
#include "rehearsal/coordinator/coordinator.h"
#include "rehearsal/scenario/audience.h"
#include "util/bytes.h"
#include "util/cores.h"

namespace touchline::rehearsal {
namespace {

std::vector<std::string> cdn_urls_for(const network_settings& network) {
  return local_cdn::draw_urls(network.cdn.empty() ? 0 : network.cdns, network.https);
}

/// Nobody looks the name up: each player goes to an edge near it, as under an anycast address.
std::string shared_url_for(const scenario& settings) {
  const char* const url = settings.network.https ? "https://live.invalid" : "http://live.invalid";
  return settings.audience.one_url_share > 0 ? url : "";
}

constexpr millis start_timeout_ms = 180'000;

/// It does not throw, so a run whose terminal has gone still ends its matches.
void print(const std::string& line) {
  std::cout << line << '\n' << std::flush;
}

std::size_t peak_audience(const scenario& settings) {
  std::size_t viewers =
      audience(settings).slots() + settings.other_matches * audience(match_of(settings, 1)).slots();
  for (const happening& each : settings.happenings) {
    viewers += static_cast<std::size_t>(each.viewers);
  }
  return viewers;
}

std::size_t workers_here(const scenario& settings, const run_options& options) {
  rlimit files{};
  getrlimit(RLIMIT_NOFILE, &files);
  const std::size_t cores =
      options.worker_cores.empty() ? util::allowed_cores().size() / 2 : options.worker_cores.size();
  const std::size_t min = workers_needed(settings, 0, files.rlim_max);
  if (options.workers != 0 && options.workers < min) {
    throw std::runtime_error(
        fmt::format("{} viewers need at least {} workers; raise --workers or leave it out",
                    peak_audience(settings), min));
  }
  return options.workers != 0 ? options.workers : workers_needed(settings, cores, files.rlim_max);
}

/// A cluster that is already up decides the network's size.
void fit_to_cluster(resizing& changes, const ctl::cluster_file& file) {
  const std::size_t edges = file.names(ctl::process_role::edge).size();
  const auto has_edges = [&](const ctl::site_record& site) { return !file.machines_of(site.name).empty(); };
  const std::size_t sites = std::max<std::size_t>(std::ranges::count_if(file.sites, has_edges), 1);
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
  own_cluster(const scenario& settings, const run_options& options)
      : dir_(options.dir.empty() ? std::filesystem::temp_directory_path() /
                                       ("touchline-rehearsal-" + util::to_hex(util::random_bytes(4)))
                                 : options.dir),
        temporary_(options.dir.empty()) {
    print(fmt::format("starting {} sites of {} machines in {}", settings.network.sites,
                      settings.network.machines_per_site, dir_.string()));
    nodes_.emplace(local::local_cluster_options{
        .dir = dir_,
        .sites = settings.network.sites,
        .machines = settings.network.machines_per_site,
        .capacity = settings.network.capacity,
        .threads = options.threads,
        .first_port = options.first_port,
        .own_addresses = true,
        .seed = settings.seed,
        .min_rtt_ms = settings.network.min_rtt_ms,
        .max_rtt_ms = settings.network.max_rtt_ms,
        .emulate_distance = !options.no_distance,
        .regions = settings.network.origin_rtt_ms > 0 ? 3U : 0U,
        .origin_rtt_ms = settings.network.origin_rtt_ms,
        .steppable_clocks = std::ranges::count(settings.happenings, action::clock, &happening::what) > 0,
        .cores = options.server_cores,
        .origin_cores = options.origin_cores,
        .link_mbit_s = settings.network.links_stated ? settings.network.link_mbit_s : 0,
        .site_link_mbit_s =
            settings.network.links_stated ? shared_mbit_s_at(settings, 0) / settings.network.sites : 0,
        .https = settings.network.https,
        .shared_url = shared_url_for(settings),
        .cdn_urls = cdn_urls_for(settings.network),
        .cdn_carries = settings.network.cdn});
    nodes_->wait_until_healthy(start_timeout_ms);
    if (!settings.network.cdn.empty()) {
      cdn_.emplace(dir_);
    }
    share_network(settings.network, !options.no_distance);
    limit_links(settings.network.link_mbit_s, settings.network.packets_s);
  }

  local::local_cluster& nodes() { return *nodes_; }
  /// Null unless it has a shared queue.
  shared_network* network() { return has_queue_ ? network_.get() : nullptr; }
  local_cdn* cdn() { return cdn_ ? &*cdn_ : nullptr; }
  [[nodiscard]] const std::filesystem::path& dir() const { return dir_; }

  void stop(bool keep_logs) {
    nodes_.reset();
    cdn_.reset();
    if (temporary_) {
      std::filesystem::remove_all(keep_logs ? dir_ / "data" : dir_);
    }
    if (keep_logs) {
      print(fmt::format("the nodes' logs are in {}", (dir_ / "logs").string()));
    }
  }

 private:
  void share_network(const network_settings& settings, bool site_distances) {
    has_queue_ = settings.shared_mbit_s > 0;
    if (settings.origin_rtt_ms > 0 && !nodes().etcd_has_own_addresses()) {
      throw std::runtime_error("origin_rtt_ms cannot be applied here: it needs root and nftables");
    }
    try {
      network_ = has_queue_ || settings.origin_rtt_ms > 0
                     ? std::make_unique<shared_network>(settings, nodes().file(), site_distances)
                     : nullptr;
    } catch (const std::runtime_error& error) {
      throw std::runtime_error(fmt::format("{} cannot be applied here: {}",
                                           has_queue_ ? "shared_mbit_s" : "origin_rtt_ms", error.what()));
    }
  }

  void limit_links(double mbit_s, std::uint32_t packets_s) {
    std::vector<std::string> addresses;
    for (const std::string& name : nodes().file().names(ctl::process_role::edge)) {
      addresses.push_back(nodes().file().node(name).host);
    }
    if (const std::string problem =
            mbit_s > 0 ? local::limit_links(has_queue_ ? local::delay_line::device : "lo", addresses, mbit_s)
                       : "";
        !problem.empty()) {
      throw std::runtime_error("link_mbit_s cannot be applied here: " + problem);
    }
    if (const std::string problem = packets_s > 0 ? local::limit_packets(addresses, packets_s) : "";
        !problem.empty()) {
      throw std::runtime_error("packets_s cannot be applied here: " + problem);
    }
  }

  std::filesystem::path dir_;
  bool temporary_;
  bool has_queue_ = false;
  std::unique_ptr<shared_network> network_;  // the nodes need it until they have stopped
  std::optional<local::local_cluster> nodes_;
  std::optional<local_cdn> cdn_;
};

void prepare_network(const scenario& settings) {
  const auto partitions = [](const happening& each) {
    return each.what == action::isolate || each.what == action::cut;
  };
  const bool needed = settings.network.link_mbit_s > 0 || settings.network.packets_s > 0 ||
                      settings.network.shared_mbit_s > 0 || settings.network.origin_rtt_ms > 0 ||
                      std::ranges::any_of(settings.happenings, partitions);
  const std::string problem = needed ? local::enter_private_network() : "";
  if (!problem.empty()) {
    throw std::runtime_error(
        "isolate, cut, origin_rtt_ms, packets_s, link_mbit_s and shared_mbit_s cannot be applied here: " +
        problem);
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
  if (network.packets_s > 0) {
    conditions.emplace_back("packets_s was not applied: the cluster's hosts are its own");
  }
  if (network.origin_rtt_ms > 0) {
    conditions.emplace_back("origin_rtt_ms was not applied: the cluster's origins are where they are");
  }
  if (!network.cdn.empty()) {
    conditions.emplace_back("cdn was not applied: the cluster's settings say whether it has one");
  }
  if (network.shared_mbit_s > 0) {
    conditions.emplace_back("shared_mbit_s was not applied: the cluster's network is its own");
  }
  if (const std::vector<std::string> urls = file.urls(ctl::process_role::edge);
      !urls.empty() && urls.front().starts_with("https:") != network.https) {
    conditions.emplace_back(network.https ? "https was not applied: the cluster serves plain HTTP"
                                          : "the cluster serves HTTPS, so viewers used that");
  }
  return conditions;
}

std::vector<std::string> conditions_of(const scenario& settings, const run_options& options,
                                       const coordinator_options& plan) {
  std::vector<std::string> conditions;
  if (!options.cluster_file.empty()) {
    conditions = conditions_of_running_cluster(settings.network, plan.cluster);
  } else if (settings.network.sites > 1) {
    conditions.emplace_back(options.no_distance ? "there was no delay between sites"
                                                : "no round trip was applied to the publisher");
  }
  const bool real_round_trips = settings.network.shared_mbit_s > 0 && options.cluster_file.empty();
  if (settings.network.viewer_rtt_ms > 0 && !real_round_trips) {
    conditions.emplace_back(
        "the load generator applied the viewers' round trips, to handshakes, requests and answers; TCP "
        "itself "
        "did not see them");
  }
  if (!settings.ladder.rungs.empty()) {
    conditions.emplace_back(settings.match.pixels
                                ? "a ladder with pixels was played, so segment_bytes and cost did not apply"
                                : "a ladder was played, so segment_bytes and parts did not apply");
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

util::json run_coordinator(coordinator_options plan, const run_options& options,
                           const std::filesystem::path& cluster_file) {
  io::loop loop;
  plan.tls = ctl::client_options_for(plan.cluster).tls;
  const std::size_t to_start = plan.many_hosts ? 0 : plan.workers;
  coordinator coordinating(loop, std::move(plan));
  std::deque<ctl::child_process> workers;
  while (workers.size() < to_start) {
    workers.emplace_back(
        ctl::child_options{.argv = {ctl::server_program(), "rehearse-worker", "--cluster", cluster_file,
                                    "--coordinator", fmt::format("http://127.0.0.1:{}", coordinating.port())},
                           .cores = options.worker_cores});
  }
  util::timer watch(loop);
  watch.every(1000, [&] {
    if (std::ranges::any_of(workers,
                            [](ctl::child_process& each) { return !each.running() && each.wait() != 0; })) {
      watch.stop();
      coordinating.abort("a worker failed");
    }
  });
  const auto interrupt = [&] { coordinating.abort("it was interrupted"); };
  loop.on_signal(SIGINT, interrupt);
  loop.on_signal(SIGTERM, interrupt);
  if (const bool under_nohup = std::signal(SIGHUP, SIG_IGN) == SIG_IGN; !under_nohup) {
    loop.on_signal(SIGHUP, interrupt);
  }
  return coordinating.run();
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

std::size_t workers_needed(const scenario& settings, std::size_t cores, std::size_t files_per_process) {
  const std::size_t prompt_viewers = settings.ladder.rungs.empty() ? 2000 : 500;
  // For each viewer, with its standby and its commentary.
  const std::size_t connections = (settings.network.https ? 2 : 1) + (settings.ladder.rungs.empty() ? 0 : 1) +
                                  (settings.network.cdn.empty() ? 0 : 1);
  // The other files are for preference changes, posted receipts and failovers.
  const std::size_t max_viewers = std::min<std::size_t>(files_per_process, 20'000) * 3 / 4 / connections;
  const std::size_t viewers = std::max<std::size_t>(peak_audience(settings), 1);
  return std::max((viewers + max_viewers - 1) / max_viewers,
                  std::min((viewers + prompt_viewers - 1) / prompt_viewers, cores));
}

util::json run_rehearsal(run_options options) {
  coordinator_options plan{.scenario_text = read_scenario_text(options.scenario_file),
                           .many_hosts = !options.listen.empty(),
                           .peer = options.peer,
                           .released_player = options.released_player,
                           .start_at_ms = options.start_at_ms,
                           .print = print};
  if (!options.cluster_file.empty()) {
    plan.cluster = ctl::read_cluster_file(options.cluster_file);
    fit_to_cluster(options.changes, plan.cluster);
  }
  const scenario settings =
      resized(parse_scenario(plan.scenario_text, options.scenario_file), options.changes);
  plan.changes = options.changes;
  plan.conditions = conditions_of(settings, options, plan);
  // Viewers of a cluster that is already up are across a real network, unless the scenario gives them a
  // delay.
  plan.site_distances =
      !options.no_distance && (options.cluster_file.empty() || settings.network.viewer_rtt_ms > 0);
  plan.workers = plan.many_hosts ? options.workers : workers_here(settings, options);
  plan.listen = plan.many_hosts ? options.listen : plan.listen;
  print(fmt::format("{}: up to {} viewers for {} s, from {} workers", util::dump(settings.name),
                    peak_audience(settings), settings.duration_s, plan.workers));
  if (!settings.ladder.rungs.empty()) {
    if (options.peer) {
      throw std::runtime_error("a peer serves no ladder; leave out --peer or the ladder");
    }
    print("encoding the ladder");
    plan.ladder = std::make_shared<ladder_video>(settings);
  }
  if (!options.cluster_file.empty()) {
    return run_coordinator(std::move(plan), options, options.cluster_file);
  }
  prepare_network(settings);
  own_cluster cluster(settings, options);
  plan.cluster = cluster.nodes().file();
  plan.own_cluster = &cluster.nodes();
  plan.network = cluster.network();
  plan.cdn = cluster.cdn();
  util::json report = run_coordinator(std::move(plan), options, cluster.dir());
  cluster.stop(!report["findings"].empty());
  return report;
}

}  // namespace touchline::rehearsal
