// Makes a backup's copy of a ledger forget which sessions its members had open, since a restored store
// refuses every earlier session URL, and whose the sessions of erased members were.
//
// A forgotten session still counts against its member's limit, in each segment that it earned. It can earn no
// more, so the backup's ledgers together say exactly which those are.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "model/types.h"
#include "sessions/model/member_layout.h"
#include "sessions/model/record.h"
#include "store/sqlite_file.h"

namespace touchline::sessions {

/// What the sessions of one match have earned.
struct match_earnings {
  struct earner {
    member_id member = 0;
    segment_ranges earned;
  };
  member_layout layout;
  absl::flat_hash_map<session_key, earner> sessions;
  /// By the key of the member's record. The backup may have copied its shard before a session joined.
  absl::flat_hash_map<session_key, earner> members;
};
using backup_earnings = std::map<match_id, match_earnings>;

/// Adds what the ledger holds of the matches that `earnings` lists. Throws.
void add_earnings(store::sqlite_file& ledger, backup_earnings& earnings);

/// `earnings` must be of all the backup's ledgers. In a match that it does not list, a member who had
/// sessions earns nothing before the first unpublished segment, which is in `next_segments`. Throws.
void forget_members(store::sqlite_file& ledger, const backup_earnings& earnings,
                    const std::map<match_id, segment_number>& next_segments,
                    const std::function<bool(member_id, match_id)>& is_erased);

}  // namespace touchline::sessions
