#include <fmt/format.h>

#include <chrono>
#include <future>
#include <thread>

#include "ctl/operator_client.h"
#include "ctl/table.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

using util::json;

struct status_options {
  std::filesystem::path cluster;
  std::string format = "table";
  bool machines = false;
};

constexpr millis probe_timeout_ms = 1500;
/// For a node that the status already blames, and which is asked only in case it has just recovered.
constexpr millis brief_probe_timeout_ms = 400;

std::future<http::fetched> probe(const http::http_client_options& client, const std::string& url,
                                 millis timeout_ms) {
  return std::async(std::launch::async, [=] {
    return http::fetch(url, {.target = "/healthz", .timeout_ms = timeout_ms}, client);
  });
}

/// Every node that the status calls unready says that it is healthy, so their next reports are worth a wait.
bool is_outdated(const http::http_client_options& client, const json& status) {
  std::vector<std::future<http::fetched>> probes;
  for (const json& url : status.value("unready", json::array())) {
    probes.push_back(probe(client, url, brief_probe_timeout_ms));
  }
  return !probes.empty() && std::ranges::all_of(probes, [](auto& each) { return each.get().status == 200; });
}

/// A report may be three seconds old, so a node that has just become healthy is given that long to say so.
json settled_status(const ctl::cluster_file& cluster, const http::http_client_options& client) {
  json status = ctl::read_promptly(cluster, "/v1/status");
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::seconds(3);
  while (is_outdated(client, status) && std::chrono::steady_clock::now() < deadline) {
    std::this_thread::sleep_for(std::chrono::milliseconds(250));
    status = ctl::read_promptly(cluster, "/v1/status");
  }
  return status;
}

/// Adds "healthy" to each origin of the snapshot, and its latest problem. True if all are healthy.
bool probe_origins(const http::http_client_options& client, json& status) {
  std::vector<std::future<http::fetched>> probes;
  for (const json& origin : status.at("origins")) {
    probes.push_back(probe(client, origin.value("url", ""),
                           origin.at("state") == "down" ? brief_probe_timeout_ms : probe_timeout_ms));
  }
  bool all_healthy = true;
  for (auto answer = probes.begin(); json & origin : status.at("origins")) {
    const http::fetched health = (answer++)->get();
    origin["healthy"] = health.status == 200;
    if (const json body = util::parse_json(health.body).value_or(nullptr); body.contains("detail")) {
      origin["problem"] = body["detail"];
    }
    all_healthy = all_healthy && health.status == 200;
  }
  return all_healthy;
}

void print_machines(const json& site) {
  for (const char* list : {"silent", "drained"}) {
    if (!site.at(list).empty() && site.at("state") != "down") {
      fmt::print("{}: {}\n", list, fmt::join(site.at(list).get<std::vector<std::string>>(), " "));
    }
  }
  for (const json& machine : site.value("unhealthy", json::array())) {
    fmt::print("{}: NOT HEALTHY. {}\n", machine.value("name", ""), machine.value("problem", ""));
  }
  for (const json& machine : site.value("slow", json::array())) {
    fmt::print("{}: SLOW. {}\n", machine.value("name", ""), machine.value("problem", ""));
  }
  for (const json& machine : site.value("draining", json::array())) {
    if (machine.value("silent", false)) {
      fmt::print("draining: {}, which is silent, and may have deliveries to store\n",
                 machine.value("name", ""));
      continue;
    }
    fmt::print("draining: {}, with {} shards and {} viewers left{}\n", machine.value("name", ""),
               machine.value("shards", 0),
               machine.at("viewers").is_null() ? "unknown" : machine.at("viewers").dump(),
               machine.value("holds_deliveries", false) ? ", and deliveries to store" : "");
  }
}

void print_origin(const json& origin) {
  if (origin.value("healthy", false) && !origin.contains("problem")) {
    fmt::print("{}: healthy\n", origin.value("name", ""));
  } else {
    fmt::print("{}: NOT HEALTHY. {}\n", origin.value("name", ""),
               origin.value("problem", "It does not answer."));
  }
}

void print_audience(const json& match) {
  if (const int viewers = match.value("viewers", 0); viewers > 0) {
    fmt::print(", {} {}", viewers, viewers == 1 ? "viewer" : "viewers");
  }
  for (const char* trouble : {"plain", "slow"}) {
    if (const double share = match.value(fmt::format("{}_share", trouble), 0.0); share > 0) {
      fmt::print(", {:.3g}% {}", 100 * share, trouble);
    }
  }
  if (const double stalls = match.value("stalls_per_s", 0.0); stalls > 0) {
    fmt::print(", {:.1f} stalls a second", stalls);
  }
}

