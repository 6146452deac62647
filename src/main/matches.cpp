// `touchline matches`, `create`, `end` and `delete`.
#include <fmt/format.h>

#include "ctl/operator_client.h"
#include "ctl/table.h"
#include "main/cluster_option.h"
#include "main/command.h"
#include "main/match_options.h"
#include "util/files.h"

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

action declare_create(CLI::App& app) {
  auto match = std::make_shared<match_options>();
  auto catalogue = std::make_shared<std::filesystem::path>();
  match->declare(app);
  app.add_option("--catalogue,catalogue", *catalogue,
                 "A JSON file with its languages, stats layers and sponsors")
      ->required()
      ->check(CLI::ExistingFile);
  app.footer(R"(Example:
  echo '{"languages": ["en"], "stats": ["score"], "sponsors": ["zest"]}' > derby.json
  touchline create derby derby.json --cluster /tmp/touchline)");
  return [match, catalogue] {
    match->change("PUT", "", util::read_file(*catalogue));
    fmt::print("{} is ready for its encoder.\n", match->name);
    return 0;
  };
}

action declare_end(CLI::App& app) {
  auto match = std::make_shared<match_options>();
  match->declare(app);
  app.footer("It cannot be undone.\n\nExample:\n  touchline end derby --cluster /tmp/touchline");
  return [match] {
    match->change("POST", "/end", "", {.as_publisher = true});
    fmt::print("{} has ended. Its totals become final in about an hour.\n", match->name);
    return 0;
  };
}

const command create_command("create", "Create a match from its catalogue", declare_create);
const command end_command("end", "End a match", declare_end);
const command list_command("matches", "List the matches, with their states", declare_list);
const command delete_command("delete", "Delete a match, with its sessions and impressions", declare_delete);

}  // namespace
}  // namespace touchline::cli
