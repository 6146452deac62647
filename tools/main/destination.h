// The options by which `feed`, `ingest` and `encoder` find the origins, and the single requests that they
// make.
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

  /// A request under the match's path. Gives the body of a 2xx, and throws for anything else.
  std::string call(const char* verb, std::string_view path, std::string body = {}) const;
  /// The path of a new encoder's folder, without a last '/'.
  [[nodiscard]] std::string new_encoder(std::string_view name) const;
};

}  // namespace touchline::cli
