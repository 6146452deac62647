#include "admin/viewer_count.h"

#include <absl/container/flat_hash_set.h>

#include <algorithm>
#include <numeric>

namespace touchline::admin {
namespace {

/// For a player to give up on a machine, and for the next one to count it.
constexpr millis move_ms = 10'000;

std::ptrdiff_t machines_in(machine_reports reports) {
  return std::ssize(reports) - std::ranges::count(reports, nullptr);
}

std::vector<std::uint32_t> count_settled(machine_reports reports) {
  std::vector<std::uint32_t> counts(reports.size());
  absl::flat_hash_set<std::uint64_t> counted;
  const auto count_new = [&counted](const auto& names) {
    const std::size_t before = counted.size();
    counted.insert(names.begin(), names.end());
    return static_cast<std::uint32_t>(counted.size() - before);
  };
  for (std::size_t index = 0; index < reports.size(); ++index) {
    if (const status_report* report = reports[index]) {
      counts[index] = report->has_census()
                          ? report->census().unnamed() + count_new(report->census().present())
                          : report->viewers();
    }
  }
  // A machine where a viewer is quiet has it only if it is present at none.
  for (std::size_t index = 0; index < reports.size(); ++index) {
    if (const status_report* report = reports[index]) {
      counts[index] += count_new(report->census().quiet());
    }
  }
  return counts;
}

}  // namespace

void viewer_counter::remember(machine_reports reports, millis now_ms) {
  const std::vector<std::uint32_t> counts = count_settled(reports);
  recent_.push_back({now_ms, std::reduce(counts.begin(), counts.end()), machines_in(reports)});
  while (now_ms - recent_.front().at_ms > move_ms) {
    recent_.pop_front();
  }
}

std::vector<std::uint32_t> viewer_counter::count(machine_reports reports) const {
  std::vector<std::uint32_t> counts = count_settled(reports);
  const std::uint32_t total = std::reduce(counts.begin(), counts.end());
  const std::ptrdiff_t machines = machines_in(reports);
  const bool overflowed = std::ranges::any_of(
      reports, [](const status_report* each) { return each != nullptr && each->census().overflowed(); });
  std::uint32_t missing = 0;
  for (const reading& before : recent_) {
    if ((overflowed || before.machines > machines) && before.viewers > total) {
      missing = std::max(missing, before.viewers - total);
    }
  }
  for (std::size_t index = 0; index < reports.size(); ++index) {
    const std::uint32_t found =
        reports[index] != nullptr ? std::min(missing, reports[index]->census().arriving()) : 0;
    counts[index] += found;
    missing -= found;
  }
  return counts;
}

}  // namespace touchline::admin
