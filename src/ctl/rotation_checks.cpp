#include "ctl/rotation_checks.h"

#include <fmt/format.h>

#include <charconv>
#include <future>
#include <optional>
#include <span>
#include <thread>

#include "cluster/config/removed_nodes.h"
#include "cluster/config/secrets.h"
#include "ctl/cluster_layout.h"
#include "ctl/operator_client.h"
#include "util/log.h"

namespace touchline::ctl {
namespace {

using node_test = std::function<bool(const node_record&)>;

constexpr millis request_timeout_ms = 3000;
constexpr std::size_t parallel_requests = 32;
/// Nodes look at their keys once a second, so one that has only just got them is asked again.
constexpr int attempts = 4;
constexpr std::size_t max_names_shown = 10;
constexpr std::string_view generation_metric = "touchline_keys_generation";

std::vector<std::string> nodes_in_map(const cluster_file& cluster, bool removed) {
  const util::json map = request_cluster(origins_of(cluster), "GET", "/v1/cluster");
  std::vector<std::string> names;
  for (const util::json& node : map.at("nodes")) {
    if ((node.at("state") == "removed") == removed) {
      names.push_back(node.at("name"));
    }
  }
  return names;
}

std::vector<std::string> serving_nodes(const cluster_file& cluster) {
  return nodes_in_map(cluster, false);
}

std::vector<std::string> failing(const cluster_file& cluster, std::span<const std::string> names,
                                 const node_test& passes) {
  std::vector<std::string> failed;
  for (std::size_t first = 0; first < names.size(); first += parallel_requests) {
    const auto batch = names.subspan(first, std::min(parallel_requests, names.size() - first));
    std::vector<std::future<bool>> results;
    for (const std::string& name : batch) {
      results.push_back(std::async(std::launch::async, passes, std::cref(cluster.node(name))));
    }
    for (std::size_t index = 0; index < batch.size(); ++index) {
      if (!results[index].get()) {
        failed.push_back(batch[index]);
      }
    }
  }
  return failed;
}

std::vector<std::string> still_failing(const cluster_file& cluster, std::vector<std::string> names,
                                       const node_test& passes) {
  for (int attempt = 0; attempt < attempts && !names.empty(); ++attempt) {
    std::this_thread::sleep_for(std::chrono::seconds(attempt == 0 ? 0 : 1));
    names = failing(cluster, names, passes);
  }
  return names;
}

void require_all(const cluster_file& cluster, std::vector<std::string> names, const node_test& passes,
                 std::string_view mend) {
  names = still_failing(cluster, std::move(names), passes);
  if (!names.empty()) {
    const std::size_t count = names.size();
    names.resize(std::min(count, max_names_shown));
    throw std::runtime_error(fmt::format(
        "the last step has not reached {} of the nodes ({}); {}, or give --force if they are down", count,
        fmt::join(names, ", "), mend));
  }
}

http::fetched metrics_at(const cluster_file& cluster, const std::string& url,
                         const http::http_client_options& client) {
  const std::string headers = fmt::format("Authorization: Bearer {}\r\n", cluster.operator_token);
  return http::fetch(url, {.target = "/metrics", .headers = headers, .timeout_ms = request_timeout_ms},
                     client);
}

std::optional<double> value_of(std::string_view metric, const std::string& metrics) {
  const std::string start = fmt::format("\n{} ", metric);
  const std::size_t found = metrics.find(start);
  double value = 0;
  if (found == std::string::npos ||
      std::from_chars(metrics.data() + found + start.size(), metrics.data() + metrics.size(), value).ec !=
          std::errc()) {
    return std::nullopt;
  }
  return value;
}

node_test reports(const cluster_file& cluster, std::string_view metric, std::uint32_t value) {
  return [&cluster, metric, value, client = client_options_for(cluster)](const node_record& node) {
    return value_of(metric, metrics_at(cluster, node.url, client).body) == value;
  };
}

bool answers(const node_record& node, std::string_view target, const http::http_client_options& client) {
  return http::fetch(node.url, {.target = target, .timeout_ms = request_timeout_ms}, client).status != 0;
}

}  // namespace

void require_generation(const cluster_file& cluster, std::uint32_t generation) {
  require_all(
      cluster, serving_nodes(cluster), reports(cluster, generation_metric, generation),
      "copy their keys to their hosts, and keep 'touchline enrol' running for those that joined by token");
}

void require_newest_keys(const cluster_file& cluster, std::uint32_t generation) {
  try {
    if (request_cluster(origins_of(cluster), "GET", "/v1/status").at("network").value("keys_generation", 0U) >
        generation) {
      throw std::runtime_error(
          "the cluster has newer keys than this folder; use the copy of it that made the last rotation");
    }
  } catch (const no_answer&) {
    log::warn("no origin answers, so this folder's keys are taken to be the newest");
  }
}

bool has_generation(const cluster_file& cluster, std::uint32_t generation) {
  return still_failing(cluster, serving_nodes(cluster), reports(cluster, generation_metric, generation))
      .empty();
}

bool has_older_keys(const cluster_file& cluster, const std::string& url, std::uint32_t generation) {
  const http::fetched metrics =
      metrics_at({.operator_token = present_token(cluster)}, url, client_options_for(cluster));
  return metrics.status == 401 || metrics.body.find(cluster::retired_keys_problem) != std::string::npos ||
         value_of(generation_metric, metrics.body).value_or(generation) < generation;
}

void require_origins_restarted(const cluster_file& cluster, std::uint32_t generation) {
  require_all(cluster, cluster.names(process_role::origin),
              reports(cluster, "touchline_keys_generation_at_start", generation), "restart them");
}

void require_members_restarted(const cluster_file& cluster, std::uint32_t keys,
                               const http::http_client_options& client) {
  const std::vector<std::string> members = cluster.names(process_role::etcd);
  const node_test vouches = reports(cluster, "touchline_etcd_member_keys", keys);
  const auto has_them = [&](const node_record& member) {
    const std::size_t machine = std::ranges::find(members, member.name) - members.begin();
    return vouches(cluster.node(cluster.origin_machine(machine).front())) ||
           answers(member, "/health", client);
  };
  require_all(cluster, members, has_them, "copy their keys and restart them");
}

void require_tls(const cluster_file& cluster, std::vector<std::string> names,
                 const http::http_client_options& client) {
  const std::vector<std::string> serving = serving_nodes(cluster);
  std::erase_if(names, [&](const std::string& name) { return std::ranges::count(serving, name) == 0; });
  require_all(
      cluster, std::move(names), [&](const node_record& node) { return answers(node, "/healthz", client); },
      "copy their keys to their hosts");
}

void note_removed_nodes(const cluster_file& cluster) {
  try {
    if (std::filesystem::exists(cluster.settings_file)) {
      const cluster::settings_file settings = cluster::read_settings_file(cluster.settings_file);
      cluster::add_removed_nodes(settings, nodes_in_map(cluster, true));
      forget_removed_edges(settings);
    }
  } catch (const std::runtime_error& error) {
    log::warn("cannot note which machines are removed, so copy no keys to those", {{"cause", error.what()}});
  }
}

std::vector<std::string> lacking_archive(const cluster_file& cluster,
                                         const std::vector<std::string>& origins) {
  return failing(cluster, origins, [&, client = client_options_for(cluster)](const node_record& node) {
    const http::fetched metrics = metrics_at(cluster, node.url, client);
    return metrics.status == 200 &&
           value_of("touchline_origin_missing_files", metrics.body).value_or(0) == 0 &&
           value_of("touchline_archive_missing_pages", metrics.body).value_or(0) == 0;
  });
}

std::vector<std::string> open_matches(const cluster_file& cluster) {
  const util::json listing = request_cluster(origins_of(cluster), "GET", "/v1/matches");
  std::vector<std::string> names;
  for (const util::json& match : listing.at("matches")) {
    if (!match.value("final", false)) {
      names.push_back(match.at("match"));
    }
  }
  return names;
}

}  // namespace touchline::ctl
