// Reaching the record that lists a member's sessions in one match.
//
// An erasure first stores its stamp in a second member's record, the *fence*, which lists no sessions and so
// drops none. A join is then either read by the erasure and ended, or sees the fence and takes a later stamp.
#pragma once

#include "sessions/client/batches.h"
#include "sessions/model/member_layout.h"
#include "util/bytes.h"

namespace touchline::sessions {

/// Where a member's record lies, as if it were a session's.
inline session_id address_of(member_id member, const member_layout& layout) {
  return {.shard = layout.shard_at(util::stable_hash(member, 0)), .random = util::stable_hash(member, 1)};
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

/// No address has this high half.
inline session_key fence_key(const session_id& address) {
  return {address.random, 1};
}

/// With the zero stamp, it only asks for the fence.
inline void add_fence(wire::batch& batch, const session_id& address, const member_stamp& erasure) {
  pack_member(*batch.mutable_records(), fence_key(address), {.erased = erasure});
}

/// Returns the stamp of the last erasure that the replica knows to have begun.
inline member_stamp merge_answer(member_sessions& seen, const session_id& address,
                                 const wire::answer& answer) {
  member_stamp begun;
  for (record_reader reader(answer.records()); reader.next();) {
    if (const std::optional<member_update>& held = reader.member()) {
      begun = std::max(begun, held->added.erased);
      if (reader.key() != fence_key(address)) {
        seen.merge(held->added);
      }
    }
  }
  return begun;
}

}  // namespace touchline::sessions
