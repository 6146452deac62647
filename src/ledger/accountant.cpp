#include "ledger/accountant.h"

#include <algorithm>

#include "base/metrics.h"

namespace touchline::ledger {
namespace {

constexpr millis overdue_after_ms = 2500;
constexpr int max_overdue_listed = 512;
constexpr std::size_t max_shards = 1 << 20;

wire::row sum_of(const std::vector<best_rows>& shards, match_id match) {
  wire::row sum;
  sum.set_as_of_ms(std::numeric_limits<millis>::max());
  auto& counts = *sum.mutable_by_sponsor();
  for (const best_rows& shard : shards) {
    const auto found = shard.rows().find(match);
    if (found == shard.rows().end()) {
      sum.set_as_of_ms(std::min(sum.as_of_ms(), shard.as_of_ms()));
      continue;
    }
    const totals& row = found->second;
    sum.set_as_of_ms(std::min(sum.as_of_ms(), row.complete_as_of_ms));
    counts.Resize(std::max(counts.size(), static_cast<int>(row.by_sponsor.size())), 0);
    std::ranges::transform(row.by_sponsor, counts, counts.begin(), std::plus{});
  }
  return sum;
}

}  // namespace

void accountant::take(const wire::report& report, millis now_ms) {
  expect(report.shard_count());  // the reporter's map may be newer than ours
  for (const auto& [shard, statement] : report.shards()) {
    expect(std::size_t{shard} + 1);
    if (shard < shards_.size()) {
      shards_[shard].take(statement, now_ms);
    }
  }
}

wire::bulletin accountant::publish(std::size_t shards_in_map, millis now_ms) {
  static auto& lag = base::gauge("touchline_impressions_lag_seconds", "The age of the oldest shard's row.");
  expect(shards_in_map);
  wire::bulletin bulletin;
  bulletin.set_sent_ms(now_ms);
  for (shard_id shard = 0; shard < shards_.size(); ++shard) {
    if (now_ms - shards_[shard].as_of_ms() > overdue_after_ms &&
        bulletin.overdue_shards_size() < max_overdue_listed) {
      bulletin.add_overdue_shards(shard);
    }
  }
  if (!shards_.empty() &&
      std::ranges::all_of(shards_, [](const auto& each) { return each.as_of_ms() > 0; })) {
    *bulletin.mutable_totals() = add_up();
    totals_.take(bulletin.totals(), now_ms);
    lag.Set(static_cast<double>(now_ms - bulletin.totals().as_of_ms()) / 1000);
  }
  return bulletin;
}

void accountant::expect(std::size_t shard_count) {
  shards_.resize(std::clamp(shard_count, shards_.size(), max_shards));
}

wire::statement accountant::add_up() const {
  wire::statement sum;
  sum.set_as_of_ms(std::ranges::min_element(shards_, {}, &best_rows::as_of_ms)->as_of_ms());
  for (const best_rows& shard : shards_) {
    for (const auto& [match, row] : shard.rows()) {
      if (!sum.matches().contains(match)) {
        (*sum.mutable_matches())[match] = sum_of(shards_, match);
      }
    }
  }
  return sum;
}

}  // namespace touchline::ledger
