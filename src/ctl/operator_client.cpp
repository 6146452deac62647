#include "ctl/operator_client.h"

#include <fmt/format.h>

#include <algorithm>
#include <chrono>
#include <mutex>
#include <set>

#include "io/tls.h"

namespace touchline::ctl {
namespace {

constexpr millis answer_timeout_ms = 6000;
constexpr std::size_t max_edges_tried = 3;

/// The URLs that last kept this process waiting in vain. A command makes many requests, and should wait once.
class silent_nodes {
 public:
  void note(const std::string& url, bool silent) {
    const std::scoped_lock held(lock_);
    urls_.erase(url);
    if (silent) {
      urls_.insert(url);
    }
  }
  bool has(const std::string& url) {
    const std::scoped_lock held(lock_);
    return urls_.contains(url);
  }

 private:
  std::mutex lock_;
  std::set<std::string> urls_;
};

silent_nodes& silent() {
  static silent_nodes known;
  return known;
}

std::vector<std::string> nodes_to_try(const cluster_file& cluster, std::string_view verb) {
  std::vector<std::string> names = cluster.names(process_role::origin);
  std::ranges::stable_partition(
      names, [&](const std::string& name) { return !silent().has(cluster.node(name).url); });
  std::set<std::string> sites;
  for (const node_record& node : cluster.nodes) {
    if (verb == "GET" && node.role == process_role::edge && sites.size() < max_edges_tried &&
        sites.insert(node.site).second) {
      names.push_back(node.name);
    }
  }
  return names;
}

}  // namespace

http::http_client_options client_options_for(const cluster_file& cluster) {
  if (cluster.ca_file.empty()) {
    return {};
  }
  const auto tls = http::make_tls_client(cluster.ca_file);
  tls->trust_system_authorities();
  return {tls};
}

cluster_file origins_of(cluster_file file) {
  std::erase_if(file.nodes, [](const node_record& node) { return node.role != process_role::origin; });
  return file;
}

util::json request_cluster(const cluster_file& cluster, std::string_view verb, const std::string& target,
                           std::string_view body) {
  const std::string authorization = fmt::format("Authorization: Bearer {}\r\n", cluster.operator_token);
  const http::http_client_options options = client_options_for(cluster);
  std::string failures;
  for (const std::string& name : nodes_to_try(cluster, verb)) {
    const auto began = std::chrono::steady_clock::now();
    const http::fetched answer =
        http::fetch(cluster.node(name).url, {verb, target, authorization, body, answer_timeout_ms}, options);
    silent().note(cluster.node(name).url,
                  answer.status == 0 && std::chrono::steady_clock::now() - began > std::chrono::seconds(1));
    util::json parsed = util::parse_json(answer.body).value_or(nullptr);
    if (answer.status == 204 || (answer.status / 100 == 2 && parsed.is_object())) {
      return parsed;
    }
    const std::string cause = parsed.is_object() ? parsed.value("detail", "") : answer.body.substr(0, 200);
    if (answer.status / 100 == 4) {
      throw refusal(name, answer.status, fmt::format("{} answered {}: {}", name, answer.status, cause));
    }
    failures += fmt::format("\n  {}: {}", name, cause);
  }
  throw std::runtime_error("no node could answer. Is the cluster running?" + failures);
}

}  // namespace touchline::ctl
