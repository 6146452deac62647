#include "sessions/totals/match_census.h"

#include <algorithm>
#include <ranges>

namespace touchline::sessions {

void match_census::take(const wire::report& report) {
  highest_ = std::max(highest_, report.highest_match());
  for (const auto& [shard, statement] : report.shards()) {
    heard_.insert(shard);
    highest_ = std::max(highest_, std::max(statement.omitted_below(), 1U) - 1);
    for (const auto& [match, row] : statement.matches()) {
      highest_ = std::max(highest_, match);
    }
  }
}

std::optional<match_id> match_census::highest(const cluster::cluster_map& map) {
  const auto is_known = [&](int shard) { return map.shards(shard).founding() || heard_.contains(shard); };
  complete_ = complete_ || (!map.shards().empty() &&
                            std::ranges::all_of(std::views::iota(0, map.shards_size()), is_known));
  return complete_ ? std::optional(highest_) : std::nullopt;
}

}  // namespace touchline::sessions
