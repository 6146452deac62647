// `touchline statsbomb`: prints a match of StatsBomb's open data as Touchline takes it.
#include "publishing/statsbomb.h"

#include <fmt/format.h>

#include "main/command.h"
#include "main/tool_summaries.h"
#include "overlay/input/event_time.h"
#include "util/files.h"

namespace touchline::cli {
namespace {

constexpr const char* statsbomb_examples = R"(Examples:
  touchline statsbomb events/7580.json --lineups lineups/7580.json --print catalogue > cup.json
  touchline statsbomb events/7580.json > cup.jsonl
  touchline feed --cluster run --match cup --catalogue cup.json --events cup.jsonl

Without --kick-off, times count from 0, which suits `touchline feed`. With it, the lines can be posted to /events.)";

struct statsbomb_options {
  std::string events_file;
  std::string lineups_file;
  std::string home;
  std::vector<std::string> kick_offs;
  std::string print = "events";
};

int run(const statsbomb_options& options) {
  publishing::statsbomb_options conversion{.home = options.home};
  for (const std::string& text : options.kick_offs) {
    const overlay::parsed_stamp stamp = overlay::parse_stamp(util::parse_json(text).value_or(text));
    if (!stamp.error.empty()) {
      throw std::runtime_error("--kick-off is written like an event's time: " + stamp.error);
    }
    conversion.period_starts_ms.push_back(stamp.time_ms);
  }
  const publishing::statsbomb_match match = publishing::convert_statsbomb(
      util::read_file(options.events_file),
      options.lineups_file.empty() ? std::nullopt : std::optional(util::read_file(options.lineups_file)),
      conversion);
  const util::json catalogue{{"languages", {"en"}},
                             {"stats",
                              {"none", "score", "figure:shots", "figure:shots_on_target", "figure:xg",
                               "figure:corners", "figure:fouls"}},
                             {"sponsors", {"example"}},
                             {"teams", match.teams},
                             {"players", match.players}};
  if (options.print != "events") {
    fmt::print("{}\n", util::dump(options.print == "players" ? match.players : catalogue));
    return 0;
  }
  for (const util::json& event : match.events) {
    fmt::print("{}\n", util::dump(event));
  }
  return 0;
}

action declare_statsbomb(CLI::App& app) {
  auto options = std::make_shared<statsbomb_options>();
  app.add_option("events", options->events_file, "The match's file of events")
      ->required()
      ->check(CLI::ExistingFile);
  app.add_option("--lineups", options->lineups_file,
                 "Its file of line-ups, for the names that the public knows")
      ->check(CLI::ExistingFile);
  app.add_option("--home", options->home, "The home team's name, if it is not the first in the file");
  app.add_option("--kick-off", options->kick_offs,
                 "When each period began: 2027-05-22T15:00:00Z,2027-05-22T16:03:10Z")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--print", options->print, "What to print")
      ->capture_default_str()
      ->check(CLI::IsMember({"events", "players", "catalogue"}));
  app.footer(statsbomb_examples);
  return [options] { return run(*options); };
}

const command statsbomb_command("statsbomb", statsbomb_summary, declare_statsbomb);

}  // namespace
}  // namespace touchline::cli
