// What a restore does about the erasures that were made after its backup.
#pragma once

#include "backup/store_contents.h"
#include "cluster/saved_revocations.h"

namespace touchline::backup {

struct carried_erasures {
  std::function<bool(member_id, match_id)> erased_since;  // the backup
  bool has_list = false;                                  // that goes back to the backup
};

/// Erases `cluster::everybody` in the map of `keys`, and lifts that in `later`, which is this host's list.
/// `operators_list` is added to it. `ran_here` says that this host has data of the store that was backed up.
/// `dated_ms` is the erasure's date, which no earlier restore's lifting may pass.
carried_erasures carry_erasures(origin::stored_keys& keys, std::optional<cluster::revocation_backup>& later,
                                bool ran_here, millis dated_ms,
                                std::optional<cluster::revocation_backup> operators_list = {});

}  // namespace touchline::backup
