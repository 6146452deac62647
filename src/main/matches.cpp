// `touchline matches` and `touchline delete`.
#include <fmt/format.h>

#include "ctl/operator_client.h"
#include "ctl/table.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

struct matches_options {
  std::filesystem::path cluster;
  std::string format = "table";
  std::string match;
  bool force = false;
};

int list(const matches_options& options) {
  const util::json answer =
      ctl::request_cluster(ctl::origins_of(ctl::read_cluster_file(options.cluster)), "GET", "/v1/matches");
  ctl::table rows{{"match", "state", "segments", "totals"}};
  for (const util::json& match : answer.at("matches")) {
    rows.rows.push_back({match.at("match"), match.at("state"), match.at("segments"),
                         match.at("final").get<bool>() ? "final" : "not final"});
  }
  if (options.format == "json") {
    fmt::print("{}\n", answer.dump(2));
  } else {
    fmt::print("{}", options.format == "csv" ? rows.to_csv() : rows.to_text());
  }
  return 0;
}

int remove(const matches_options& options) {
  const ctl::cluster_file origins = ctl::origins_of(ctl::read_cluster_file(options.cluster));
  const std::uint64_t version = ctl::match_version(origins, options.match);
  ctl::request_cluster(
      origins, "DELETE",
      fmt::format("/v1/matches/{}?force={}&after={}", options.match, options.force, version));
  fmt::print("Deleted, with its sessions and impressions: {}\n", options.match);
  return 0;
}

action declare_list(CLI::App& app) {
  auto options = std::make_shared<matches_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--format", options->format, "(table)")->check(CLI::IsMember({"table", "json", "csv"}));
  app.footer("Example:\n  touchline matches --cluster /tmp/touchline");
  return [options] { return list(*options); };
}

action declare_delete(CLI::App& app) {
  auto options = std::make_shared<matches_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--match,match", options->match, "The match")->required()->check(check_match_name);
  app.add_flag("--force", options->force, "Delete a match that has ended, though its totals are not final");
  app.footer(R"(Example:
  touchline impressions final --cluster /tmp/touchline --format bill > final.csv
  touchline delete final --cluster /tmp/touchline)");
  return [options] { return remove(*options); };
}

const command list_command("matches", "List the matches, with their states", declare_list);
const command delete_command("delete", "Delete a match, with its sessions and impressions", declare_delete);

}  // namespace
}  // namespace touchline::cli
