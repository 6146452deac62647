#include <fmt/format.h>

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
};

/// Adds "healthy" to each origin of the picture. True if all are.
bool probe_origins(const ctl::cluster_file& cluster, json& status) {
  bool all_healthy = true;
  for (json& origin : status.at("origins")) {
    const http::fetched health =
        http::fetch(origin.value("url", ""), {.target = "/healthz", .timeout_ms = 1500},
                    ctl::client_options_for(cluster));
    origin["healthy"] = health.status == 200;
    all_healthy = all_healthy && health.status == 200;
  }
  return all_healthy;
}

void print_details(const json& status) {
  fmt::print("\n");
  for (const json& site : status.at("sites")) {
    if (!site.at("silent").empty() && site.at("state") != "down") {
      fmt::print("silent: {}\n", fmt::join(site.at("silent").get<std::vector<std::string>>(), " "));
    }
  }
  for (const json& origin : status.at("origins")) {
    fmt::print("{}: {}\n", origin.value("name", ""),
               origin.value("healthy", false) ? "healthy" : "NOT HEALTHY");
  }
  for (const json& match : status.at("matches")) {
    fmt::print("match {}: {} segments, {}\n", match.at("name").dump(), match.value("segments", 0),
               match.value("ended", false) ? "ended" : "live");
  }
}

int run(const status_options& options) {
  const ctl::cluster_file cluster = ctl::read_cluster_file(options.cluster);
  json status = ctl::ask_cluster(cluster, "GET", "/v1/status");
  const bool origins_healthy = probe_origins(cluster, status);
  if (options.format == "json") {
    fmt::print("{}\n", status.dump(2));
  } else if (options.format == "csv") {
    fmt::print("{}", ctl::status_table(status).to_csv());
  } else {
    fmt::print("{}", ctl::status_table(status).to_text());
    print_details(status);
  }
  const json& state = status.at("network").at("state");
  return origins_healthy && state != "down" && state != "degraded" ? 0 : 1;
}

action declare(CLI::App& app) {
  auto options = std::make_shared<status_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--format", options->format, "(table)")->check(CLI::IsMember({"table", "json", "csv"}));
  app.footer(R"(The exit status is 1 if a node is down or lacks the feed, and 2 if none answers.

Examples:
  touchline status --cluster /tmp/touchline
  touchline status --cluster /tmp/touchline --format json | jq .network.viewers)");
  return [options] { return run(*options); };
}

const command status("status", "Show each site's health, load and wait", declare);

}  // namespace
}  // namespace touchline::cli
