// `touchline sponsors`.
#include "main/command.h"
#include "main/match_options.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::cli {
namespace {

struct sponsors_options {
  match_options match;
  std::string sponsor;
  std::map<std::string, std::optional<std::string>> details;
  std::filesystem::path logo;
  bool withdraw = false;
};

/// A request replaces all of the details, so those that were not given are repeated.
util::json details_after(const sponsors_options& options) {
  util::json details = util::json::object();
  const util::json before = options.match.read("/sponsors").at("sponsors").value(options.sponsor, details);
  for (const auto& [key, given] : options.details) {
    if (const std::string text = given.value_or(before.value(key, "")); !text.empty()) {
      details[key] = text;
    }
  }
  return details;
}

int run(const sponsors_options& options) {
  const std::string path = "/sponsors/" + util::percent_encoded(options.sponsor);
  if (options.withdraw) {
    options.match.change("DELETE", path);
  } else if (!options.sponsor.empty()) {
    options.match.change("PUT", path, util::dump(details_after(options)));
  }
  if (!options.logo.empty()) {
    options.match.change("PUT", path + "/logo", util::read_file(options.logo));
  }
  fmt::print("{}\n", options.match.read("/sponsors").dump(2));
  return 0;
}

action declare_sponsors(CLI::App& app) {
  auto options = std::make_shared<sponsors_options>();
  options->match.declare(app);
  CLI::Option* sponsor = app.add_option("sponsor", options->sponsor, "The one to add, change or withdraw");
  CLI::Option* withdraw =
      app.add_flag("--withdraw", options->withdraw, "Take it off the air. Its impressions stay")
          ->needs(sponsor);
  for (CLI::Option* option :
       {app.add_option("--text", options->details["text"], "Its words on screen"),
        app.add_option("--colour", options->details["colour"], "Its background, such as '#00aa88'"),
        app.add_option("--click", options->details["click"], "Its link"),
        app.add_option("--logo", options->logo, "An image file")->check(CLI::ExistingFile)}) {
    option->needs(sponsor)->excludes(withdraw);
  }
  app.footer(
      R"(A detail that you leave out stays as it was, and an empty one is removed. It prints the sponsors.

Examples:
  touchline sponsors final --cluster live
  touchline sponsors final zest --cluster live --text 'Drink Zest' --logo zest.png
  touchline sponsors final zest --cluster live --withdraw)");
  return [options] { return run(*options); };
}

const command sponsors("sponsors", "List, add, change or withdraw a match's sponsors", declare_sponsors);

}  // namespace
}  // namespace touchline::cli
