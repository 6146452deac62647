#include "results.h"

#include <fmt/format.h>

#include <algorithm>

#include "search.h"

namespace touchline::bench {
namespace {

constexpr std::string_view row = "{:<17} {:>12} {:>8} {:>8}  {}\n";

std::size_t per_core(const workload& load, std::size_t viewers) {
  return viewers / load.server_cores.size();
}

std::string headline_text(const trial& run) {
  return run.headline_ms ? fmt::format("{:.0f} ms", *run.headline_ms) : "-";
}

std::string row_name(const trial& run) {
  return run.https ? run.name + " (HTTPS)" : run.name;
}

/// Of an even number, the higher, which flatters the product less.
std::optional<floor_figures> median_of(std::vector<floor_figures> floors) {
  std::ranges::sort(floors, {}, &floor_figures::viewers);
  return floors.empty() ? std::nullopt : std::optional(floors[floors.size() / 2]);
}

util::json trial_json(const trial& run) {
  return {{"server", run.name},     {"tuning", run.tuning}, {"viewers", run.viewers}, {"https", run.https},
          {"passed", run.passed()}, {"fault", run.fault},   {"report", run.report}};
}

}  // namespace

std::string results_table(const workload& load, const results& found) {
  std::string table =
      fmt::format("\nMost viewers with the slowest 1% under {} ms; {} cores serve and {} watch\n", limit_ms,
                  load.server_cores.size(), load.viewer_cores.size());
  if (load.match.parts > 1) {
    table += fmt::format("Each segment came in {} parts\n", load.match.parts);
  }
  table += fmt::format(row, "server", "viewers/core", "viewers", "headline", "");
  for (const auto& trials : found.searches) {
    const trial* best = best_of(trials);
    table += best != nullptr ? fmt::format(row, row_name(*best), per_core(load, best->viewers), best->viewers,
                                           headline_text(*best), best->tuning)
                             : fmt::format(row, row_name(trials.front()), 0, 0, "-", "no trial passed");
  }
  if (const auto floor = median_of(found.floors)) {
    const auto viewers = static_cast<std::size_t>(floor->viewers);
    table += fmt::format(row, "floor", per_core(load, viewers), viewers, "",
                         fmt::format("computed, median of {}: {:.0f} us a composite, {:.2f} us a write",
                                     found.floors.size(), floor->composite_us, floor->write_us));
    table += fmt::format("The load generator, against a server that only writes: {} with {} viewers\n",
                         headline_text(floor->bare), floor->bare.viewers);
  }
  return table;
}

util::json results_json(const workload& load, const results& found) {
  util::json all{{"viewers_per_core", util::json::object()},
                 {"viewers_per_core_https", util::json::object()},
                 {"limit_ms", limit_ms},
                 {"server_cores", load.server_cores},
                 {"viewer_cores", load.viewer_cores},
                 {"segment_bytes", load.match.max_segment_bytes},
                 {"cost", load.match.cost},
                 {"parts", load.match.parts},
                 {"combinations", load.match.languages * load.match.stats * load.match.sponsors},
                 {"choice_skew", load.choice_skew},
                 {"seed", load.match.seed}};
  for (const auto& trials : found.searches) {
    const trial* best = best_of(trials);
    all[trials.front().https ? "viewers_per_core_https" : "viewers_per_core"][trials.front().name] =
        best != nullptr ? per_core(load, best->viewers) : 0;
    for (const trial& run : trials) {
      all["trials"].push_back(trial_json(run));
    }
  }
  if (const auto floor = median_of(found.floors)) {
    all["viewers_per_core"]["floor"] = per_core(load, static_cast<std::size_t>(floor->viewers));
    all["floor"] = {{"composite_us", floor->composite_us},
                    {"write_us", floor->write_us},
                    {"trial", trial_json(floor->bare)}};
    for (const floor_figures& each : found.floors) {
      all["floor"]["each_viewers_per_core"].push_back(per_core(load, static_cast<std::size_t>(each.viewers)));
    }
  }
  return all;
}

}  // namespace touchline::bench
