// `touchline rights`.
#include <fmt/ranges.h>

#include "ctl/operator_client.h"
#include "main/cluster_option.h"
#include "main/command.h"

namespace touchline::cli {
namespace {

struct rights_options {
  std::filesystem::path cluster;
  std::string match;
  std::vector<std::string> allowed;
  std::vector<std::string> denied;
  bool everywhere = false;
};

std::string in_words(const util::json& rule) {
  const auto countries = rule.front().get<std::vector<std::string>>();
  if (countries.empty()) {
    return rule.contains("allow") ? "nowhere" : "everywhere";
  }
  return fmt::format("{} in {}", rule.contains("allow") ? "only" : "everywhere but",
                     fmt::join(countries, ", "));
}

int run(const rights_options& options) {
  const ctl::cluster_file origins = ctl::origins_of(ctl::read_cluster_file(options.cluster));
  const std::string path = fmt::format("/v1/matches/{}/rights", options.match);
  util::json rule;
  if (options.allowed.empty() && options.denied.empty() && !options.everywhere) {
    rule = ctl::request_cluster(origins, "GET", path);
  } else {
    const bool allows = !options.allowed.empty();
    rule[allows ? "allow" : "deny"] = allows ? options.allowed : options.denied;
    rule = ctl::request_cluster(origins, "PUT",
                                fmt::format("{}?after={}", path, ctl::match_version(origins, options.match)),
                                util::dump(rule));
  }
  fmt::print("{} may be watched {}.\n", options.match, in_words(rule));
  return 0;
}

action declare(CLI::App& app) {
  auto options = std::make_shared<rights_options>();
  add_cluster_option(app, options->cluster);
  app.add_option("--match,match", options->match, "The match")->required()->check(check_match_name);
  CLI::Option* allow =
      app.add_option("--allow", options->allowed, "Only these countries may watch, as in GB,IE")
          ->delimiter(',')
          ->allow_extra_args(false);
  CLI::Option* deny = app.add_option("--deny", options->denied, "All but these countries may watch")
                          ->delimiter(',')
                          ->allow_extra_args(false)
                          ->excludes(allow);
  app.add_flag("--everywhere", options->everywhere, "Lift the rule")->excludes(allow, deny);
  app.footer(R"(Each rule replaces the last. With no option, it prints the rule in force.

Examples:
  touchline rights final --cluster /tmp/touchline --allow GB,IE
  touchline rights final --cluster /tmp/touchline --everywhere)");
  return [options] { return run(*options); };
}

const command rights("rights", "Show or set the countries in which a match may be watched", declare);

}  // namespace
}  // namespace touchline::cli
