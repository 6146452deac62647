// The option by which an operator's command finds its cluster.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

namespace touchline::cli {

inline void add_cluster_option(CLI::App& app, std::filesystem::path& into) {
  app.add_option("--cluster", into, "The cluster's cluster.json, or the folder that holds it")
      ->envname("TOUCHLINE_CLUSTER")
      ->required();
}

}  // namespace touchline::cli
