// `touchline looks`.
#include "main/command.h"
#include "main/match_options.h"
#include "util/files.h"

namespace touchline::cli {
namespace {

struct upload {
  const char* option;
  const char* help;
  const char* resource;
  std::filesystem::path file;
};

struct looks_options {
  match_options match;
  std::array<upload, 4> uploads{
      {{"--players", "A JSON file that replaces all the players' names", "/players", {}},
       {"--theme", "A JSON file that replaces the teams' names, colours, font and phrases", "/theme", {}},
       {"--home-crest", "An image", "/teams/home/crest", {}},
       {"--away-crest", "An image", "/teams/away/crest", {}}}};
};

int run(const looks_options& options) {
  if (std::ranges::all_of(options.uploads, &std::filesystem::path::empty, &upload::file)) {
    util::json in_force;
    for (const std::string name : {"players", "theme", "teams"}) {
      in_force[name] = options.match.read('/' + name);
    }
    fmt::print("{}\n", in_force.dump(2));
  }
  for (const upload& each : options.uploads) {
    if (!each.file.empty()) {
      options.match.change("PUT", each.resource, util::read_file(each.file));
      fmt::print("{} is on air from the next segment.\n", each.file.string());
    }
  }
  return 0;
}

action declare_looks(CLI::App& app) {
  auto options = std::make_shared<looks_options>();
  options->match.declare(app);
  for (upload& each : options->uploads) {
    app.add_option(each.option, each.file, each.help)->check(CLI::ExistingFile);
  }
  app.footer(
      R"(With no file, it prints what is in force. 'touchline preview' takes the same files, and changes nothing.

Example:
  echo '{"h9": "Ana Silva", "a7": {"name": "Son Heung-min", "short": "Son"}}' > players.json
  touchline looks derby --cluster live --players players.json --home-crest harbour.png)");
  return [options] { return run(*options); };
}

const command looks("looks", "Show or change a match's line-ups, theme and crests", declare_looks);

}  // namespace
}  // namespace touchline::cli
