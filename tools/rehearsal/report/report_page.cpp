// The report as one page: the verdict, the main figures, plots over time, and then everything in words.
#include <fmt/format.h>

#include <map>

#include "charts/plot.h"
#include "embedded/report_style.h"
#include "rehearsal/checker/latency_checker.h"
#include "rehearsal/report/report_text.h"

namespace touchline::rehearsal {
namespace {

using charts::escape_html;
using charts::plot;
using charts::plot_band;
using charts::plot_line;
using util::json;

plot_line each_second(std::string name, const json& values, double scale = 1) {
  plot_line line{.name = std::move(name)};
  for (const json& value : values) {
    line.at_s.push_back(static_cast<double>(line.at_s.size()));
    line.values.push_back(value.is_number() ? std::optional(value.get<double>() * scale) : std::nullopt);
  }
  return line;
}

plot_line each_segment(std::string name, const json& segments, std::string_view key) {
  plot_line line = each_second(std::move(name), segments[key]);
  segments["at_s"].get_to(line.at_s);
  return line;
}

/// A running total that is read now and then, as a rate.
plot_line rate(std::string name, const json& totals) {
  plot_line line{.name = std::move(name)};
  for (std::size_t from = 0, to = 2; to < totals.size(); to += 2) {
    if (totals[from].is_number() && totals[to].is_number() && totals[to] != totals[from]) {
      line.at_s.push_back(static_cast<double>(to));
      line.values.emplace_back((totals[to].get<double>() - totals[from].get<double>()) /
                               static_cast<double>(to - from));
    }
    from = totals[to] != totals[from] ? to : from;
  }
  return line;
}

/// Answers come in a burst every other second, so two seconds are taken together.
plot_line per_second(std::string name, const json& counts) {
  plot_line line{.name = std::move(name)};
  for (std::size_t second = 0; second + 1 < counts.size(); second += 2) {
    line.at_s.push_back(static_cast<double>(second + 1));
    line.values.emplace_back((counts[second].get<double>() + counts[second + 1].get<double>()) / 2);
  }
  return line;
}

std::vector<plot> plots(const json& report) {
  const json& seconds = report["by_second"];
  const json& segments = report["by_segment"];
  const json& capacity = report["capacity"];
  plot sites{.title = "Viewers by site", .limit = capacity["site"].get<double>(), .limit_name = "capacity"};
  for (const auto& [name, viewers] : seconds["viewers_by_site"].items()) {
    sites.lines.push_back(each_second(name, viewers));
  }
  std::vector<plot> all = {
      {"Longest wait for video, of any viewer, ms",
       {each_segment("longest", segments, "video_max_ms")},
       promised_video_ms,
       "the promise"},
      {"Wait at the live edge, displaced viewers apart, ms (a gap: plain, missing or none due)",
       {each_segment("p99", segments, "wait_p99_ms"), each_segment("median", segments, "wait_p50_ms")},
       300,
       "on time"},
      std::move(sites),
      {"Segments and joins a second",
       {per_second("segments", seconds["answers"]), per_second("plain", seconds["plain"]),
        per_second("late", seconds["late"]), per_second("late at the viewer", seconds["late_at_viewer"]),
        per_second("joins", seconds["joins"]), per_second("joins refused", seconds["joins_refused"])}},
      {"Viewers at the fullest machine",
       {each_second("viewers", seconds["fullest_machine"])},
       capacity["machine"].get<double>(),
       "capacity"},
      {"Moves and failed requests a second",
       {each_second("moves", seconds["moves"]),
        each_second("failed or redirected", seconds["failed_requests"]),
        each_second("hedges", seconds["hedges"])}},
      {"Messages from edges to other nodes, and viewers' dials, a second",
       {per_second("messages", seconds["node_messages"]), per_second("dials", seconds["connections"])}},
      {"Age of the impression totals, s", {each_second("age", seconds["totals_lag_ms"], 1e-3)}, 5, "goal"},
      {"Time to publish a segment, ms", {each_segment("until confirmed", segments, "publish_ms")}},
      {"Cores in use",
       {rate("servers", seconds["server_cpu_s"]), rate("load generator", seconds["generator_cpu_s"])}},
  };
  if (const json& queue = seconds["shared_queue"]; !queue.empty()) {
    all.push_back({"The shared link, Mbit/s",
                   {per_second("rate", queue["link_mbit"]), per_second("carried", queue["carried_mbit"]),
                    per_second("goodput", queue["goodput_mbit"])}});
  }
  return all;
}

/// Nodes that stopped and came back at the same times, by the first of them.
std::vector<plot_band> stops(const json& report) {
  constexpr std::size_t max_stops = 10;
  constexpr std::size_t max_names = 5;
  std::map<std::pair<double, double>, std::vector<std::string>> nodes;
  for (const json& each : report["unplanned_stops"]) {
    const json& until_s = each["until_s"].is_null() ? report["played_s"] : each["until_s"];
    const auto at_s = each["at_s"].get<double>();
    nodes[{at_s, std::max(at_s, until_s.get<double>())}].push_back(each["node"].get<std::string>());
  }
  std::vector<plot_band> all;
  for (auto group = nodes.begin(); group != nodes.end() && all.size() < max_stops; ++group) {
    auto& [span, names] = *group;
    std::ranges::sort(names);
    const std::string more =
        names.size() > max_names ? fmt::format(" and {} more", names.size() - max_names) : "";
    names.resize(std::min(names.size(), max_names));
    all.push_back({fmt::format("{}{} stopped", fmt::join(names, ", "), more), span.first, span.second});
  }
  return all;
}

std::string stops_in_words(const json& report) {
  std::string items;
  for (const plot_band& each : stops(report)) {
    items += fmt::format("<li>{:g} s to {:g} s: {} answering, which the scenario did not plan.</li>",
                         each.from_s, each.to_s, escape_html(each.label));
  }
  return items.empty() ? "" : fmt::format(R"(<ul id="stops" class="bad">{}</ul>)", items);
}

std::vector<plot_band> bands(const json& report) {
  std::vector<plot_band> all = stops(report);
  for (const json& each : report["happenings"]) {
    const auto at_s = each["at_s"].get<double>();
    all.push_back({each["do"].get<std::string>(), at_s,
                   each["until_s"].is_number() ? each["until_s"].get<double>() : at_s});
  }
  return all;
}

std::string tiles(const json& report) {
  std::string html;
  const auto tile = [&](std::string_view name, const std::string& value, bool good) {
    html += fmt::format(R"(<div><small>{}</small><strong class="{}">{}</strong></div>)", name,
                        good ? "" : "bad", value);
  };
  const auto wait = [&](std::string_view name, std::string_view key, double goal_ms) {
    const json& value = report[key];
    if (report["due"] > 0) {
      tile(name, value.is_null() ? "never" : util::dump(value) + " ms",
           value.is_number() && value <= goal_ms);
    }
  };
  const auto share = [&](std::string_view name, std::string_view key, double goal) {
    const json& value = report[key];
    tile(name, value.is_null() ? "none" : fmt::format("{:.3f}%", 100 * value.get<double>()),
         value.is_number() && value >= goal);
  };
  const json& counts = report["impressions"];
  wait("Headline wait", "worst_window_p99_ms", 300);
  share("Good share", "good_share", 0.9999);
  share("Good share, worst 10 s", "worst_window_good_share", 0.99);
  wait("Displaced, at worst", "displaced_max_ms", 1000);
  tile("Peak viewers", util::dump(report["peak_viewers"]), true);
  if (report["due"] > 0) {
    tile("On time", fmt::format("{:.2f}%", 100 * report["on_time_share"].get<double>()),
         report["on_time_share"] >= 0.99);
  }
  tile("Late segments", util::dump(report["late"]), report["late"] == 0);
  tile("Plain", fmt::format("{:.2f}%", 100 * report["plain_share"].get<double>()),
       report["plain_share"] == 0);
  tile("Joins refused", util::dump(report["joins_refused"]), report["joins_refused_with_room"] == 0);
  tile("Bystanders hurt", util::dump(report["bystanders_hurt"]), report["bystanders_hurt"] == 0);
  tile("Impressions counted", util::dump(counts["counted"]), counts["counted"] == counts["acknowledged"]);
  return html;
}

std::string list(std::string_view title, const json& entries, std::string (*in_words)(const json&)) {
  std::string items;
  for (const json& entry : entries) {
    items += "<li>" + escape_html(in_words(entry)) + "</li>";
  }
  return items.empty() ? "" : fmt::format("<section><h2>{}</h2><ul>{}</ul></section>", title, items);
}

std::string happening_in_words(const json& each) {
  return fmt::format(
      "{:.0f} s{}: {} {}", each["at_s"].get<double>(),
      each["until_s"].is_null() ? "" : fmt::format(" to {:.0f} s", each["until_s"].get<double>()),
      each["do"].get<std::string>(), each["target"].get<std::string>());
}

std::string finding_in_words(const json& each) {
  return fmt::format("{}: {}", each["kind"].get<std::string>(), each["detail"].get<std::string>());
}

/// The promise that each kind of violation breaks.
constexpr std::array<std::pair<std::string_view, std::string_view>, 7> promises = {{
    {"events", "Promise 1: a segment shows only events stamped at or before its own time, in feed order"},
    {"preferences", "Promise 2: a confirmed preference change is in every segment after 4 s"},
    {"impressions", "Promise 3: an acknowledged impression is never lost or counted twice"},
    {"delay", "Promise 4: video is never more than 2 s late"},
    {"sequence", "Promise 5: no viewer sees a skipped or repeated segment number"},
    {"bytes", "A segment is the published video, with the viewer's own boxes before it"},
    {"error", "No node dies and no request is refused, unless a happening or overload explains it"},
}};

std::string broken_promises(const json& violations) {
  std::string items;
  for (const auto& [kind, promise] : promises) {
    if (const auto times = violations[kind].get<std::uint64_t>(); times > 0) {
      items += fmt::format("<li>{}. Violations of the kind <code>{}</code>: {}.</li>", promise, kind, times);
    }
  }
  return items.empty() ? "" : fmt::format(R"(<ul id="broken" class="bad">{}</ul>)", items);
}

}  // namespace

std::string report_page(const json& report) {
  const std::array<std::string, 3> verdicts = {"every promise kept", "not every promise was kept",
                                               report["failure"].get<std::string>()};
  const json& settings = report["scenario"];
  const auto duration_s = settings["duration_s"].get<double>();
  const auto played_s = report["played_s"].get<double>();
  const int status = exit_status(report);
  std::string figures;
  for (const plot& chart : plots(report)) {
    figures += draw(chart, bands(report), std::max(played_s, 1.0)) + "\n";
  }
  return fmt::format(
      R"(<!doctype html>
<html lang="en"><meta charset="utf-8"><meta name="viewport" content="width=device-width">
<title>Rehearsal: {name}</title><style>{style}</style>
<header><h1>Rehearsal of {name}: <span class="{mood}">{verdict}</span></h1>
<p>{sites} sites of {machines} machines, {length}, seed {seed}</p>{broken}</header>
<div id="tiles">{tiles}</div>
<div id="plots">{figures}</div>
{happenings}{findings}
<section><h2>All figures</h2><pre>{summary}</pre></section></html>
)",
      fmt::arg("name", escape_html(settings["name"].get<std::string>())),
      fmt::arg("style", embedded::report_style()[0].bytes), fmt::arg("mood", status == 0 ? "good" : "bad"),
      fmt::arg("verdict", escape_html(verdicts.at(static_cast<std::size_t>(status)))),
      fmt::arg("sites", util::dump(settings["network"]["sites"])),
      fmt::arg("machines", util::dump(settings["network"]["machines_per_site"])),
      fmt::arg("length", played_s < duration_s ? fmt::format("{:g} s of {:g} s", played_s, duration_s)
                                               : fmt::format("{:g} s", duration_s)),
      fmt::arg("seed", util::dump(settings["seed"])),
      fmt::arg("broken", broken_promises(report["violations"]) + stops_in_words(report)),
      fmt::arg("tiles", tiles(report)), fmt::arg("figures", figures),
      fmt::arg("happenings", list("Happenings", report["happenings"], happening_in_words)),
      fmt::arg("findings", list("The first findings of each kind", report["findings"], finding_in_words)),
      fmt::arg("summary", escape_html(report_summary(report))));
}

}  // namespace touchline::rehearsal
