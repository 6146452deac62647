// The options and requests of the commands that act on one match.
#pragma once

#include <fmt/format.h>

#include "ctl/operator_client.h"
#include "main/cluster_option.h"

namespace touchline::cli {

struct match_options {
  std::filesystem::path cluster;
  std::string name;

  void declare(CLI::App& app) {
    add_cluster_option(app, cluster);
    app.add_option("--match,match", name, "The match")->required()->check(check_match_name);
  }

  [[nodiscard]] ctl::cluster_file origins() const { return ctl::origins_of(ctl::read_cluster_file(cluster)); }

  /// `resource` follows the match's own path.
  [[nodiscard]] util::json read(std::string_view resource) const {
    return ctl::request_cluster(origins(), "GET", fmt::format("/v1/matches/{}{}", name, resource));
  }

  /// It says that it follows the match as it is now, so a copy that is delayed undoes nothing later.
  // NOLINTNEXTLINE(modernize-use-nodiscard): a refusal throws, so the answer is often not needed
  util::json change(std::string_view verb, std::string_view resource, std::string_view body = {},
                    const ctl::call_options& how = {}) const {
    const ctl::cluster_file asked = origins();
    const std::uint64_t version = ctl::match_version(asked, name);
    return ctl::request_cluster(asked, verb,
                                fmt::format("/v1/matches/{}{}{}", name, resource,
                                            version == 0 ? "" : fmt::format("?after={}", version)),
                                body, how);
  }
};

}  // namespace touchline::cli
