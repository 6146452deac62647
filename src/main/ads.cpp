// `touchline ads` and `touchline break`.
#include "main/command.h"
#include "main/match_options.h"
#include "origin/ingest/requests/ad_requests.h"
#include "util/bytes.h"
#include "util/files.h"

namespace touchline::cli {
namespace {

struct ads_options {
  match_options match;
  std::vector<std::filesystem::path> uploads;
  std::vector<std::string> withdrawn;
  std::filesystem::path plan;
  double duration_s = 0;
  bool end = false;
};

int manage(const ads_options& options) {
  for (const std::string& name : options.withdrawn) {
    options.match.change("DELETE", "/creatives/" + util::percent_encoded(name));
  }
  for (const std::filesystem::path& file : options.uploads) {
    fmt::print(stderr, "Encoding {} for the match's tracks.\n", file.string());
    options.match.change("PUT", "/creatives/" + util::percent_encoded(file.stem().string()),
                         util::read_file(file), {.timeout_ms = origin::max_encoding_ms});
  }
  if (!options.plan.empty()) {
    options.match.change("PUT", "/ads", util::read_file(options.plan));
  }
  fmt::print("{}\n", options.match.read("/ads").dump(2));
  return 0;
}

int start_or_end(const ads_options& options) {
  if (options.end) {
    options.match.change("DELETE", "/breaks");
    fmt::print("{} shows the match from its next segment.\n", options.match.name);
    return 0;
  }
  const util::json begun =
      options.match.change("POST", "/breaks", util::dump({{"duration_s", options.duration_s}}));
  fmt::print("Break {} takes segments {} to {}.\n", begun.at("break").get<int>(),
             begun.at("first_segment").get<int>(), begun.at("end_segment").get<int>() - 1);
  return 0;
}

action declare_ads(CLI::App& app) {
  auto options = std::make_shared<ads_options>();
  options->match.declare(app);
  app.add_option("--upload", options->uploads,
                 "Video files. Each becomes a creative, named without its extension")
      ->check(CLI::ExistingFile);
  app.add_option("--withdraw", options->withdrawn, "Creatives to take out of use");
  app.add_option("--plan", options->plan, "A JSON file that says who gets which ads")
      ->check(CLI::ExistingFile);
  app.footer(
      "It prints the creatives, the plan and the latest break.\n\nExample:\n  touchline ads final --cluster "
      "live --upload boots.mp4 cola.mov");
  return [options] { return manage(*options); };
}

action declare_break(CLI::App& app) {
  auto options = std::make_shared<ads_options>();
  options->match.declare(app);
  CLI::App* what = app.add_option_group("One of")->require_option(1);
  what->add_option("--seconds", options->duration_s, "Start a break of this length at the next segment");
  what->add_flag("--end", options->end, "Return to the match early");
  app.footer(
      "Examples:\n  touchline break final --cluster live --seconds 120\n  touchline break final --cluster "
      "live --end");
  return [options] { return start_or_end(*options); };
}

const command ads_command("ads", "Show or change a match's creatives and its plan of ads", declare_ads);
const command break_command("break", "Start or end an ad break", declare_break);

}  // namespace
}  // namespace touchline::cli