void print_match(const json& match) {
  const std::string state = match.at("state");
  fmt::print("match {}: {} segments, {}", match.at("name").dump(), match.value("segments", 0), state);
  if (state == "stalled") {
    fmt::print(" for {} s", match.value("newest_age_ms", millis{0}) / 1000);
  }
  print_audience(match);
  if (match.contains("lag_ms")) {
    fmt::print(", encoder lag {} ms", match.value("lag_ms", millis{0}));
  }
  if (match.contains("events_age_ms")) {
    fmt::print(", last event {} s ago", match.value("events_age_ms", millis{0}) / 1000);
  }
  if (const int discontinuities = match.value("discontinuities", 0); discontinuities > 0) {
    fmt::print(", discontinuities: {}", discontinuities);
  }
  if (match.contains("empty_tracks")) {
    fmt::print(", VIEWERS MUST RELOAD, as the encoder sends nothing like {}",
               fmt::join(match.at("empty_tracks").get<std::vector<std::string>>(), " or "));
  }
  if (match.contains("left_out")) {
    fmt::print(", LEFT OUT: {}", fmt::join(match.at("left_out").get<std::vector<std::string>>(), ", "));
  }
  fmt::print("{}\n",
             state == "lagging" ? ". If the picture's delay has changed, PUT /v1/matches/{match}/delay" : "");
  for (const json& missing : match.value("goes_without", json::array())) {
    fmt::print("  {}\n", missing.get<std::string>());
  }
}

void print_details(const json& status) {
  fmt::print("\n");
  std::ranges::for_each(status.at("sites"), print_machines);
  for (const json& problem : status.value("problems", json::array())) {
    fmt::print("PROBLEM: {}\n", problem.get<std::string>());
  }
  std::ranges::for_each(status.at("origins"), print_origin);
  for (const json& member : status.value("etcd", json::array())) {
    if (member.at("state") == "down") {
      fmt::print("{}: NOT HEALTHY. This member of etcd does not answer {}, or has no quorum.\n",
                 member.value("name", ""), status.value("seen_by", ""));
    }
  }
  std::ranges::for_each(status.at("matches"), print_match);
  for (const json& shared : status.value("shared_sessions", json::array())) {
    fmt::print(
        "SHARED: session {} of {} asks for {} copies, and is held to one.{}\n", shared.value("session", ""),
        shared.value("match", ""), shared.value("copies", 0),
        shared.at("member").is_null() ? "" : " Its member's id is " + shared.value("member", "") + ".");
  }
  for (const json& loss : status.at("lost")) {
    const json& count = loss.at("impressions");
    fmt::print("LOST: {} impressions of match {}, with shard {}\n",
               count == 0 ? "possibly some" : "at least " + count.dump(), loss.at("match").dump(),
               loss.at("shard").is_null() ? "unknown" : loss.at("shard").dump());
  }
}

int run(const status_options& options) {
  const ctl::cluster_file cluster = ctl::read_cluster_file(options.cluster);
  const http::http_client_options client = ctl::client_options_for(cluster);
  json status = settled_status(cluster, client);
  const bool origins_healthy = probe_origins(client, status);
  if (options.machines) {
    status.update(ctl::read_promptly(ctl::origins_of(cluster), "/v1/status/machines"));
  }
  const auto rows = options.machines ? ctl::machine_table : ctl::status_table;
  if (options.format == "json") {
    fmt::print("{}\n", status.dump(2));
  } else if (options.format == "csv") {
    fmt::print("{}", rows(status).to_csv());
  } else {
    fmt::print("{}", rows(status).to_text());
    print_details(status);
  }
  const json& state = status.at("network").at("state");
  const bool none_listed = status.at("lost").empty() && status.value("problems", json::array()).empty();
  return origins_healthy && none_listed && state != "down" && state != "degraded" ? 0 : 1;
}

action declare_status(CLI::App& app) {
  auto options = std::make_shared<status_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--format", options->format, "(table)")->check(CLI::IsMember({"table", "json", "csv"}));
  app.add_flag("--machines", options->machines, "A row for each edge, with those in trouble first");
  app.footer(
      R"(The exit status is 1 if a node or an etcd member is down, unhealthy or cut off, if a match's video has
stalled or lags, if impressions have been lost, or if a problem is listed, such as stale totals or shards
that are short of replicas. It is 2 if no node answers.

Examples:
  touchline status --cluster /tmp/touchline
  touchline status --cluster /tmp/touchline --format json | jq .network.viewers)");
  return [options] { return run(*options); };
}

const command status("status", "Show each site's state, load and delay, and what it is short of",
                     declare_status);

}  // namespace
}  // namespace touchline::cli
