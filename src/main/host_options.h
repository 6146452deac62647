// The options of the commands that act on the nodes of the host where they run.
#pragma once

#include <fmt/format.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <array>
#include <climits>

#include "cluster/config/removed_nodes.h"
#include "ctl/child_process.h"
#include "ctl/cluster_layout.h"
#include "ctl/enrolment_client.h"

namespace touchline::cli {

struct host_options {
  std::filesystem::path settings = "/etc/touchline/touchline.toml";
  std::string host;
  std::filesystem::path data_dir;

  void declare(CLI::App& app) {
    app.add_option("--settings", settings, "From 'touchline init' (/etc/touchline/touchline.toml)");
    app.add_option("--host", host, "This host, as the settings name it (its host name)")
        ->envname("TOUCHLINE_HOST");
    app.add_option("--data-dir", data_dir, "Replaces the settings' data_dir");
  }

  [[nodiscard]] std::string host_or_own_name() const {
    std::array<char, HOST_NAME_MAX + 1> own_name{};
    gethostname(own_name.data(), own_name.size() - 1);
    return host.empty() ? own_name.data() : host;
  }
  /// Where a host that joined by itself keeps its settings and keys.
  [[nodiscard]] std::filesystem::path enrolment_folder() const { return data_dir / "enrolment"; }

  /// Uses those, if it has any.
  void follow_enrolment() {
    if (const std::optional<ctl::enrolled_edge> edge = ctl::enrolled_in(enrolment_folder())) {
      settings = enrolment_folder() / cluster::settings_file_name;
      host = edge->host;
    }
  }

  /// Throws if there are none. Without --host, a cluster that is all on loopback is all on this host.
  [[nodiscard]] std::vector<ctl::node_record> nodes() const {
    const cluster::settings_file file = cluster::read_settings_file(settings);
    std::vector<ctl::node_record> found = ctl::describe(file, ctl::server_program(), data_dir).nodes;
    for (const std::string& removed : cluster::removed_from_host(file)) {
      std::erase_if(found, [&](const auto& node) { return node.name == removed; });
    }
    if (host.empty() && std::ranges::all_of(found, cluster::is_loopback, &ctl::node_record::host)) {
      return found;
    }
    const std::string wanted = host_or_own_name();
    const std::string example = found.front().host;
    if (std::erase_if(found, [&](const auto& node) { return node.host != wanted; }); found.empty()) {
      throw std::runtime_error(
          fmt::format("{} puts no node on '{}'; give --host as it is written there, such as {}",
                      settings.string(), wanted, example));
    }
    return found;
  }
};

}  // namespace touchline::cli
