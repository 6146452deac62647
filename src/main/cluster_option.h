// The options by which an operator's command finds its cluster and its match.
#pragma once

#include <CLI/CLI.hpp>
#include <filesystem>

namespace touchline::cli {

inline void add_cluster_option(CLI::App& app, std::filesystem::path& into) {
  app.add_option("--cluster", into, "The cluster's cluster.json, or the folder that holds it")
      ->envname("TOUCHLINE_CLUSTER")
      ->required();
}

/// A CLI11 check: the name goes into a URL's path.
inline std::string check_match_name(const std::string& name) {
  return name.find_first_of(" /?#%") == std::string::npos ? "" : "no match can have that name";
}

}  // namespace touchline::cli
