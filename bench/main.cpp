// `make bench`: viewers per core for Touchline Edge, the lean server, h2o, nginx and Varnish, on the same
// cores and viewers.
#include <absl/strings/str_split.h>
#include <fmt/ranges.h>

#include <CLI/CLI.hpp>
#include <algorithm>
#include <fstream>
#include <iostream>
#include <map>

#include "io/loop.h"
#include "local/private_network.h"
#include "results.h"
#include "search.h"
#include "util/bytes.h"
#include "util/cores.h"
#include "util/files.h"

namespace touchline::bench {
namespace {

constexpr std::size_t max_server_cores = 12;

struct row {
  std::string_view name;
  /// Only where a search starts. It should be near the answer, since that is where tunings are compared.
  double guess_a_core;
};

constexpr std::array<row, 9> small_rows{{{"touchline_https", 5000},
                                         {"floor_https", 5500},
                                         {"nginx_https", 1400},
                                         {"touchline_parts_https", 5000},
                                         {"touchline", 5500},
                                         {"floor", 6500},
                                         {"nginx", 1550},
                                         {"varnish", 900},
                                         {"nginx_static", 6000}}};

/// These all start from one audience, on which their processor time is compared.
constexpr double first_hd_viewers = 300;
constexpr std::array<row, 6> hd_rows{{{"touchline_https", first_hd_viewers},
                                      {"floor_https", first_hd_viewers},
                                      {"h2o_https", first_hd_viewers},
                                      {"nginx_static_https", first_hd_viewers},
                                      {"touchline_parts_https", first_hd_viewers},
                                      {"floor_parts_https", first_hd_viewers}}};

std::span<const row> rows_for(const workload& load) {
  return load.hd ? std::span<const row>(hd_rows) : small_rows;
}

struct options {
  workload load{.match = {.parts = 5}};
  std::size_t cores = 0;
  std::vector<std::string> only;
  std::string tuning;
  search_plan plan;
  std::string server;
  std::size_t processes = 0;
  std::string out;
};

void declare(CLI::App& app, options& chosen) {
  app.option_defaults()->always_capture_default();
  app.add_option("--out", chosen.out, "Write the figures and every trial's report here, as JSON");
  app.add_option("--cores", chosen.cores, "Cores that serve; 0 takes three in eight, up to 12");
  app.add_option("--only", chosen.only, "The rows to measure, such as touchline_https")->delimiter(',');
  app.add_flag("--hd", chosen.load.hd,
               "1080p with overlays in the picture, from one edge, in place of 4 KB stand-ins");
  app.add_option("--line-mbit", chosen.load.line_mbit_s, "The speed of each viewer's line; 0 is loopback's");
  app.add_option("--limit-ms", chosen.load.limit_ms, "The longest wait of the slowest 1% that passes");
  app.add_option("--tuning", chosen.tuning, "Only the tunings whose names contain this");
  app.add_option("--viewers", chosen.plan.first_viewers,
                 "The first audience to try; 0 takes a guess for each server");
  app.add_option("--trials", chosen.plan.max_trials, "Most further audiences to try with a tuning");
  app.add_option("--seconds", chosen.load.peak_s, "Length of a trial once everyone has joined");
  app.add_option("--segment-bytes", chosen.load.match.max_segment_bytes, "Size of a base segment");
  app.add_option("--cost", chosen.load.match.cost, "Rounds of the compositing transform");
  app.add_option("--parts", chosen.load.match.parts, "The parts of a segment, in the rows that have parts");
  app.add_option("--languages", chosen.load.match.languages, "In the catalogue");
  app.add_option("--stats", chosen.load.match.stats, "Stats layers in the catalogue");
  app.add_option("--sponsors", chosen.load.match.sponsors, "In the catalogue");
  app.add_option("--choice-skew", chosen.load.choice_skew, "Zipf exponent of the choices; 0 is flat");
  app.add_option("--seed", chosen.load.match.seed, "Of the match and the viewers");
  app.add_option("--server", chosen.server,
                 "Measure this command instead, run with HOST:PORT and a folder of segments");
  app.add_option("--processes", chosen.processes, "Copies of that command; 0 takes one a core");
  app.add_option("--ca-file", chosen.load.ca_file,
                 "That command speaks HTTPS, with a certificate from this authority");
  app.add_option("--scratch", chosen.load.scratch, "Keep the last trial's logs in this folder");
}

void share_out_cores(options& chosen) {
  const std::vector<int> allowed = util::allowed_cores();
  const std::size_t count = allowed.size();
  const std::size_t serving =
      chosen.cores > 0 ? chosen.cores : std::clamp<std::size_t>(count * 3 / 8, 1, max_server_cores);
  if (serving >= count) {
    throw std::runtime_error(
        "the viewers need a core of their own: give fewer --cores, or use a larger machine");
  }
  workload& load = chosen.load;
  for (const int core : allowed) {
    (load.server_cores.size() < serving ? load.server_cores : load.viewer_cores).push_back(core);
  }
}

results measure(const options& chosen) {
  results found;
  double speed = 1;  // of this machine, as the first row found it against its guess
  const auto measure_row = [&](const row& which, const std::vector<contender>& tunings) {
    const double guess = which.guess_a_core * static_cast<double>(chosen.load.server_cores.size());
    search_plan plan = chosen.plan;
    plan.first_viewers =
        plan.first_viewers > 0 ? plan.first_viewers : static_cast<std::size_t>(guess * speed);
    const trial* best = best_of(found.searches.emplace_back(search(chosen.load, tunings, plan)));
    if (found.searches.size() == 1 && best != nullptr && !chosen.load.hd) {
      speed = static_cast<double>(best->viewers) / guess;
    }
  };
  if (!chosen.server.empty()) {
    measure_row(small_rows.back(),
                {file_server("server", absl::StrSplit(chosen.server, ' '), chosen.processes)});
    return found;
  }
  for (const row& which : rows_for(chosen.load)) {
    std::vector<contender> tunings = all_contenders();
    std::erase_if(tunings, [&](const contender& each) {
      return each.row() != which.name || each.tuning.find(chosen.tuning) == std::string::npos;
    });
    if (!tunings.empty() && (chosen.only.empty() || std::ranges::count(chosen.only, which.name) > 0)) {
      measure_row(which, tunings);
    }
  }
  return found;
}

void require_known_rows(const options& chosen) {
  const std::span<const row> rows = rows_for(chosen.load);
  std::vector<std::string_view> names;
  std::ranges::transform(rows, std::back_inserter(names), &row::name);
  for (const std::string& name : chosen.only) {
    if (std::ranges::count(names, name) == 0) {
      throw std::runtime_error(fmt::format("--only takes {}", fmt::join(names, ", ")));
    }
  }
}

/// See viewer_lines.cpp. Linux sends a near viewer 64 KB at a time, and a distant one a millisecond's worth.
void give_viewers_lines(const workload& load) {
  if (!load.ordinary_mtu) {
    throw std::runtime_error("--line-mbit needs a network namespace");
  }
  std::ofstream("/proc/sys/net/ipv4/tcp_tso_rtt_log") << 0;
  // NOLINTBEGIN(concurrency-mt-unsafe): no thread has started yet
  setenv("LD_PRELOAD", (load.programs / "touchline_bench_lines.so").c_str(), 1);
  setenv("TOUCHLINE_BENCH_LINE",
         fmt::format("{:.0f} {}", load.line_mbit_s * 1e6 / 8, load.viewer_cores.front()).c_str(), 1);
  // NOLINTEND(concurrency-mt-unsafe)
}

/// A command that is given with --server may need the network that it was started in.
bool enter_network_with_ordinary_mtu(const options& chosen) {
  if (!chosen.server.empty()) {
    return false;
  }
  std::string refusal = local::enter_private_network();
  if (refusal.empty()) {
    refusal = local::run_iproute("ip", "link set lo mtu 1500\n");
  }
  if (!refusal.empty()) {
    std::cout << "Loopback keeps its own MTU, since " << refusal << '\n';
  }
  return refusal.empty();
}

int run(options& chosen) {
  require_known_rows(chosen);
  chosen.load.ordinary_mtu = enter_network_with_ordinary_mtu(chosen);
  pause_for(0);
  const io::loop raises_the_file_limit;
  share_out_cores(chosen);
  workload& load = chosen.load;
  if (load.hd) {
    load.match.max_segment_bytes = hd_kbit_s * segment_period_ms / 8;
    load.match.cost = 1;
  }
  load.match.min_segment_bytes = load.match.max_segment_bytes;
  load.programs = ctl::server_program().parent_path();
  if (load.line_mbit_s > 0) {
    give_viewers_lines(load);
  }
  const bool keep_scratch = !load.scratch.empty();
  load.scratch = keep_scratch ? std::filesystem::absolute(load.scratch)
                              : std::filesystem::temp_directory_path() /
                                    ("touchline-bench-" + util::to_hex(util::random_bytes(4)));

  const results found = measure(chosen);
  std::cout << results_table(load, found);
  if (!chosen.out.empty()) {
    util::write_file(chosen.out, results_json(load, found).dump(1) + "\n");
  }
  if (!keep_scratch) {
    std::filesystem::remove_all(load.scratch);
  }
  return 0;
}

}  // namespace
}  // namespace touchline::bench

int main(int argc, char** argv) try {
  touchline::bench::options chosen;
  CLI::App app("Finds the most viewers a core that each server carries with the slowest 1% under 300 ms.");
  touchline::bench::declare(app, chosen);
  CLI11_PARSE(app, argc, argv);
  return touchline::bench::run(chosen);
} catch (const std::exception& error) {
  std::cerr << "touchline_bench: " << error.what() << '\n';
  return 2;
}
