#include "floor.h"

#include <chrono>
#include <cmath>
#include <fstream>
#include <future>
#include <numeric>

#include "overlay/compositor.h"
#include "overlay/match/match_tracker.h"
#include "util/cores.h"
#include "util/crypto_context.h"

namespace touchline::bench {
namespace {

using std::chrono::steady_clock;

double composite_us_on(int core, const overlay::compositor& composer) {
  util::keep_to_cores({&core, 1});
  util::use_own_crypto_context();
  const auto began = steady_clock::now();
  double made = 0;
  while (steady_clock::now() - began < std::chrono::seconds(1)) {
    made += composer.composite({}).empty() ? 0 : 1;
  }
  return std::chrono::duration<double, std::micro>(steady_clock::now() - began).count() / made;
}

double measure_composite_us(const workload& load) {
  model::match_info match;
  *match.mutable_choices() = publishing::generate_catalogue(load.match);
  model::seal sealed;
  sealed.set_figures(overlay::match_tracker().figures(0));
  const overlay::compositor composer(match, sealed, share(publishing::synthetic_base(load.match, 0)));
  std::vector<std::future<double>> cores;
  cores.reserve(load.server_cores.size());
  for (const int core : load.server_cores) {
    cores.push_back(std::async(std::launch::async, composite_us_on, core, std::cref(composer)));
  }
  double total_us = 0;
  for (auto& core : cores) {
    total_us += core.get();
  }
  return total_us / static_cast<double>(cores.size());
}

/// Each bare server has kept a burst_log.
double logged_write_us(const std::filesystem::path& folder) {
  double all_writes = 0;
  double all_us = 0;
  for (const auto& file : std::filesystem::directory_iterator(folder)) {
    std::ifstream log(file.path());
    const bool bare = file.path().filename().string().starts_with("touchline_bench_bare");
    for (double writes = 0, cpu_us = 0, period_us = 0; bare && log >> writes >> cpu_us >> period_us;) {
      all_writes += writes;
      all_us += cpu_us;
    }
  }
  if (all_writes == 0) {
    throw std::runtime_error("the bare server wrote nothing; see the logs in " + folder.string());
  }
  return all_us / all_writes;
}

std::vector<double> combination_shares(const workload& load) {
  std::vector<double> shares{1};
  for (const std::size_t options : {load.match.languages, load.match.stats, load.match.sponsors}) {
    std::vector<double> finer;
    for (std::size_t rank = 1; rank <= options; ++rank) {
      for (const double share : shares) {
        finer.push_back(share * std::pow(rank, -load.choice_skew));
      }
    }
    shares = std::move(finer);
  }
  const double total = std::reduce(shares.begin(), shares.end());
  for (double& share : shares) {
    share /= total;
  }
  return shares;
}

double viewers_that_fit(const workload& load, double composite_us, double write_us) {
  const std::vector<double> shares = combination_shares(load);
  const double budget_us = limit_ms * 1000 * static_cast<double>(load.server_cores.size());
  double fits = 0;
  for (double too_many = budget_us / write_us; too_many - fits > 1;) {
    const double viewers = (fits + too_many) / 2;
    double distinct = 0;
    for (const double share : shares) {
      distinct += 1 - std::pow(1 - share, viewers);
    }
    (distinct * composite_us + viewers * write_us <= budget_us ? fits : too_many) = viewers;
  }
  return fits;
}

}  // namespace

floor_figures measure_floor(const workload& load, std::size_t viewers) {
  floor_figures figures{
      .composite_us = measure_composite_us(load),
      .bare = run_trial(load, file_server("bare", {load.programs / "touchline_bench_bare"}), viewers)};
  figures.write_us = logged_write_us(load.scratch / "trial");
  figures.viewers = viewers_that_fit(load, figures.composite_us, figures.write_us);
  return figures;
}

}  // namespace touchline::bench
