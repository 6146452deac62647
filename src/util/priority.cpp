#include "util/priority.h"

#include <algorithm>

namespace touchline::util {
namespace {

/// What these leave over goes to the first class that has work.
constexpr std::array<std::int64_t, priority_count> min_share_percent{20, 10, 20, 10, 20, 5, 5};

/// Bounds what a freeze, or one very long task, can add to a class's account or take from it.
constexpr std::int64_t max_owed_us = 5 * priority_arbiter::slice_us;

}  // namespace

std::optional<priority> priority_arbiter::overdue(priority_set ready) const {
  for (std::size_t level = 0; level < priority_count; ++level) {
    if (ready[level] && accounts_[level].owed_us >= slice_us) {
      return static_cast<priority>(level);
    }
  }
  return std::nullopt;
}

std::optional<priority> priority_arbiter::next(priority_set ready) const {
  if (const auto owed = overdue(ready)) {
    return owed;
  }
  for (std::size_t level = 0; level < priority_count; ++level) {
    if (ready[level]) {
      return static_cast<priority>(level);
    }
  }
  return std::nullopt;
}

void priority_arbiter::charge(priority ran, std::int64_t elapsed_us, priority_set ready) {
  for (std::size_t level = 0; level < priority_count; ++level) {
    account& each = accounts_[level];
    if (!ready[level]) {
      each = {};
      continue;
    }
    each.backlogged_us += elapsed_us;
    if (each.backlogged_us >= max_starvation_us) {
      // Of the whole wait, since a share of one short turn would round to nothing.
      const auto share_of = [level](std::int64_t span_us) {
        return span_us * min_share_percent[level] / 100;
      };
      const std::int64_t earned_us = share_of(each.backlogged_us) - share_of(each.backlogged_us - elapsed_us);
      const std::int64_t used_us = level == index_of(ran) ? elapsed_us : 0;
      each.owed_us = std::clamp(each.owed_us + earned_us - used_us, -max_owed_us, max_owed_us);
    }
  }
}

}  // namespace touchline::util
