#include "search.h"

#include <algorithm>
#include <cmath>
#include <limits>
#include <span>

namespace touchline::bench {
namespace {

constexpr double never = std::numeric_limits<double>::infinity();
/// Part of the wait is fixed, so the audience that fits changes by this power of the room that is left.
constexpr double growth_power = 1.5;
constexpr double max_growth = 3;
/// A tuning that is this many times as slow as the quickest is not tried again.
constexpr double hopeless_ratio = 1.5;

double wait_of(const trial& run) {
  return run.fault.empty() ? run.headline_ms.value_or(never) : never;
}

struct bracket {
  double passed = 0;
  double failed = never;

  void narrow(const trial& run) { (run.passed() ? passed : failed) = static_cast<double>(run.viewers); }

  /// The guess must shrink the bracket by a fair part.
  [[nodiscard]] double next_after(const trial& run, double precision) const {
    const double factor =
        std::clamp(std::pow(run.limit_ms / wait_of(run), growth_power), 1 / 2.0, max_growth);
    const double guess = static_cast<double>(run.viewers) * factor;
    if (passed == 0 || std::isinf(failed)) {
      return std::clamp(guess, passed * (1 + precision), failed / (1 + precision));
    }
    const double margin = (failed - passed) / 3;
    return std::clamp(guess, passed + margin, failed - margin);
  }
};

/// Tries each tuning on one audience, and returns the place of the quickest.
std::size_t compare(const workload& load, const std::vector<contender>& tunings, std::size_t viewers,
                    std::vector<trial>& trials) {
  for (const contender& tuning : tunings) {
    trials.push_back(run_trial(load, tuning, viewers));
  }
  const auto tried = std::span(trials).last(tunings.size());
  return std::ranges::min_element(tried, {}, wait_of) - tried.begin();
}

bracket close_in(const workload& load, const contender& tuning, trial last, const search_plan& plan,
                 std::vector<trial>& trials) {
  bracket known;
  known.narrow(last);
  for (auto left = plan.max_trials; left > 0 && known.failed > known.passed * (1.001 + plan.precision);
       --left) {
    last = run_trial(load, tuning, static_cast<std::size_t>(known.next_after(last, plan.precision)));
    known.narrow(trials.emplace_back(last));
  }
  return known;
}

}  // namespace

std::vector<trial> search(const workload& load, std::vector<contender> tunings, const search_plan& plan) {
  std::vector<trial> trials;
  // The tuning that is quickest on the first audience need not be the one that carries most, so the others
  // are tried again on the audience that it failed.
  for (std::size_t viewers = plan.first_viewers; !tunings.empty();) {
    const bool first_round = trials.empty();
    const std::size_t place = compare(load, tunings, viewers, trials);
    const trial quickest = trials.at(trials.size() - tunings.size() + place);
    if (!first_round && !quickest.passed()) {
      break;
    }
    std::vector<contender> rivals;
    for (std::size_t other = 0; other < tunings.size(); ++other) {
      const double wait_ms = wait_of(trials.at(trials.size() - tunings.size() + other));
      if (other != place && wait_ms <= hopeless_ratio * wait_of(quickest)) {
        rivals.push_back(tunings[other]);
      }
    }
    const bracket known = close_in(load, tunings.at(place), quickest, plan, trials);
    if (plan.max_trials == 0 || std::isinf(known.failed)) {
      break;
    }
    tunings = std::move(rivals);
    viewers = static_cast<std::size_t>(known.failed);
  }
  return trials;
}

const trial* best_of(const std::vector<trial>& trials) {
  const trial* best = nullptr;
  for (const trial& run : trials) {
    if (run.passed() && (best == nullptr || run.viewers > best->viewers)) {
      best = &run;
    }
  }
  return best;
}

}  // namespace touchline::bench
