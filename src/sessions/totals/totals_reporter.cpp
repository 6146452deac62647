#include "sessions/totals/totals_reporter.h"

#include <algorithm>
#include <utility>

namespace touchline::sessions {
namespace {

constexpr millis audit_period_ms = 1000;
constexpr millis least_audit_gap_ms = 600;
constexpr millis step_in_ms = 1400;
constexpr millis step_in_stagger_ms = 150;
/// Audits fail when machines are swamped, which is also when they find most to repair and so cost most.
constexpr millis max_back_off_ms = 3000;
constexpr millis progress_period_ms = 300;
/// Bulletins may overtake each other by this much.
constexpr millis reordering_ms = 2000;

/// The number of keepers, for a node that is none.
millis rank_of(const cluster::shard_entry& entry, node_id node) {
  return std::ranges::find(entry.keepers(), node) - entry.keepers().begin();
}

wire::statement statement_of(const summaries& books, millis as_of_ms, std::uint64_t statements_made) {
  wire::statement statement;
  statement.set_as_of_ms(as_of_ms);
  statement.set_omitted_as_of_ms(as_of_ms);
  std::size_t index = 0;
  for (const auto& [match, summary] : books) {
    const bool closed = summary.buckets().empty();
    if (!has_turn(index++, books.size(), statements_made) && closed) {
      omit_row(statement, match, row_digest(match, summary.by_sponsor()));
      continue;
    }
    wire::row& row = (*statement.mutable_matches())[match];
    *row.mutable_by_sponsor() = summary.by_sponsor();
    row.set_as_of_ms(as_of_ms);
  }
  return statement;
}

}  // namespace

totals_reporter::totals_reporter(replica_server& kept, cluster::gossip& gossip)
    : kept_(kept), clock_(kept.parts().clock), gossip_(gossip) {
  kept_.on_loss([this](shard_id shard) { watches_.erase(shard); });
  kept_.on_reporter([this](shard_id shard, node_id other) { hear_reporter(shard, other); });
  gossip_.on_bulletin(cluster::topic::ledger,
                      [this](node_id, std::string_view bytes) { hear_bulletin(bytes); });
}

std::optional<totals> totals_reporter::totals_of(match_id match) const {
  const auto now_ms = origins_.time_ms(clock_.now_ms());
  return now_ms ? totals_.totals_of(match, *now_ms) : std::nullopt;
}

void totals_reporter::burst_started() {
  const millis after_burst_ms = clock_.now_ms() + cadence::burst_length_ms;
  // They move earlier freely, and later only a little, so that many matches cannot starve them.
  if (after_burst_ms >= last_audits_ms_ + least_audit_gap_ms &&
      after_burst_ms <= last_audits_ms_ + audit_period_ms + cadence::burst_length_ms) {
    audits_due_ms_ = after_burst_ms;
  }
}

void totals_reporter::tick() {
  const millis now_ms = clock_.now_ms();
  const bool due = now_ms >= audits_due_ms_;
  if (due) {
    last_audits_ms_ = now_ms;
    audits_due_ms_ = now_ms + audit_period_ms;
  }
  bool handing_over = false;
  for (const auto& [shard, each] : kept_.replicas()) {
    handing_over |= each.ready_for_next_stage();
    if (!each.counts()) {
      continue;
    }
    watch& watched = watch_of(shard);
    const millis rank = rank_of(each.entry(), kept_.parts().view.self());
    const bool on_duty = rank == 0 || overdue_.contains(shard) ||
                         now_ms - watched.heard_ms >= step_in_ms + rank * step_in_stagger_ms;
    const millis since_ms = now_ms - watched.audited_ms;
    const millis back_off_ms = std::min(watched.failures * audit_period_ms, max_back_off_ms);
    if (on_duty && since_ms >= back_off_ms + (due ? least_audit_gap_ms / 2 : step_in_ms)) {
      start_audit(shard, each.entry());
    } else if (since_ms >= step_in_ms) {
      watched.current.reset();
      watched.row.reset();
    }
  }
  if (has_news_ || (handing_over && now_ms - reported_ms_ >= progress_period_ms)) {
    report();
  }
}

totals_reporter::watch& totals_reporter::watch_of(shard_id shard) {
  const auto [found, is_new] = watches_.try_emplace(shard);
  if (is_new) {
    found->second.heard_ms = clock_.now_ms();
  }
  return found->second;
}

void totals_reporter::hear_reporter(shard_id shard, node_id other) {
  const cluster::shard_entry& entry = kept_.replicas().at(shard).entry();
  if (rank_of(entry, other) < rank_of(entry, kept_.parts().view.self())) {
    watch_of(shard).heard_ms = clock_.now_ms();
  }
}

void totals_reporter::hear_bulletin(std::string_view bytes) {
  wire::bulletin bulletin;
  if (!bulletin.ParseFromArray(bytes.data(), static_cast<int>(bytes.size())) ||
      !origins_.hear(bulletin.sent_ms(), clock_.now_ms())) {
    return;
  }
  totals_.take(bulletin.totals(), bulletin.sent_ms() + reordering_ms);
  overdue_ = {bulletin.overdue_shards().begin(), bulletin.overdue_shards().end()};
}

void totals_reporter::start_audit(shard_id shard, const cluster::shard_entry& entry) {
  watch& watched = watch_of(shard);
  const auto as_of_ms = origins_.time_ms(clock_.now_ms());
  const bool failed = std::exchange(watched.outcome_due, true);
  const bool reporting = as_of_ms && !failed;
  watched.failures += failed ? 1 : 0;
  watched.audited_ms = clock_.now_ms();
  watched.current.emplace(kept_.parts(), shard, entry, reporting,
                          [this, &watched, as_of_ms](const summaries& books) {
                            watched.outcome_due = false;
                            watched.failures = 0;
                            if (as_of_ms) {
                              watched.row = statement_of(books, *as_of_ms, watched.statements_made++);
                              has_news_ = true;
                            }
                          });
}

/// A note replaces the last, so each has all the rows.
void totals_reporter::report() {
  wire::report note;
  note.set_shard_count(kept_.parts().view.map().shards_size());
  for (const auto& [shard, watched] : watches_) {
    if (watched.row) {
      (*note.mutable_shards())[shard] = *watched.row;
    }
  }
  for (const auto& [shard, each] : kept_.replicas()) {
    if (each.ready_for_next_stage()) {
      (*note.mutable_ready_terms())[shard] = each.entry().term();
    }
  }
  gossip_.tell_origins(cluster::topic::ledger, note.SerializeAsString());
  reported_ms_ = clock_.now_ms();
  has_news_ = false;
}

}  // namespace touchline::sessions
