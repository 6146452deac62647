#include "trial.h"

#include <fmt/ranges.h>

#include <fstream>
#include <iostream>

#include "util/files.h"

namespace touchline::bench {
namespace {

constexpr std::size_t joins_a_core_second = 2000;
/// Slow enough that the handshakes of those who join do not decide the figure for those who watch.
constexpr std::size_t https_joins_a_core_second = 150;
constexpr std::size_t min_ramp_s = 4;

std::string scenario_text(const workload& load, const contender& server, std::size_t viewers,
                          std::size_t machines) {
  const std::size_t join_rate = server.https ? https_joins_a_core_second : joins_a_core_second;
  // Two thirds come at twice that rate, while the server still has time for them.
  const std::size_t ramp_s = std::max(min_ramp_s, viewers * 2 / 3 / load.server_cores.size() / join_rate);
  const bool real_video = load.hd && !server.start;
  // A stand-in is copied for each combination, which real video is not.
  const bool alike = server.one_combination || (load.hd && !real_video);
  const auto choices = [&](std::size_t count) { return alike ? 1 : count; };
  const publishing::match_settings& match = load.match;
  const std::string video =
      real_video ? fmt::format("ladder = [\"1080:{}\"]\npixels = true\ncommentaries = 0", hd_kbit_s)
                 : fmt::format("segment_bytes = {}\ncost = {}", match.max_segment_bytes, match.cost);
  return fmt::format(
      "name = \"bench\"\nseed = {}\nduration_s = {}\n"
      "[network]\nsites = 1\nmachines_per_site = {}\ncapacity = {}\nhttps = {}\n"
      "[match]\n{}\nparts = {}\nlanguages = {}\nstats = {}\nsponsors = {}\n"
      "[audience]\nviewers = [[0, 0], [{}, {}], [{}, {}]]\nchoice_skew = {:.2f}\n",
      match.seed, ramp_s + load.peak_s, machines, viewers * 21 / 20 / machines + 10, server.https, video,
      server.in_parts ? match.parts : 1, choices(match.languages), choices(match.stats),
      choices(match.sponsors), ramp_s / 2, viewers * 2 / 3, ramp_s, viewers, load.choice_skew);
}

std::string why_unusable(const workload& load, const util::json& report, std::size_t viewers) {
  for (const auto& [kind, count] : report.at("violations").items()) {
    if (count != 0) {
      return fmt::format("{} violations of {}", count.dump(), kind);
    }
  }
  if (const util::json& plain = report.at("plain_answers"); load.hd && plain != 0) {
    return fmt::format("{} answers were plain", plain.dump());
  }
  const auto served = report.at("peak_viewers").get<std::size_t>();
  return served < viewers * 99 / 100 ? fmt::format("only {} viewers got in", served) : "";
}

std::string figures_in(const util::json& report) {
  if (report.is_null()) {
    return {};
  }
  return fmt::format("{} ms, median {}, generator's lag {}", report.at("worst_window_p99_ms").dump(),
                     report.at("wait_ms").at("p50").dump(),
                     report.at("generator").at("loop_lag_ms").at("p99").dump());
}

/// Of the last `count` lines of the lean server's output. It is all zeros for any other server.
burst_figures lean_cost(const stage& on, std::size_t count) {
  std::ifstream log(on.path("touchline_bench_lean-0.log"));
  const std::vector<burst_figures> lines(std::istream_iterator<burst_figures>(log), {});
  burst_figures sum;
  for (const burst_figures& line : std::span(lines).last(std::min(count, lines.size()))) {
    sum += line;
  }
  return sum;
}

server_meter rehearse(const workload& load, const contender& server, stage& on) {
  std::vector<std::string> argv{load.programs / "touchline",
                                "rehearse",
                                on.path("scenario.toml"),
                                "--report",
                                on.path("report.json"),
                                "--workers",
                                std::to_string(load.viewer_cores.size()),
                                "--worker-cpus",
                                fmt::to_string(fmt::join(load.viewer_cores, ","))};
  if (server.start) {
    argv.insert(argv.end(), {"--peer", "--cluster", on.describe()});
  } else {
    argv.insert(argv.end(), {"--server-cpus", fmt::to_string(fmt::join(load.server_cores, ","))});
  }
  if (load.hd && !server.start) {
    argv.insert(argv.end(), {"--origin-cpus", fmt::to_string(fmt::join(load.viewer_cores, ",")), "--threads",
                             std::to_string(load.server_cores.size())});
  }
  ctl::child_process generator({.argv = argv, .log = on.path("rehearse.log")});
  server_meter meter(load.server_cores);
  do {
    meter.sample();
    pause_for(100);
  } while (generator.running());
  return meter;
}

}  // namespace

trial run_trial(const workload& load, const contender& server, std::size_t viewers) {
  stage on(load);
  if (server.start) {
    server.start(on, viewers);
  }
  const std::size_t own_edges = load.hd ? 1 : processes_for(load, viewers * 21 / 20);
  const std::size_t machines = server.start ? on.edges() : own_edges;
  util::write_file(on.path("scenario.toml"), scenario_text(load, server, viewers, machines));
  const server_meter meter = rehearse(load, server, on);

  trial result{server.name, server.tuning, viewers, server.https};
  result.limit_ms = load.limit_ms;
  const std::uint32_t segments = load.peak_s / 2 - 1;
  result.cost = lean_cost(on, machines * segments);
  if (std::filesystem::exists(on.path("report.json"))) {
    result.report = util::json::parse(util::read_file(on.path("report.json")));
    result.fault = why_unusable(load, result.report, viewers);
    const millis end_ms =
        result.report.at("start_ms").get<millis>() + (1000 * result.report.at("played_s").get<millis>());
    result.use = meter.between(end_ms - (segments * segment_period_ms), end_ms);
    if (const auto& headline = result.report.at("worst_window_p99_ms"); headline.is_number()) {
      result.headline_ms = headline.get<double>();
    }
  } else {
    const std::string log = util::read_file(on.path("rehearse.log"));
    result.fault = "no report: " + log.substr(log.size() - std::min<std::size_t>(log.size(), 300));
  }
  std::cout << fmt::format("{} ({}), {} viewers: {}{} {}\n", server.row(), server.tuning, viewers,
                           figures_in(result.report),
                           load.hd ? fmt::format(", {:.0f} us a MB, {:.0f} MiB", result.use.us_a_mb(),
                                                 result.use.rss_bytes / (1 << 20))
                                   : "",
                           result.fault)
            << std::flush;
  return result;
}

}  // namespace touchline::bench
