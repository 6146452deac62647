// The options by which `feed` and `ingest` find the origins.
#pragma once

#include <CLI/CLI.hpp>
#include <string>
#include <vector>

#include "publishing/origin_client.h"

namespace touchline::cli {

struct destination {
  std::string cluster;
  std::string ca_file;
  std::vector<std::string> origins;
  std::string publisher_token;
  std::string publisher_token_file;
  std::string operator_token;
  std::string match = "final";
  /// The token and the authority, as their files have them now.
  publishing::credential_source publisher;

  void declare(CLI::App& app);
  /// With all that `cluster` and `ca_file` stand for filled in. Throws if it names no origins.
  [[nodiscard]] destination resolved() const;
};

}  // namespace touchline::cli
