#include "admin/viewer_count.h"

#include <absl/container/flat_hash_set.h>

namespace touchline::admin {

std::vector<std::uint32_t> count_viewers(std::span<const status_report* const> reports) {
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

}  // namespace touchline::admin
