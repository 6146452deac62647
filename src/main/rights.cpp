// `touchline rights`.
#include <fmt/ranges.h>

#include "main/command.h"
#include "main/match_options.h"

namespace touchline::cli {
namespace {

struct rights_options {
  match_options match;
  std::vector<std::string> allowed;
  std::vector<std::string> denied;
  bool allows_unknown = false;
  bool everywhere = false;
};

std::string rights_in_words(const util::json& rule) {
  const auto countries = rule.front().get<std::vector<std::string>>();
  if (countries.empty()) {
    return rule.contains("allow") ? "nowhere" : "everywhere";
  }
  if (rule.contains("allow")) {
    return fmt::format("only in {}", fmt::join(countries, ", "));
  }
  return fmt::format("everywhere but in {}{}", fmt::join(countries, ", "),
                     rule.contains("unknown") ? ", and by viewers whose country is not known" : "");
}

int run(const rights_options& options) {
  util::json rule;
  if (!options.denied.empty()) {
    rule = options.match.change(
        "PUT", "/rights",
        util::dump({{"deny", options.denied}, {"unknown", options.allows_unknown ? "allow" : "deny"}}));
  } else if (options.allowed.empty() && !options.everywhere) {
    rule = options.match.read("/rights");
  } else {
    rule[options.everywhere ? "deny" : "allow"] = options.allowed;
    rule = options.match.change("PUT", "/rights", util::dump(rule));
  }
  fmt::print("{} may be watched {}.\n", options.match.name, rights_in_words(rule));
  if (!options.denied.empty() && !options.allows_unknown) {
    fmt::print("Viewers whose country is not known are kept out.\n");
  }
  return 0;
}

action declare_rights(CLI::App& app) {
  auto options = std::make_shared<rights_options>();
  options->match.declare(app);
  CLI::Option* allow =
      app.add_option("--allow", options->allowed, "Only these countries may watch, as in GB,IE")
          ->delimiter(',')
          ->allow_extra_args(false);
  CLI::Option* deny = app.add_option("--deny", options->denied, "All but these countries may watch")
                          ->delimiter(',')
                          ->allow_extra_args(false)
                          ->excludes(allow);
  app.add_flag("--allow-unknown", options->allows_unknown, "Also let in viewers whose country is not known")
      ->needs(deny);
  app.add_flag("--everywhere", options->everywhere, "Lift the rule")->excludes(allow, deny);
  app.footer(R"(Each rule replaces the last. With no option, it prints the rule in force.

Examples:
  touchline rights final --cluster /tmp/touchline --allow GB,IE
  touchline rights final --cluster /tmp/touchline --everywhere)");
  return [options] { return run(*options); };
}

const command rights("rights", "Show or set the countries in which a match may be watched", declare_rights);

}  // namespace
}  // namespace touchline::cli
