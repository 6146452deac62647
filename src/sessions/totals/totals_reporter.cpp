#include "sessions/totals/totals_reporter.h"

#include <algorithm>
#include <utility>

#include "sessions/model/emptied_mark.h"

namespace touchline::sessions {
namespace {

constexpr millis repair_period_ms = 1000;
constexpr millis min_repair_gap_ms = 300;
constexpr millis takeover_ms = 1400;
constexpr millis takeover_stagger_ms = 150;
/// So that the turns of two lost replicas delay a row by only a second.
constexpr millis repair_turn_ms = 500;
/// In a panic every reporter seems late, and every row overdue.
constexpr millis takeover_in_panic_ms = 8000;
/// An edge starts no repair round while earlier ones have moved more than this, unless a row is getting old.
constexpr double repair_bytes_per_ms = 1000;
constexpr millis saved_up_repair_ms = 4000;
constexpr millis max_repair_gap_ms = 5000;
/// Leaves room for the next row within the 30 s that totals may age.
constexpr millis max_round_ms = 12'000;
constexpr millis progress_period_ms = 300;

/// The number of replicas, for a node that is none.
millis rank_of(const cluster::shard_entry& entry, node_id node) {
  return std::ranges::find(entry.replicas(), node) - entry.replicas().begin();
}

/// Members take turns by the wall clock, in an order that is the same for shards with the same
/// members, so that their rounds share envelopes.
bool is_turn_to_repair(const cluster::shard_entry& entry, node_id self, millis wall_ms) {
  node_set members = members_of(entry);
  std::ranges::sort(members);
  return members[static_cast<std::size_t>(wall_ms / repair_turn_ms) % members.size()] == self;
}

wire::statement statement_of(const summaries& partitions, millis as_of_ms, std::uint64_t statements_made) {
  wire::statement statement;
  statement.set_as_of_ms(as_of_ms);
  statement.set_omitted_as_of_ms(as_of_ms);
  std::size_t index = 0;
  for (const auto& [match, summary] : partitions) {
    if (match == emptied_mark_match) {
      statement.set_emptied_mark(summary.emptied_mark());
    }
    wire::row row;
    *row.mutable_by_sponsor() = summary.by_sponsor();
    row.set_as_of_ms(as_of_ms);
    if (has_turn(index++, partitions.size(), statements_made, repair_period_ms) || !summary.quiet()) {
      (*statement.mutable_matches())[match] = std::move(row);
    } else {
      omit_row(statement, match, row_digest(match, row));
    }
  }
  return statement;
}

}  // namespace

totals_reporter::totals_reporter(replica_server& server, cluster::map_view& view,
                                 const cluster::cluster_clock& time, cluster::gossip& gossip,
                                 std::function<match_id()> highest_match)
    : server_(server),
      clock_(server.context().clock),
      time_(time),
      gossip_(gossip),
      highest_match_(std::move(highest_match)) {
  server_.on_loss([this](shard_id shard) { shards_.erase(shard); });
  server_.ask_date([this](shard_id shard) { return state_of(shard).as_of_ms; });
  server_.on_reporter([this](shard_id shard, node_id other) { on_other_reporter(shard, other); });
  gossip_.on_broadcast(cluster::topic::sessions,
                       [this](node_id, std::string_view bytes) { on_broadcast(bytes); });
  const auto drop_erased = [this, &view] { totals_.drop(erased_matches(view.map())); };
  view.watch(drop_erased);
  drop_erased();
}

void totals_reporter::tick() {
  const millis now_ms = clock_.now_ms();
  const bool due = now_ms >= repairs_due_ms_;
  if (due) {
    repairs_due_ms_ = now_ms + repair_period_ms;
  }
  bool in_progress = false;  // a handover or a recovery
  for (const auto& [shard, each] : server_.replicas()) {
    in_progress |= each.ready_for_next_stage() || !each.counts();
    if (!each.counts()) {
      continue;
    }
    shard_state& state = state_of(shard);
    if (should_repair(shard, each.entry(), due)) {
      start_repair(shard, each.entry());
    }
    forget_old(state);
  }
  if (report_due_ || now_ms - reported_ms_ >= (in_progress ? progress_period_ms : takeover_ms)) {
    report();
  }
}

bool totals_reporter::should_repair(shard_id shard, const cluster::shard_entry& entry, bool due) {
  const shard_state& state = state_of(shard);
  const millis now_ms = clock_.now_ms();
  const node_id self = server_.context().view.self();
  const millis rank = rank_of(entry, self);
  if (rank != 0 && server_.context().channel.panicking() && now_ms - state.heard_ms < takeover_in_panic_ms) {
    return false;
  }
  const bool responsible = rank == 0 || now_ms - state.heard_ms >= takeover_ms + rank * takeover_stagger_ms;
  const millis since_ms = now_ms - state.repaired_ms;
  if (static_cast<double>(now_ms) < spent_until_ms_ && since_ms < max_repair_gap_ms) {
    return false;
  }
  if (responsible && state.failures == 0) {
    return since_ms >= (due ? min_repair_gap_ms : takeover_ms);
  }
  // Rounds fail when machines are swamped, which is also when they find most to repair and so cost most.
  return (responsible || overdue_.contains(shard)) && since_ms >= repair_period_ms &&
         is_turn_to_repair(entry, self, clock_.wall_ms());
}

totals_reporter::shard_state& totals_reporter::state_of(shard_id shard) {
  const auto [found, is_new] = shards_.try_emplace(shard);
  if (is_new) {
    found->second.heard_ms = clock_.now_ms();
  }
  return found->second;
}

void totals_reporter::on_other_reporter(shard_id shard, node_id other) {
  const cluster::shard_entry& entry = server_.replicas().at(shard).entry();
  if (rank_of(entry, other) < rank_of(entry, server_.context().view.self())) {
    state_of(shard).heard_ms = clock_.now_ms();
  }
}

void totals_reporter::on_broadcast(std::string_view bytes) {
  wire::broadcast broadcast;
  const std::optional<millis> now_ms = time_.now_ms();
  if (!now_ms || !broadcast.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
    return;
  }
  if (const auto own = broadcast.ledger_stamps().find(server_.context().view.self());
      own != broadcast.ledger_stamps().end()) {
    server_.compare_stamp(own->second);
  }
  totals_.take(broadcast.totals(), *now_ms);
  on_totals_();
  overdue_ = {broadcast.overdue_shards().begin(), broadcast.overdue_shards().end()};
}

void totals_reporter::spend(std::size_t bytes) {
  const millis now_ms = clock_.now_ms();
  spent_until_ms_ = std::clamp(spent_until_ms_, static_cast<double>(now_ms - saved_up_repair_ms),
                               static_cast<double>(now_ms + max_repair_gap_ms)) +
                    (static_cast<double>(bytes) / repair_bytes_per_ms);
}

void totals_reporter::start_repair(shard_id shard, const cluster::shard_entry& entry) {
  shard_state& state = state_of(shard);
  const auto as_of_ms = time_.earliest_ms();
  // A round that is only as slow as the last one has not failed, so the others need not take over.
  const bool failed = state.repaired_ms > state.succeeded_began_ms &&
                      (state.failures > 0 ||
                       clock_.now_ms() - state.succeeded_began_ms - repair_period_ms > 2 * state.took_ms);
  const bool reporting = as_of_ms && !failed;
  state.failures += failed ? 1 : 0;
  state.repaired_ms = clock_.now_ms();
  const auto on_done = [this, &state, as_of_ms, began_ms = state.repaired_ms](const summaries& partitions) {
    if (began_ms > state.succeeded_began_ms) {
      state.succeeded_began_ms = began_ms;
      state.took_ms = clock_.now_ms() - began_ms;
      state.failures = 0;
      if (as_of_ms) {
        state.row = statement_of(partitions, *as_of_ms, state.statements_made++);
        state.as_of_ms = *as_of_ms;
        state.row_made_ms = clock_.now_ms();
        report_due_ = true;
      }
    }
  };
  state.rounds.try_emplace(state.repaired_ms, server_.context(), shard, entry, reporting,
                           std::bind_front(&totals_reporter::spend, this), on_done);
}

/// A round that has succeeded goes on for a while, to repair the slower members.
void totals_reporter::forget_old(shard_state& state) {
  const millis now_ms = clock_.now_ms();
  std::erase_if(state.rounds, [&](const auto& each) {
    const millis began_ms = each.first;
    const bool of_use = began_ms > state.succeeded_began_ms ||
                        (began_ms == state.repaired_ms && now_ms - began_ms < takeover_ms);
    return !of_use || now_ms - began_ms >= max_round_ms;
  });
  if (now_ms - state.row_made_ms >= takeover_ms) {
    state.row.reset();
  }
}

/// A note replaces the last, so each has all the rows.
void totals_reporter::report() {
  wire::report note;
  note.set_shard_count(server_.context().view.map().shards_size());
  const ledger_stamp& stamp = server_.context().partitions.stamp();
  note.set_ledger_stamp(stamp.to_report());
  note.set_first_own_stamp(stamp.first_own());
  note.mutable_checked_stamps()->Assign(stamp.checked().begin(), stamp.checked().end());
  note.set_highest_match(highest_match_());
  for (const auto& [shard, state] : shards_) {
    if (state.row) {
      (*note.mutable_shards())[shard] = *state.row;
    }
  }
  for (const auto& [shard, each] : server_.replicas()) {
    if (each.ready_for_next_stage()) {
      (*note.mutable_ready_terms())[shard] = each.entry().term();
    }
    if (each.ready_for_promotion()) {
      note.add_learned_shards(shard);
    }
    if (!server_.context().partitions.emptied(shard)) {
      note.add_intact_shards(shard);
    }
  }
  const auto& mapped = server_.context().view.map().shards();
  for (const auto& [shard, entry] : server_.context().partitions.entries()) {
    if (std::cmp_less(shard, mapped.size()) && entry.term() > mapped[static_cast<int>(shard)].term()) {
      (*note.mutable_newer_entries())[shard] = entry;
    }
  }
  on_report_(note);
  gossip_.tell_origins(cluster::topic::sessions, note.SerializeAsString());
  reported_ms_ = clock_.now_ms();
  report_due_ = false;
}

}  // namespace touchline::sessions
