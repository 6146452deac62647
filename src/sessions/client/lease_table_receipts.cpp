// A receipt's way from its viewer to a round, and its confirmation's way back.
#include <algorithm>
#include <utility>

#include "sessions/client/batches.h"
#include "sessions/client/lease_table.h"
#include "sessions/model/receipt_horizon.h"
#include "sessions/model/segment_ranges.h"

namespace touchline::sessions {
namespace {

constexpr millis max_posted_wait_ms = 400;
/// For each session. Beyond these, acknowledgements and confirmations are dropped, and the player repeats its
/// receipt.
constexpr std::size_t max_queued_runs = 256;
constexpr std::size_t max_confirmed = 512;

/// A second receipt for a queued number always has room, since the number will be confirmed.
void insert_if_room(run_list& runs, const impression& seen) {
  const run one = run::of(seen);
  if (runs.size() < max_queued_runs || runs_without({&one, 1}, runs).empty()) {
    insert(runs, seen);
  }
}

}  // namespace

void lease_table::acknowledge(lease_id lease, impression seen) {
  if (leased(lease, clock_.now_ms())) {
    queue_ack(lease, seen);
    return;
  }
  insert_if_room(unleased_acks_[lease], seen);
  if (slots_[lease].in->lacks_mark()) {
    want(lease);
  }
}

void lease_table::queue_unleased_acks(lease_id lease) {
  if (const auto waiting = unleased_acks_.extract(lease)) {
    for (const run& each : waiting.mapped()) {
      for (std::uint64_t segment = each.first; segment <= each.last; ++segment) {
        queue_ack(lease, {static_cast<segment_number>(segment), each.sponsor, each.version});
      }
    }
  }
}

void lease_table::queue_ack(lease_id lease, impression seen) {
  slot& held = slots_[lease];
  std::vector<queued_acks>& acks = held.in->acks;
  if (acks.empty()) {
    held.in->first_ack_ms = clock_.now_ms();
  }
  if (const lease_ref ref{lease, held.generation}; held.ack_place >= acks.size() ||
                                                   acks[held.ack_place].of != ref ||
                                                   held.in->posted.contains(held.ack_place)) {
    held.ack_place = static_cast<std::uint32_t>(acks.size());
    acks.emplace_back(held.key, ref);
    held.in->schedule->count_ack();
  }
  insert_if_room(acks[held.ack_place].runs, seen);
  const run one = run::of(seen);
  acks[held.ack_place].needs_read |= needs_read(held, {&one, 1});
  held.in->highest_ack = std::max(held.in->highest_ack.value_or(0), seen.segment);
}

void lease_table::take_confirmed(lease_id lease, std::vector<segment_number>& out) {
  auto& confirmed = slots_[lease].confirmed;
  out.insert(out.end(), confirmed.begin(), confirmed.end());
  confirmed.clear();
}

bool lease_table::post(match_id match, shard_id shard, const session_key& key, const run_list& runs,
                       const viewer_profile& viewer, std::function<void(bool)> done) {
  const millis now_ms = clock_.now_ms();
  for (const lease_id lease : leases_of(match, shard, key)) {
    if (!leased(lease, now_ms)) {
      continue;
    }
    if (!slots_[lease].described) {
      describe(lease, viewer);
    }
    const segment_number last = runs.empty() ? 0 : runs.back().last;
    group& waiting = *slots_[lease].in;
    waiting.first_ack_ms = waiting.acks.empty() ? now_ms : waiting.first_ack_ms;
    waiting.posted[waiting.acks.size()] = std::move(done);
    waiting.acks.emplace_back(key, lease_ref{lease, slots_[lease].generation}, runs,
                              needs_read(slots_[lease], runs));
    waiting.highest_ack = std::max(waiting.highest_ack.value_or(0), last);
    if (control_.is_near(shard)) {
      waiting.schedule->send_acks_by(now_ms + posted_wait_ms());
    }
    return true;
  }
  return false;
}

millis lease_table::posted_wait_ms() const {
  return std::min((std::ssize(slots_) - std::ssize(free_)) * loops_, max_posted_wait_ms);
}

bool lease_table::needs_read(const slot& held, std::span<const run> runs) {
  return (runs.empty() ? 0 : runs.back().last) >= held.horizon || !covers(held.announced, runs);
}

session_control lease_table::announce(round& batch, const queued_acks& queued) {
  const slot* held = resolve(queued.of);
  const bool is_due =
      held != nullptr ? !covers(held->announced, queued.runs, announced_spare) : queued.needs_read;
  if (!is_due) {
    return {};
  }
  batch.announced.emplace_back(queued.of, ranges_of(queued.runs, announced_behind, announced_ahead));
  return {.announced = batch.announced.back().second};
}

lease_table::round lease_table::take_acks(group& from, millis now_ms) {
  round batch = begin_round(from, now_ms);
  batch.posted = std::exchange(from.posted, {});
  batch.leases.reserve(from.acks.size());
  batch.acks.reserve(from.acks.size());
  for (queued_acks& queued : from.acks) {
    const std::size_t index = batch.acks.size();
    if (queued.needs_read) {
      add_record(batch, queued.of, queued.key, {}, announce(batch, queued));
      batch.acks.emplace_back();
      batch.deferred.emplace(index, std::move(queued));
      batch.deferred_posted.insert(batch.posted.extract(index));
    } else {
      add_record(batch, queued.of, queued.key, queued.runs, announce(batch, queued));
      batch.acks.push_back(std::move(queued.runs));
    }
  }
  if (batch.deferred.size() == batch.acks.size()) {
    batch.acks.clear();  // nothing to flush
  }
  from.acks.clear();
  return batch;
}

void lease_table::send_deferred(round& read) {
  round batch{.shard = read.shard,
              .match = read.match,
              .horizon = read.horizon,
              .sent_ms = clock_.now_ms(),
              .pace = wire::soon,
              .can_wait = true};
  for (auto& [index, queued] : std::exchange(read.deferred, {})) {
    if (auto posted = read.deferred_posted.extract(index)) {
      batch.posted[batch.acks.size()] = std::move(posted.mapped());
    }
    add_record(batch, queued.of, queued.key, queued.runs);
    batch.acks.push_back(std::move(queued.runs));
  }
  if (!batch.acks.empty()) {
    send(std::move(batch));
  }
}

void lease_table::confirm(const round& batch) {
  for (std::size_t index = 0; index < batch.acks.size(); ++index) {
    if (slot* held = resolve(batch.leases[index]); held && !batch.posted.contains(index)) {
      for (const run& stored : batch.acks[index]) {
        confirm_run(*held, stored);
      }
    }
  }
}

void lease_table::confirm_run(slot& held, const run& stored) {
  for (std::uint64_t each = stored.first; each <= stored.last && held.confirmed.size() < max_confirmed;
       ++each) {
    if (const auto segment = static_cast<segment_number>(each); !holds(held.confirmed, segment)) {
      held.confirmed.push_back(segment);
    }
  }
}

}  // namespace touchline::sessions
