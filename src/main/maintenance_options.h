// The options that every command which changes a running cluster takes.
#pragma once

#include <filesystem>

#include "ctl/maintenance.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {

struct maintenance_options {
  std::filesystem::path cluster;
  millis timeout_s = ctl::maintenance_limits().timeout_ms / 1000;

  void declare(CLI::App& app) {
    add_cluster_option(app, cluster);
    app.add_option("--timeout", timeout_s, "Seconds to wait for any one step (300)")
        ->check(CLI::Range(1, 86400));
  }
  [[nodiscard]] std::filesystem::path cluster_json() const {
    return std::filesystem::is_directory(cluster) ? cluster / "cluster.json" : cluster;
  }
  [[nodiscard]] ctl::maintenance connect() const {
    return {ctl::read_cluster_file(cluster), {.timeout_ms = timeout_s * 1000}};
  }
};

}  // namespace touchline::cli
