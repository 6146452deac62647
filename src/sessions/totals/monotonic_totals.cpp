#include "sessions/totals/monotonic_totals.h"

#include <algorithm>
#include <span>
#include <utility>

#include "model/impression.h"
#include "util/bytes.h"

namespace touchline::sessions {
namespace {

constexpr millis max_age_ms = 29'000;
constexpr std::size_t min_rows_per_statement = 8;
/// A node that has restarted needs every row, and two cycles must fit within `max_age_ms`.
constexpr millis max_cycle_ms = 8000;

/// The limit also undoes a time from a clock that has since been set back.
void advance(millis& held_ms, millis given_ms, millis limit_ms) {
  held_ms = std::min(limit_ms, std::max(held_ms, given_ms));
}

/// The sponsors' impressions, and the ads' events.
std::pair<std::uint64_t, std::uint64_t> sums_of(const auto& by_sponsor) {
  const std::span counts(by_sponsor.data(), by_sponsor.size());
  const std::size_t sponsors = std::min<std::size_t>(counts.size(), first_ad_counter);
  return {total_of(counts.first(sponsors)), total_of(counts.subspan(sponsors))};
}

/// Neither sum may hide a fall of the other. But a segment whose receipt is replaced can move between them,
/// which a row can show only if it is complete up to when the one that is held was taken.
bool counts_as_much(const wire::row& row, millis as_of_ms, const monotonic_totals::held_row& held) {
  const auto [impressions, events] = sums_of(row.by_sponsor());
  const auto [held_impressions, held_events] = sums_of(held.by_sponsor);
  return as_of_ms > held.taken_ms ? impressions + events >= held_impressions + held_events
                                  : impressions >= held_impressions && events >= held_events;
}

}  // namespace

std::uint64_t row_digest(match_id match, const wire::row& row) {
  std::uint64_t digest = row.state() == wire::counting ? 0 : util::stable_hash(match, row.state());
  std::uint64_t place = std::uint64_t{match} << 32;
  for (const std::uint64_t count : row.by_sponsor()) {
    digest += count == 0 ? 0 : util::stable_hash(count, place);
    ++place;
  }
  return digest;
}

void omit_row(wire::statement& from, match_id match, std::uint64_t digest) {
  from.set_omitted_below(std::max(from.omitted_below(), match + 1));
  from.set_omitted_digest(from.omitted_digest() + digest);
}

std::optional<std::uint64_t> stated_total(const wire::statement& statement, match_id match) {
  if (const auto row = statement.matches().find(match); row != statement.matches().end()) {
    return total_of(row->second.by_sponsor());
  }
  return match >= statement.omitted_below() ? std::optional(0) : std::nullopt;
}

match_set erased_matches(const cluster::cluster_map& map) {
  return std::make_shared<const std::set<match_id>>(map.erased_matches().begin(), map.erased_matches().end());
}

bool has_turn(std::size_t index, std::size_t of_rows, std::uint64_t statements_made, millis period_ms) {
  const std::size_t cycle =
      std::min<std::size_t>(max_cycle_ms / period_ms, (of_rows - 1) / min_rows_per_statement + 1);
  return (index + statements_made) % cycle == 0;
}

void monotonic_totals::take(const wire::statement& statement, millis now_ms,
                            const std::function<void(match_id)>& on_change) {
  for (const auto& [match, row] : statement.matches()) {
    if (dropped(match)) {
      continue;
    }
    held_row& held = rows_[match];
    const millis as_of_ms = std::min(now_ms, row.as_of_ms());
    const bool better =
        as_of_ms != 0 && as_of_ms >= std::min(now_ms, held.as_of_ms) && counts_as_much(row, as_of_ms, held);
    if (row.state() <= held.state && (held.state != wire::counting || !better)) {
      continue;
    }
    held.by_sponsor.assign(row.by_sponsor().begin(), row.by_sponsor().end());
    held.as_of_ms = as_of_ms;
    held.taken_ms = now_ms;
    held.state = row.state();
    held.bill = row.has_bill() ? std::optional(row.bill()) : std::nullopt;
    const std::uint64_t digest = row_digest(match, row);
    if (std::exchange(held.digest, digest) != digest) {
      on_change(match);
    }
  }
  if (statement.as_of_ms() >= std::min(now_ms, newest_ms_)) {
    omitted_below_ = statement.omitted_below();
  }
  const bool follows_another = newest_ms_ != 0 && statement.as_of_ms() > newest_ms_;
  advance(advanced_ms_, follows_another ? now_ms : statement.as_of_ms(), now_ms);
  advance(newest_ms_, statement.as_of_ms(), now_ms);
  shard_count_ = std::max(shard_count_, statement.shard_count());
  date_unlisted(statement, now_ms);
}

void monotonic_totals::drop(match_set erased) {
  erased_ = std::move(erased);
  std::erase_if(rows_, [this](const auto& each) { return dropped(each.first); });
}

/// A row that is listed with no date stays without one: that is how an origin hides a total.
void monotonic_totals::date_unlisted(const wire::statement& statement, millis now_ms) {
  std::uint64_t digest = 0;
  for (const auto& [match, held] : rows_) {
    digest += stated_total(statement, match) ? 0 : held.digest;
  }
  const millis as_of_ms = digest == statement.omitted_digest() ? statement.omitted_as_of_ms() : 0;
  advance(verified_ms_, as_of_ms, now_ms);
  oldest_ms_ = std::min(verified_ms_, newest_ms_);
  for (auto& [match, held] : rows_) {
    millis given_ms = 0;
    if (!stated_total(statement, match)) {
      given_ms = as_of_ms;
    } else if (!statement.matches().contains(match) && total_of(held.by_sponsor) == 0) {
      given_ms = statement.as_of_ms();
    }
    advance(held.as_of_ms, given_ms, now_ms);
    oldest_ms_ = std::min(oldest_ms_, held.as_of_ms);
  }
}

const std::vector<std::uint64_t>* monotonic_totals::counts_of(match_id match) const {
  const auto found = rows_.find(match);
  return found == rows_.end() ? nullptr : &found->second.by_sponsor;
}

bool monotonic_totals::is_final(match_id match) const {
  const auto found = rows_.find(match);
  return found != rows_.end() && found->second.state == wire::finalized;
}

millis monotonic_totals::as_of_ms(match_id match) const {
  if (const auto found = rows_.find(match); found != rows_.end()) {
    return found->second.as_of_ms;
  }
  return match >= omitted_below_ ? newest_ms_ : std::min(verified_ms_, newest_ms_);
}

std::optional<totals> monotonic_totals::totals_of(match_id match, millis now_ms) const {
  if (const auto found = rows_.find(match); found != rows_.end() && found->second.state != wire::counting) {
    if (found->second.state != wire::finalized) {
      return std::nullopt;
    }
    const wire::final_bill bill = found->second.bill.value_or(wire::final_bill());
    return totals{found->second.by_sponsor,
                  now_ms,
                  true,
                  {bill.number(), bill.shards()},
                  {{bill.delivered().begin(), bill.delivered().end()},
                   bill.delivered_incomplete(),
                   {bill.redirected().begin(), bill.redirected().end()},
                   bill.missing_viewer_s()}};
  }
  if (dropped(match) || now_ms - as_of_ms(match) > max_age_ms) {
    return std::nullopt;
  }
  const auto* counts = counts_of(match);
  return totals{counts ? *counts : std::vector<std::uint64_t>{}, as_of_ms(match)};
}

}  // namespace touchline::sessions
