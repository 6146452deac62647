#include "sessions/totals/loss_detector.h"

#include <algorithm>
#include <set>

namespace touchline::sessions {

std::vector<cluster::loss> loss_detector::check(shard_id shard, const monotonic_totals& held,
                                                const wire::statement& statement) {
  std::vector<cluster::loss> losses;
  for (const auto& [match, row] : held.rows()) {
    const std::optional<std::uint64_t> stated = stated_total(statement, match);
    if (!stated || statement.as_of_ms() <= row.as_of_ms) {
      continue;
    }
    if (*stated >= total_of(row.by_sponsor)) {
      short_since_ms_.erase({shard, match});
      continue;
    }
    const auto since = short_since_ms_.try_emplace({shard, match}, statement.as_of_ms()).first;
    if (statement.as_of_ms() - since->second >= confirm_loss_after_ms &&
        statement.as_of_ms() > row.taken_ms) {
      short_since_ms_.erase(since);
      cluster::loss& loss = losses.emplace_back();
      loss.set_shard(shard);
      loss.set_match(match);
      loss.set_impressions(total_of(row.by_sponsor) - *stated);
    }
  }
  return losses;
}

bool record_loss(loss_list& losses, const cluster::loss& loss) {
  const auto known = std::ranges::find_if(losses, [&](const cluster::loss& each) {
    return each.match() == loss.match() && each.has_shard() == loss.has_shard() &&
           each.shard() == loss.shard();
  });
  if (known != losses.end() && known->impressions() >= loss.impressions()) {
    return false;
  }
  *(known == losses.end() ? losses.Add() : &*known) = loss;
  return true;
}

std::optional<std::uint64_t> impressions_lost(const loss_list& losses, match_id match,
                                              std::optional<shard_id> shard) {
  std::optional<std::uint64_t> in_shards;
  std::optional<std::uint64_t> unattributed;  // these may be the same impressions
  for (const cluster::loss& each : losses) {
    if (each.match() == match && !each.has_shard()) {
      unattributed = each.impressions();
    } else if (each.match() == match && shard.value_or(each.shard()) == each.shard()) {
      in_shards = in_shards.value_or(0) + each.impressions();
    }
  }
  return std::max(in_shards, unattributed);
}

std::uint64_t impressions_lost(const loss_list& losses) {
  std::set<match_id> counted;
  std::uint64_t lost = 0;
  for (const cluster::loss& each : losses) {
    lost += counted.insert(each.match()).second
                ? impressions_lost(losses, each.match(), std::nullopt).value_or(0)
                : 0;
  }
  return lost;
}

}  // namespace touchline::sessions
