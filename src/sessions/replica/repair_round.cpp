#include "sessions/replica/repair_round.h"

#include <limits>
#include <utility>

#include "sessions/replica/diff_page.h"

namespace touchline::sessions {
namespace {

/// A member that lacks more than this gets the rest from later repair rounds.
constexpr std::size_t max_pushed_bytes = 2 << 20;

}  // namespace

repair_round::repair_round(const replica_context& context, shard_id shard, const cluster::shard_entry& entry,
                           bool reporting, std::function<void(std::size_t)> on_bytes,
                           std::function<void(const summaries&)> on_done)
    : context_(context),
      shard_(shard),
      entry_(entry),
      on_bytes_(std::move(on_bytes)),
      on_done_(std::move(on_done)),
      flushes_(context.clock, context.channel, shard, entry, wire::routine, [this] { succeed(); }),
      target_(context.partitions.describe(shard)),
      fetch_(context, shard, entry, {.reporting = reporting, .pace = wire::routine},
             [this](node_id from, const wire::reply& reply) { take_page(from, reply); }) {
  for (const node_id member : members_of(entry)) {
    members_[member].holds = target_;  // until it says where it differs
  }
}

void repair_round::take_page(node_id from, const wire::reply& reply) {
  const wire::page& page = reply.compared();
  flushes_.heard(from, reply);
  member_state& member = members_[from];
  for (const wire::difference& each : page.differences()) {
    on_bytes_(each.records().size());
    member.holds[each.match()].clear_digest();
    *member.holds[each.match()].mutable_buckets() = each.buckets();
  }
  member.compared_below =
      page.has_next_position() ? page.next_position() : std::numeric_limits<std::uint64_t>::max();
  member.flush_assured = page.flushed();

  if (!target_fixed_ && is_read_quorum(entry_, fetch_.counted())) {
    target_fixed_ = true;
    if (!fetch_.all_as_at_start()) {
      target_ = context_.partitions.describe(shard_);
    }
    for (const node_id finished : fetch_.finished()) {
      sync(finished);
    }
  }
  sync(from);
  conclude();
}

void repair_round::sync(node_id member) {
  member_state& state = members_[member];
  state.in_sync = target_fixed_;
  for (const auto& [match, summary] : target_) {
    state.in_sync &= sync_partition(member, match, summary);
  }
  if (state.in_sync && holds(fetch_.finished(), member) && !state.flush_assured) {
    push(member, 0, "");
  }
}

bool repair_round::sync_partition(node_id member, match_id match, const wire::summary& target) {
  member_state& state = members_[member];
  wire::summary& theirs = state.holds[match];
  if (theirs.digest() == target.digest()) {
    return true;
  }
  const partition* mine = context_.partitions.open({shard_, match});
  if (!mine) {
    return false;
  }
  theirs.clear_digest();
  theirs.mutable_buckets()->Resize(bucket_count, 0);
  const bucket_digests wanted = digests_in(target.buckets());
  std::string records;
  std::size_t bucket = 0;
  for (; bucket < bucket_count && position_of(match, bucket) < state.compared_below &&
         state.pushed_bytes + records.size() < max_pushed_bytes;
       ++bucket) {
    std::uint64_t& held = (*theirs.mutable_buckets())[static_cast<int>(bucket)];
    const bool has_target = !target.buckets().empty() && held == wanted[bucket];
    if (!has_target && held != mine->digests()[bucket]) {
      mine->pack_bucket(bucket, records);
      held = mine->digests()[bucket];
    }
  }
  if (!records.empty()) {
    push(member, match, std::move(records));
  }
  return bucket == bucket_count;
}

void repair_round::push(node_id member, match_id match, std::string records) {
  member_state& state = members_[member];
  on_bytes_(records.size());
  state.pushed_bytes += records.size();
  state.flush_assured = true;
  ++state.unflushed_pushes;
  std::optional<rpc_channel::address>& reply_to = pushes_.emplace_back();
  reply_to.emplace(context_.channel, [this, &state, &reply_to](node_id, const wire::reply& reply) {
    if (reply.stored()) {
      reply_to.reset();
      --state.unflushed_pushes;
      conclude();
    }
  });
  wire::request request;
  request.set_id(reply_to->id());
  request.set_shard(shard_);
  request.set_pace(wire::routine);
  *request.mutable_entry() = entry_;
  request.mutable_merge()->set_match(match);
  request.mutable_merge()->set_records(std::move(records));
  request.mutable_merge()->set_flush(wire::flush_soon);
  context_.channel.send_bulk(member, std::move(request));
}

void repair_round::conclude() {
  node_set flushed;
  for (const node_id member : fetch_.counted()) {
    const member_state& state = members_[member];
    if (state.in_sync && state.flush_assured && state.unflushed_pushes == 0) {
      flushed.push_back(member);
    }
  }
  if (!succeeded_ && flushes_.confirmed_by(flushed)) {
    succeed();
  }
}

void repair_round::succeed() {
  if (!std::exchange(succeeded_, true)) {
    on_done_(target_);
  }
}

}  // namespace touchline::sessions
