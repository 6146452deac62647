#include "sessions/replica/shard_replica.h"

#include "sessions/edge_metrics.h"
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
      not_before_ms_(not_before_ms),
      warned_ms_(context.clock.now_ms()) {}

void shard_replica::follow(const cluster::shard_entry& newer) {
  entry_ = newer;
  stage_ = std::make_shared<stage_progress>();
  fetch_.reset();
}

void shard_replica::tick() {
  const millis now_ms = context_.clock.now_ms();
  if (counts_) {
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
  const bool recovered = in_each_voter_set(entry_, [this](const node_list& voters) {
    return meets_every_majority(voters, fetch_->counted()) || heard_from_everyone(voters);
  });
  if (recovered && !counts_) {
    metrics().recoveries.Increment();
    counts_ = true;
  }
}

/// One replica may be missing if it is known to be gone: of five, since that leaves a second fault to spare,
/// and of fewer only if an operator has removed it.
bool shard_replica::heard_from_everyone(const node_list& voters) const {
  int missing = 0;
  for (const node_id voter : voters) {
    if (holds(fetch_->finished(), voter)) {
      continue;
    }
    const auto state = context_.view.knows(voter) ? context_.view.node(voter).state() : cluster::active;
    const bool gone = state == cluster::removed || (state == cluster::dead && voters.size() >= 5);
    if (!gone || ++missing > 1 || voters.size() == 1) {
      return false;
    }
  }
  return true;
}

void shard_replica::advance_stage() {
  const bool has_part = holds(entry_.successors(), context_.view.self()) && !stage_->done;
  if (!has_part || !entry_.joint() || !stage_->fenced || stage_->copied) {
    fetch_.reset();
  }
  if (!has_part) {
    return;
  }
  if (!entry_.joint() || stage_->copied) {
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
