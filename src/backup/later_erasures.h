// What a restore does about the erasures that were made after its backup.
#pragma once

#include "backup/store_contents.h"
#include "cluster/saved_revocations.h"

namespace touchline::backup {

/// Erases `cluster::everybody` in the map of `keys`, and lifts that in `later`, which is this host's list.
/// `operators_list` is added to it. The result says whom that list has erased since the backup.
std::function<bool(member_id, match_id)> carry_erasures(
    origin::stored_keys& keys, std::optional<cluster::revocation_backup>& later,
    std::optional<cluster::revocation_backup> operators_list = {});

}  // namespace touchline::backup
