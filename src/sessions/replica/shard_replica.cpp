#include "sessions/replica/shard_replica.h"

#include <algorithm>
#include <utility>
#include <vector>

#include "sessions/edge_metrics.h"
#include "sessions/model/emptied_mark.h"
#include "sessions/model/record_codec.h"
#include "util/log.h"

namespace touchline::sessions {
namespace {

constexpr millis warn_after_ms = 10'000;

}  // namespace

shard_replica::shard_replica(const replica_context& context, shard_id shard, cluster::shard_entry entry,
                             millis not_before_ms)
    : context_(context),
      shard_(shard),
      entry_(std::move(entry)),
      came_by_handover_(!holds(entry_.replicas(), context.view.self())),
      not_before_ms_(not_before_ms),
      warned_ms_(context.clock.now_ms()) {}

void shard_replica::follow(const cluster::shard_entry& newer) {
  // Replicas that were replaced outright were told nothing, so their word held only while they were the
  // shard.
  if (entry_.founding() && !std::ranges::equal(entry_.replicas(), newer.replicas())) {
    counts_ = false;
    recovery_flushed_ = std::make_shared<bool>();
  }
  entry_ = newer;
  stage_ = std::make_shared<stage_progress>();
  fetch_.reset();
}

void shard_replica::tick() {
  const millis now_ms = context_.clock.now_ms();
  if (is_known_founding(entry_, context_.view) && context_.partitions.emptied(shard_)) {
    context_.partitions.flush_recovered(shard_, [] {});
  }
  if (counts_) {
    flush_recovery();
    if (is_learner() && *recovery_flushed_ && !stage_->learned) {
      context_.partitions.wal().when_flushed(false, [stage = stage_] { stage->learned = true; });
    }
    advance_stage();
  } else if (now_ms >= not_before_ms_) {
    keep_fetching(&shard_replica::check_recovered);
  }
  if (!counts_ && now_ms - warned_ms_ >= warn_after_ms) {
    warned_ms_ = now_ms;
    log::warn("a shard cannot recover until more of its replicas are back",
              {{"shard", shard_}, {"replicas", fmt::format("{}", fmt::join(entry_.replicas(), " "))}});
  }
}

void shard_replica::keep_fetching(void (shard_replica::*check)()) {
  if (!fetch_) {
    fetch_.emplace(context_, shard_, entry_, repair_fetch::options{.even_if_recovering = !counts_},
                   [this, check](node_id, const wire::reply&) { std::invoke(check, this); });
  }
  std::invoke(check, this);  // the map may have excused a replica
}

void shard_replica::check_recovered() {
  // Any other voter would answer an old entry with the newer one. A sole voter must hear that from the map.
  if (context_.view.unconfirmed() &&
      in_each_voter_set(entry_, [](const node_list& voters) { return voters.size() == 1; })) {
    return;
  }
  const bool recovered = in_each_voter_set(entry_, [this](const node_list& voters) {
    return meets_every_majority(voters, fetch_->counted()) ||
           (!context_.partitions.in_doubt() && heard_from_everyone(voters)) ||
           (is_known_founding(entry_, context_.view) && is_majority(voters, fetch_->finished()));
  });
  if (recovered && !counts_ && (fetched_every_write() || mark_as_emptied()) &&
      replace_lost_delivery_marks()) {
    metrics().recoveries.Increment();
    counts_ = true;
    vouched_for_ = entry_.founding() || meets_every_majority(entry_.replicas(), fetch_->counted());
    if (!vouched_for_) {
      context_.partitions.stamp().note_relied_on();
    }
  }
}

bool shard_replica::fetched_every_write() const {
  return entry_.founding() || meets_every_majority(entry_.replicas(), fetch_->intact());
}

/// Asked again at each tick, since a flush may fail. A failing disk is a fault that the status shows, and
/// keeps an edge unready only if the disk has never had the shard.
void shard_replica::flush_recovery() {
  partition_store& partitions = context_.partitions;
  *recovery_flushed_ |= partitions.wal().has_gap() && !partitions.emptied(shard_);
  if (!*recovery_flushed_ || partitions.disk_says_emptied(shard_)) {
    partitions.flush_recovered(shard_, [flushed = recovery_flushed_] { *flushed = true; });
  }
}

/// False if it must be tried again.
bool shard_replica::mark_as_emptied() {
  const cluster::cluster_map& map = context_.view.map();
  std::string records;
  pack_mark(records, emptied_mark{map.epoch() + 1});
  return std::cmp_less(shard_, map.shards_size()) &&
         context_.partitions.merge({shard_, emptied_mark_match}, records);
}

/// One of two replicas is a read quorum, so it may have delivered under a mark that only its lost disk had.
/// False if it must be tried again.
bool shard_replica::replace_lost_delivery_marks() {
  if (!context_.partitions.emptied(shard_) || entry_.founding() || came_by_handover_ ||
      !is_read_quorum(entry_, {context_.view.self()})) {
    return true;
  }
  std::string records;
  pack_mark(records, delivery_mark{.serial = 1, .unstored = true});
  bool marked = true;
  for (const auto& [match, summary] : context_.partitions.describe(shard_)) {
    marked &= match == emptied_mark_match || context_.partitions.merge({shard_, match}, records);
  }
  return marked;
}

/// A minority may be missing if an operator has removed it. One replica of five may also be missing if it is
/// silent, since that leaves a second fault to spare, unless it may have the last copy of a write.
bool shard_replica::heard_from_everyone(const node_list& voters) const {
  std::vector<cluster::node_entry> missing;
  for (const node_id voter : voters) {
    if (!holds(fetch_->finished(), voter)) {
      missing.push_back(context_.view.knows(voter) ? context_.view.node(voter) : cluster::node_entry());
    }
  }
  const bool one_to_spare = voters.size() >= 5 && missing.size() == 1 && fetched_every_write();
  return is_majority(voters, fetch_->finished()) && std::ranges::all_of(missing, [&](const auto& node) {
           return one_to_spare ? cluster::is_absent(node) : node.state() == cluster::removed;
         });
}

void shard_replica::advance_stage() {
  const bool has_part = holds(awaited_in(entry_), context_.view.self()) && !stage_->done;
  if (!has_part || !entry_.joint() || !stage_->fenced || stage_->copied) {
    fetch_.reset();
  }
  if (!has_part || !*recovery_flushed_) {
    return;
  }
  if (entry_.founding() || (entry_.joint() ? stage_->copied : stage_->fenced)) {
    context_.partitions.wal().when_flushed(false, [stage = stage_] { stage->done = true; });
  } else if (stage_->fenced) {
    keep_fetching(&shard_replica::check_copied);
  } else if (!stage_->fencing) {
    fence();
  }
}

/// An empty write: whoever has flushed it has flushed the term that came with it.
void shard_replica::fence() {
  stage_->fencing = true;
  wire::batch nothing;
  nothing.set_flush(wire::flush_soon);
  context_.quorum.call(shard_, std::move(nothing), {.on_stored = [stage = stage_](bool stored) {
                         stage->fencing = false;
                         stage->fenced = stored;
                       }});
}

void shard_replica::check_copied() {
  stage_->copied |= meets_every_majority(entry_.replicas(), fetch_->counted());
}

}  // namespace touchline::sessions
