// Reaching the record that lists a member's sessions in one match.
//
// An erasure first stores a *fence*, the time up to which it will drop joins, as the reserved version of a
// record with the same key. So a join is either read by the erasure and ended, or sees the fence and is dated
// later.
#pragma once

#include "sessions/client/batches.h"
#include "util/bytes.h"

namespace touchline::sessions {

/// Members' records lie in this many shards, spread over the network. With all of them, every edge would need
/// a link to every other.
constexpr std::uint64_t max_member_shards = 64;

/// Where a member's record lies, as if it were a session's.
inline session_id address_of(member_id member, std::uint64_t shard_count) {
  const std::uint64_t used = std::min(shard_count, max_member_shards);
  return {.shard = static_cast<shard_id>(util::stable_hash(member, 0) % used * shard_count / used),
          .random_low = util::stable_hash(member, 1)};
}

/// Merges the update, and asks for the whole record.
inline wire::batch member_batch(match_id match, const session_id& address, const member_sessions& added,
                                std::span<const member_session> removed = {}) {
  wire::batch batch;
  batch.set_match(match);
  pack_member(*batch.mutable_records(), session_key::of(address), added, removed);
  batch.set_query(wire::whole_records);
  return batch;
}

/// With 0, it only asks for the fence.
inline void add_fence(wire::batch& batch, const session_id& address, millis fence_ms) {
  pack(*batch.mutable_records(), session_key::of(address),
       record{.control = control_ref({.reserved_version = static_cast<std::uint64_t>(fence_ms)})});
}

/// Returns the fence, or 0.
inline millis merge_answer(member_sessions& seen, const wire::answer& answer) {
  millis fence_ms = 0;
  for (record_reader reader(answer.records()); reader.next();) {
    if (const std::optional<member_update>& held = reader.member()) {
      seen.merge(held->added);
    } else {
      fence_ms = static_cast<millis>(reader.value().control->reserved_version);
    }
  }
  return fence_ms;
}

}  // namespace touchline::sessions
