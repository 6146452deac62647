#include "rehearsal/checker/package_checks.h"

#include <fmt/format.h>

#include <algorithm>
#include <cmath>

#include "overlay/input/sponsors.h"

namespace touchline::rehearsal {
namespace {

constexpr double goal_tolerance = 0.02;
/// Standard deviations of independent draws.
constexpr double weight_tolerance = 5;

segment_number turn_segments(const model::package& package) {
  return std::max<millis>(package.rotate_s() * millis{1000} / segment_period_ms, 1);
}

}  // namespace

std::string package_turns::take(const model::catalogue& choices, segment_number number, std::uint16_t chosen,
                                std::uint16_t shown) {
  const bool carries_on = std::exchange(package_, chosen) == chosen;
  const std::uint16_t shown_before = std::exchange(shown_, shown);
  const segment_number number_before = std::exchange(number_, number);
  const model::package* package = overlay::find_package(choices, chosen);
  if (package == nullptr) {
    return chosen == shown ? "" : "which its viewer box does not name";
  }
  const auto entry = std::ranges::find(package->entries(), shown, &model::package_entry::sponsor);
  if (entry == package->entries().end()) {
    return "which is not in the viewer's package";
  }
  if (!carries_on) {
    capped_segments_.clear();
  }
  if (entry->cap_s() != 0 && capped_segments_.insert(number).second &&
      std::ssize(capped_segments_) * segment_period_ms > entry->cap_s() * millis{1000}) {
    return "which is past its cap";
  }
  // A turn is cut short when a goal is met.
  const bool same_turn = std::ranges::any_of(package->entries(), &model::package_entry::goal)
                             ? number == number_before
                             : number / turn_segments(*package) == number_before / turn_segments(*package);
  return carries_on && same_turn && shown != shown_before ? "though it is another sponsor's turn" : "";
}

std::string judge_package_totals(const model::catalogue& choices, const model::package& package,
                                 const std::map<std::string, std::uint64_t>& totals) {
  const auto name_of = [&](const model::package_entry& entry) {
    return choices.sponsors(static_cast<int>(entry.sponsor()));
  };
  const auto counted = [&](const model::package_entry& entry) {
    return totals.contains(name_of(entry)) ? static_cast<double>(totals.at(name_of(entry))) : 0;
  };
  const auto by_weight_alone = [](const model::package_entry& entry) {
    return entry.goal() == 0 && entry.cap_s() == 0;
  };
  double weights = 0;
  double impressions = 0;
  for (const model::package_entry& entry : package.entries()) {
    weights += by_weight_alone(entry) ? entry.weight() : 0;
    impressions += by_weight_alone(entry) ? counted(entry) : 0;
  }
  for (const model::package_entry& entry : package.entries()) {
    const double due =
        entry.goal() != 0 ? static_cast<double>(entry.goal()) : impressions * entry.weight() / weights;
    const double tolerance = entry.goal() != 0
                                 ? goal_tolerance * due
                                 : weight_tolerance * std::sqrt(impressions * turn_segments(package)) / 2;
    if (entry.cap_s() == 0 && std::abs(counted(entry) - due) > tolerance) {
      return fmt::format("at the end {} has {} impressions, but its {} gives it {:.0f}", name_of(entry),
                         counted(entry), entry.goal() != 0 ? "goal" : "weight", due);
    }
  }
  return {};
}

}  // namespace touchline::rehearsal
