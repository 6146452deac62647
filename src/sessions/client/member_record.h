// Reaching the record that lists a member's sessions in one match.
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

inline void merge_answer(member_sessions& seen, const wire::answer& answer) {
  record_reader reader(answer.records());
  if (const std::optional<member_update>& held = reader.member(); reader.next() && held) {
    seen.merge(held->added);
  }
}

}  // namespace touchline::sessions
