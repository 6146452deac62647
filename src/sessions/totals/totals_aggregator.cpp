#include "sessions/totals/totals_aggregator.h"

#include <algorithm>
#include <utility>

namespace touchline::sessions {
namespace {

/// Rows that are old but keep coming are left to their reporter for longer: more would slow the network
/// further.
constexpr millis overdue_after_silence_ms = 2000;
constexpr millis overdue_at_age_ms = 12'000;
constexpr int max_overdue_listed = 512;
constexpr std::size_t max_shards = 1 << 20;
/// A row is in every broadcast for this long after it has changed.
constexpr millis listed_for_ms = 5000;
constexpr millis far_future_ms = std::numeric_limits<millis>::max();

wire::row sum_of(const std::vector<monotonic_totals>& shards, match_id match) {
  wire::row sum;
  sum.set_as_of_ms(far_future_ms);
  auto& counts = *sum.mutable_by_sponsor();
  for (const monotonic_totals& shard : shards) {
    sum.set_as_of_ms(std::min(sum.as_of_ms(), shard.as_of_ms(match)));
    if (const auto* row = shard.counts_of(match)) {
      counts.Resize(std::max(counts.size(), static_cast<int>(row->size())), 0);
      std::ranges::transform(*row, counts, counts.begin(), std::plus{});
    }
  }
  return sum;
}

}  // namespace

void totals_aggregator::take(const wire::report& report, millis now_ms) {
  expect(report.shard_count());  // the reporter's map may be newer than ours
  for (const auto& [shard, statement] : report.shards()) {
    expect(std::size_t{shard} + 1);
    if (shard >= shards_.size()) {
      continue;
    }
    for (const cluster::loss& loss : losses_.check(shard, shards_[shard], statement)) {
      withdraw(loss.match(), now_ms);
      shards_[shard].forget(loss.match());  // or the shard's other matches would never seem fresh again
      on_loss_(loss);
    }
    shards_[shard].take(statement, now_ms, [&](match_id match) { mark_changed(match, now_ms); });
  }
}

void totals_aggregator::set_final(match_id match, const sessions::totals& stored, millis now_ms) {
  wire::row row;
  row.set_state(wire::finalized);
  row.mutable_by_sponsor()->Assign(stored.by_sponsor.begin(), stored.by_sponsor.end());
  row.mutable_bill()->set_number(stored.bill.number);
  row.mutable_bill()->set_shards(stored.bill.shards);
  row.mutable_bill()->mutable_delivered()->Assign(stored.delivered.by_sponsor.begin(),
                                                  stored.delivered.by_sponsor.end());
  row.mutable_bill()->set_delivered_incomplete(stored.delivered.incomplete);
  row.mutable_bill()->mutable_redirected()->Assign(stored.delivered.redirected.begin(),
                                                   stored.delivered.redirected.end());
  row.mutable_bill()->set_missing_viewer_s(stored.delivered.missing_viewer_s);
  fix(match, std::move(row), now_ms);
}

void totals_aggregator::expect_at_least(match_id match, std::uint64_t total, millis seen_ms) {
  if (totals_.dropped(match)) {
    return;
  }
  match_state& state = matches_[match];
  state.floor = total;
  state.floor_seen_ms = seen_ms;
  state.digest.reset();
}

void totals_aggregator::withdraw(match_id match, millis now_ms) {
  wire::row row;
  row.set_state(wire::withdrawn);
  fix(match, std::move(row), now_ms);
}

void totals_aggregator::drop(match_set erased) {
  erased_ = std::move(erased);
  totals_.drop(erased_);
  for (monotonic_totals& shard : shards_) {
    shard.drop(erased_);
  }
  std::erase_if(matches_, [this](const auto& each) { return totals_.dropped(each.first); });
}

void totals_aggregator::fix(match_id match, wire::row row, millis now_ms) {
  if (!totals_.dropped(match) && row.state() > matches_[match].fixed.state()) {
    mark_changed(match, now_ms).fixed = std::move(row);
  }
}

totals_aggregator::match_state& totals_aggregator::mark_changed(match_id match, millis now_ms) {
  match_state& state = matches_[match];
  state.changed_ms = now_ms;
  state.digest.reset();
  return state;
}

wire::broadcast totals_aggregator::publish(std::size_t shards_in_map, millis now_ms) {
  expect(shards_in_map);
  wire::broadcast broadcast;
  for (shard_id shard = 0; shard < shards_.size(); ++shard) {
    const bool overdue = now_ms - shards_[shard].advanced_ms() > overdue_after_silence_ms ||
                         now_ms - shards_[shard].newest_ms() > overdue_at_age_ms;
    if (overdue && broadcast.overdue_shards_size() < max_overdue_listed) {
      broadcast.add_overdue_shards(shard);
    }
  }
  if (shards_in_map > 0) {  // without a map, the shards heard of may not be all
    *broadcast.mutable_totals() = add_up(now_ms);
    totals_.take(broadcast.totals(), now_ms);
  }
  return broadcast;
}

void totals_aggregator::expect(std::size_t shard_count) {
  while (shards_.size() < std::min(shard_count, max_shards)) {
    shards_.emplace_back().drop(erased_);
  }
}

wire::statement totals_aggregator::add_up(millis now_ms) {
  wire::statement sum;
  sum.set_as_of_ms(far_future_ms);
  sum.set_omitted_as_of_ms(far_future_ms);
  sum.set_shard_count(static_cast<std::uint32_t>(shards_.size()));
  for (const monotonic_totals& shard : shards_) {
    sum.set_as_of_ms(std::min(sum.as_of_ms(), shard.newest_ms()));
    sum.set_omitted_as_of_ms(std::min(sum.omitted_as_of_ms(), shard.oldest_ms()));
    sum.set_omitted_below(std::max(sum.omitted_below(), shard.omitted_below()));
  }
  std::size_t index = 0;
  for (auto& [match, state] : matches_) {
    const bool recent = now_ms - state.changed_ms < listed_for_ms;
    if (has_turn(index++, matches_.size(), statements_made_, broadcast_period_ms) || recent ||
        !state.digest) {
      const wire::row& row = (*sum.mutable_matches())[match] = row_of(match, state);
      const bool undated = row.state() == wire::counting && row.as_of_ms() == 0;
      state.digest = undated ? std::nullopt : std::optional(row_digest(match, row));
    } else {
      omit_row(sum, match, *state.digest);
    }
  }
  ++statements_made_;
  return sum;
}

wire::row totals_aggregator::row_of(match_id match, match_state& state) {
  if (state.fixed.state() == wire::finalized) {
    return state.fixed;
  }
  wire::row sum = sum_of(shards_, match);
  const std::uint64_t total = total_of(sum.by_sponsor());
  if (total >= state.floor) {
    return state.fixed.state() == wire::withdrawn ? state.fixed : sum;
  }
  if (sum.as_of_ms() >= state.floor_seen_ms + confirm_loss_after_ms) {
    cluster::loss loss;
    loss.set_match(match);
    loss.set_impressions(std::exchange(state.floor, 0) - total);
    state.fixed.set_state(wire::withdrawn);
    on_loss_(loss);
  }
  return state.fixed;  // if it is still `counting`, it has no date and is not shown
}

}  // namespace touchline::sessions
