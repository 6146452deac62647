#include <fmt/core.h>

#include <fstream>
#include <iostream>

#include "main/command.h"
#include "main/tool_summaries.h"
#include "media/parts.h"
#include "rehearsal/report/report_text.h"
#include "rehearsal/run.h"

namespace touchline::cli {
namespace {

struct rehearse_options {
  rehearsal::run_options run;
  std::filesystem::path report;
  std::filesystem::path page;
  bool check = false;
};

/// Finds out before the rehearsal, not after it, and leaves an earlier report as it is.
void check_writable(const std::filesystem::path& path) {
  const bool existed = std::filesystem::exists(path);
  if (!path.empty() && !std::ofstream(path, std::ios::app)) {
    throw std::runtime_error(
        fmt::format("{} cannot be written; name a file in a folder that exists", path.string()));
  }
  if (!path.empty() && !existed) {
    std::filesystem::remove(path);
  }
}

void save(const std::filesystem::path& path, const std::string& text) {
  if (path.empty()) {
    return;
  }
  if (!(std::ofstream(path) << text << std::flush)) {
    throw std::runtime_error(fmt::format("{} could not be written", path.string()));
  }
  std::cout << "saved " << path.string() << '\n';
}

int run(rehearse_options options) {
  if (options.check) {
    const std::filesystem::path& file = options.run.scenario_file;
    const rehearsal::scenario settings =
        resized(rehearsal::parse_scenario(rehearsal::read_scenario_text(file), file), options.run.changes);
    fmt::print("{}\n", rehearsal::scenario_json(settings).dump(2));
    return 0;
  }
  if (options.page.empty() && options.report.extension() == ".json") {
    options.page = std::filesystem::path(options.report).replace_extension(".html");
  }
  check_writable(options.report);
  check_writable(options.page);
  const util::json report = rehearsal::run_rehearsal(options.run);
  std::cout << '\n' << rehearsal::report_summary(report);
  save(options.report, util::dump(report) + "\n");
  save(options.page, rehearsal::report_page(report));
  return rehearsal::exit_status(report);
}

CLI::Option* add_cores_option(CLI::App& app, const std::string& name, std::vector<int>& cores,
                              const std::string& help) {
  const auto read = [&cores](const CLI::results_t& given) {
    cores = rehearsal::parse_cores(given.front()).value_or(std::vector<int>{});
    return !cores.empty();
  };
  return app.add_option(name, read, help + ", such as 0-11,16")->type_name("LIST");
}

void declare_resizing(CLI::App& app, rehearsal::resizing& to) {
  app.add_option("--sites", to.sites, "Sites. Viewers per machine stay the same")->check(CLI::Range(1, 200));
  app.add_option("--machines", to.machines, "Machines in each site")->check(CLI::Range(1, 200));
  app.add_option("--density", to.density, "Multiplies viewers and capacity")->check(CLI::Range(1e-6, 1000.0));
  app.add_option("--duration", to.duration_s, "Squeezes or stretches the schedule to this many seconds")
      ->check(CLI::Range(1.0, 86400.0));
  app.add_option("--capacity", to.capacity, "Viewers that one machine admits")
      ->check(CLI::Range(1, 100'000'000));
  app.add_option("--cost", to.cost, "Rounds of the compositing transform")->check(CLI::Range(1, 100'000'000));
  app.add_option("--parts", to.parts, "Send each segment in this many parts")
      ->check(CLI::Range(1U, media::max_parts));
  app.add_option("--ladder", to.ladder,
                 "Play real video at these heights, each perhaps with its kbit/s: 720,360:500")
      ->delimiter(',')
      ->allow_extra_args(false);
  app.add_option("--commentaries", to.commentaries, "Audio tracks beside a ladder (2)");
  app.add_flag("--pixels", to.pixels,
               "Put the overlay in a ladder's picture, and decode a sample of the answers");
  app.add_option("--seed", to.seed, "Replaces the file's seed")->check(CLI::NonNegativeNumber);
}

action declare_rehearse(CLI::App& app) {
  auto options = std::make_shared<rehearse_options>();
  rehearsal::run_options& settings = options->run;
  app.add_option("scenario", settings.scenario_file, "The scenario file")
      ->required()
      ->check(CLI::ExistingFile);
  declare_resizing(app, settings.changes);
  app.add_option("--report", options->report, "Save the report as JSON");
  app.add_option("--html", options->page, "Save it as a page with plots (beside a .json report)");
  app.add_flag("--check", options->check, "Only read the scenario, and print it as it would be played");
  auto* cluster =
      app.add_option("--cluster", settings.cluster_file, "Play against the cluster of this cluster.json");
  app.add_option("--dir", settings.dir, "Keep the cluster's files and logs here")->excludes(cluster);
  app.add_option("--port", settings.first_port, "The nodes' first port (8100)")->excludes(cluster);
  app.add_option("--threads", settings.threads, "Threads of one edge (its share of the cores)")
      ->excludes(cluster);
  app.add_flag("--no-distance", settings.no_distance, "Put no delay between sites")->excludes(cluster);
  add_cores_option(app, "--server-cpus", settings.server_cores, "Confine the nodes to these cores")
      ->excludes(cluster);
  add_cores_option(app, "--origin-cpus", settings.origin_cores, "Confine the origins to these cores instead")
      ->excludes(cluster);
  add_cores_option(app, "--worker-cpus", settings.worker_cores, "Confine the viewers to these cores");
  auto* workers =
      app.add_option("--workers", settings.workers, "Processes that play viewers (enough for the audience)")
          ->check(CLI::Range(1, 10000));
  app.add_option("--listen", settings.listen,
                 "Start no workers: wait at HOST:PORT for those of rehearse-worker")
      ->needs(cluster, workers);
  app.add_option("--start-at", settings.start_at_ms, "Hold second 0 until this Unix time in ms");
  app.add_flag("--released-player", settings.released_player,
               "Viewers abandon a silent request, as the first release's players do, instead of hedging");
  app.add_flag("--peer", settings.peer, "The edges are another server, which has no sessions")
      ->needs(cluster);
  app.footer(
      R"(Exit status: 0 if no promise was broken, 1 if one was, 2 if the rehearsal did not run to its end.

Examples:
  touchline rehearse scenarios/final.toml --sites 6 --machines 3 --capacity 1800 --duration 180
  touchline rehearse scenarios/faults.toml --sites 5 --machines 2 --density 0.1 --ladder 360,240,180 --pixels
  touchline rehearse scenarios/steady.toml --cluster /tmp/touchline --report steady.json
  touchline rehearse scenarios/final.toml --cluster cluster.json --listen 0.0.0.0:7900 --workers 200)");
  return [options] { return run(*options); };
}

const command rehearse("rehearse", rehearse_summary, declare_rehearse);

}  // namespace
}  // namespace touchline::cli
