// The answering side of a comparison: the records of the buckets in which this replica differs from the
// requester.
#pragma once

#include <limits>

#include "model/types.h"
#include "sessions/storage/partition_store.h"

namespace touchline::sessions {

constexpr std::uint64_t position_of(match_id match, std::size_t bucket) {
  return std::uint64_t{match} * bucket_count + bucket;
}

/// A *brief* comparison has this position. It lists only the partitions that have changed lately, and has one
/// digest for all others. If that agrees, the answer is the page at position 0. Otherwise it is an empty page
/// at this one, which asks for the whole list. So is the answer of a release that knows no brief ones.
constexpr std::uint64_t brief_position = std::numeric_limits<std::uint64_t>::max();

/// Makes a comparison at position 0 brief, if that saves enough to risk another round trip.
void make_brief(wire::comparison& whole);

/// Ends early when the budget is spent, or at a partition that must first be read back.
wire::page differences(partition_store& partitions, shard_id shard, const wire::comparison& theirs);

}  // namespace touchline::sessions
