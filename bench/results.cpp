#include "results.h"

#include <fmt/ranges.h>

#include <algorithm>
#include <cmath>
#include <limits>
#include <set>

#include "search.h"

namespace touchline::bench {
namespace {

constexpr std::string_view row = "{:<16} {:>8} {:>8}  {}\n";

std::size_t per_core(const workload& load, std::size_t viewers) {
  return viewers / load.server_cores.size();
}

/// Null if the row was not measured, or no trial passed.
const trial* best_in(const results& found, std::string_view name, bool https) {
  const auto search = std::ranges::find_if(found.searches, [&](const std::vector<trial>& trials) {
    return trials.front().name == name && trials.front().https == https;
  });
  return search == found.searches.end() ? nullptr : best_of(*search);
}

std::string server_row(const workload& load, const results& found, const std::string& name) {
  std::vector<std::string> figures;
  std::vector<std::string> notes;
  for (const bool https : {true, false}) {
    const trial* best = best_in(found, name, https);
    figures.push_back(best != nullptr ? std::to_string(per_core(load, best->viewers)) : "-");
    if (best != nullptr) {
      notes.push_back(fmt::format("{}, {:.0f} ms", best->tuning, *best->headline_ms));
    }
  }
  return fmt::format(row, name, figures[0], figures[1],
                     notes.empty() ? "no trial passed" : fmt::to_string(fmt::join(notes, "; ")));
}

std::string ratio_row(const results& found, const std::string& other) {
  const auto ratio = [&](bool https) {
    const trial* ours = best_in(found, "touchline", https);
    const trial* theirs = best_in(found, other, https);
    return ours != nullptr && theirs != nullptr
               ? fmt::format("{:.2f}",
                             static_cast<double>(ours->viewers) / static_cast<double>(theirs->viewers))
               : "-";
  };
  return fmt::format(row, "over " + other, ratio(true), ratio(false), "");
}

/// What each further viewer took, between the smallest audience and the largest that were served rightly.
std::string kib_a_viewer(std::vector<trial> trials) {
  std::erase_if(trials, [](const trial& run) { return !run.fault.empty(); });
  const auto [fewest, most] = std::ranges::minmax_element(trials, {}, &trial::viewers);
  return trials.empty() || most->viewers < fewest->viewers * 3 / 2
             ? "-"
             : fmt::format("{:.0f}", (most->use.rss_bytes - fewest->use.rss_bytes) / 1024 /
                                         static_cast<double>(most->viewers - fewest->viewers));
}

/// Processor time is compared on the first audience, which is the same for all, in each one's cheapest
/// tuning.
std::string hd_table(const workload& load, const results& found) {
  constexpr std::string_view hd_row = "{:<16} {:>8} {:>8} {:>14} {:>13}  {}\n";
  std::string table = load.line_mbit_s > 0
                          ? fmt::format("1080p over HTTPS, on lines of {} Mbit/s\n", load.line_mbit_s)
                          : "1080p over HTTPS\n";
  table += fmt::format(hd_row, "server", "viewers", "us a MB", "Gbit/s a core", "KiB a viewer",
                       "tuning and headline");
  for (const auto& trials : found.searches) {
    double us_a_mb = std::numeric_limits<double>::quiet_NaN();
    for (const trial& run : trials) {
      if (run.viewers == trials.front().viewers && run.fault.empty()) {
        us_a_mb = std::fmin(us_a_mb, run.use.us_a_mb());
      }
    }
    const trial* best = best_of(trials);
    table += fmt::format(
        hd_row, trials.front().name, best != nullptr ? std::to_string(per_core(load, best->viewers)) : "-",
        fmt::format("{:.0f}", us_a_mb), fmt::format("{:.1f}", 8000 / us_a_mb), kib_a_viewer(trials),
        best != nullptr ? fmt::format("{}, {:.0f} ms", best->tuning, *best->headline_ms) : "no trial passed");
  }
  return table;
}

double each(double total, std::size_t count) {
  return total / static_cast<double>(std::max<std::size_t>(count, 1));
}

util::json trial_json(const trial& run) {
  return {{"server", run.name},           {"tuning", run.tuning},           {"viewers", run.viewers},
          {"https", run.https},           {"passed", run.passed()},         {"fault", run.fault},
          {"us_a_mb", run.use.us_a_mb()}, {"rss_bytes", run.use.rss_bytes}, {"report", run.report}};
}

util::json floor_json(const workload& load, const trial& best) {
  const burst_figures& cost = best.cost;
  return {{"composite_us", each(cost.compositing_us, cost.composites)},
          {"write_us", each(cost.writing_us, cost.answers)},
          {"period_us", each(cost.period_us - cost.compositing_us, cost.answers)},
          {"trial", trial_json(best)},
          {"each_viewers_per_core", util::json::array({per_core(load, best.viewers)})}};
}

}  // namespace

std::string results_table(const workload& load, const results& found) {
  std::string table =
      fmt::format("\nViewers a core with the slowest 1% under {} ms; {} cores serve and {} watch; {}\n",
                  load.limit_ms, load.server_cores.size(), load.viewer_cores.size(),
                  load.ordinary_mtu ? "MTU 1500" : "loopback's own MTU");
  if (load.hd) {
    return table + hd_table(load, found);
  }
  table += fmt::format(row, "server", "HTTPS", "plain", "tuning and headline");
  std::set<std::string> shown;
  for (const auto& trials : found.searches) {
    if (shown.insert(trials.front().name).second) {
      table += server_row(load, found, trials.front().name);
    }
  }
  for (const std::string other : {"nginx", "floor"}) {
    if (shown.contains("touchline") && shown.contains(other)) {
      table += ratio_row(found, other);
    }
  }
  for (const bool https : {true, false}) {
    if (const trial* best = best_in(found, "floor", https)) {
      const util::json cost = floor_json(load, *best);
      table += fmt::format(
          "The floor, {}: {:.0f} us a composite; for a viewer, {:.1f} us in the burst and {:.1f} in all\n",
          https ? "HTTPS" : "plain", cost.at("composite_us").get<double>(), cost.at("write_us").get<double>(),
          cost.at("period_us").get<double>());
    }
  }
  return table;
}

util::json results_json(const workload& load, const results& found) {
  util::json all{{"viewers_per_core", util::json::object()},
                 {"viewers_per_core_https", util::json::object()},
                 {"limit_ms", load.limit_ms},
                 {"hd", load.hd},
                 {"line_mbit_s", load.line_mbit_s},
                 {"server_cores", load.server_cores},
                 {"viewer_cores", load.viewer_cores},
                 {"segment_bytes", load.match.max_segment_bytes},
                 {"cost", load.match.cost},
                 {"parts", load.match.parts},
                 {"combinations", load.match.languages * load.match.stats * load.match.sponsors},
                 {"choice_skew", load.choice_skew},
                 {"mtu", load.ordinary_mtu ? 1500 : 65536},
                 {"seed", load.match.seed}};
  for (const auto& trials : found.searches) {
    const trial* best = best_of(trials);
    all[trials.front().https ? "viewers_per_core_https" : "viewers_per_core"][trials.front().name] =
        best != nullptr ? per_core(load, best->viewers) : 0;
    for (const trial& run : trials) {
      all["trials"].push_back(trial_json(run));
    }
  }
  for (const bool https : {true, false}) {
    if (const trial* best = best_in(found, "floor", https)) {
      all[https ? "floor_https" : "floor"] = floor_json(load, *best);
    }
  }
  return all;
}

}  // namespace touchline::bench
