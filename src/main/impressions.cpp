#include <fmt/chrono.h>

#include "ctl/operator_client.h"
#include "ctl/table.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

struct impressions_options {
  std::filesystem::path cluster;
  std::string match = "final";
  std::string by = "sponsor";
  std::string format = "table";
};

int run(const impressions_options& options) {
  const bool by_stretch = options.by == "stretch";
  const util::json totals = ctl::ask_cluster(
      ctl::read_cluster_file(options.cluster), "GET",
      fmt::format("/v1/matches/{}/impressions{}", options.match, by_stretch ? "?by=stretch" : ""));
  if (options.format == "json") {
    fmt::print("{}\n", totals.dump(2));
    return 0;
  }
  const ctl::table rows = by_stretch ? ctl::stretch_table(totals) : ctl::sponsor_table(totals);
  if (options.format == "csv") {
    fmt::print("{}", rows.to_csv());
    return 0;
  }
  const std::time_t as_of = totals.at("complete_as_of").get<millis>() / 1000;
  fmt::print("{}\n{} in all, {}\n", rows.to_text(), totals.at("total").dump(),
             totals.value("final", false) ? "and final"
                                          : fmt::format("complete as of {:%F %T} UTC", fmt::gmtime(as_of)));
  return 0;
}

action declare(CLI::App& app) {
  auto options = std::make_shared<impressions_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--match,match", options->match, "The match (final)")->check([](const std::string& name) {
    return name.find_first_of(" /?#%") == std::string::npos ? "" : "no match can have that name";
  });
  app.add_option("--by", options->by, "A row a sponsor, or a sponsor and stretch of the match (sponsor)")
      ->check(CLI::IsMember({"sponsor", "stretch"}));
  app.add_option("--format", options->format, "(table)")->check(CLI::IsMember({"table", "json", "csv"}));
  app.footer(R"(Examples:
  touchline impressions final --cluster /tmp/touchline
  touchline impressions final --cluster /tmp/touchline --by stretch --format csv > final.csv)");
  return [options] { return run(*options); };
}

const command impressions("impressions", "Show a match's impressions for the whole network", declare);

}  // namespace
}  // namespace touchline::cli
