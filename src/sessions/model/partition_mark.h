// What a partition records about itself, beside the records of its sessions and members.
// Marks travel, merge and are repaired as those records are, so each kind only grows.
#pragma once

#include <optional>
#include <string>
#include <string_view>
#include <variant>

#include "sessions/model/bill_mark.h"
#include "sessions/model/delivery_mark.h"
#include "sessions/model/emptied_mark.h"
#include "sessions/model/receipt_horizon.h"
#include "sessions/model/record.h"

namespace touchline::sessions {

using partition_mark = std::variant<bill_mark, emptied_mark, receipt_horizon, delivery_mark>;

/// It is a reserved one. Marks with the same key are of the same kind.
session_key key_of(const partition_mark& mark);
/// Commutative, associative and idempotent. The two must have the same key.
partition_mark merged(const partition_mark& a, const partition_mark& b);

/// Equal marks have equal bytes. One that says nothing has none, and serves to ask for what a replica holds.
std::string encode(const partition_mark& mark);
/// Nothing if that key and those bytes are not a mark's.
std::optional<partition_mark> decode_mark(const session_key& key, std::string_view bytes);

}  // namespace touchline::sessions
