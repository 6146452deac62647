// The answering side of a comparison: the records of the buckets in which this replica differs from the
// requester.
#pragma once

#include "model/types.h"
#include "sessions/storage/partition_store.h"

namespace touchline::sessions {

constexpr std::uint64_t position_of(match_id match, std::size_t bucket) {
  return std::uint64_t{match} * bucket_count + bucket;
}

/// Ends early when the budget is spent, or at a partition that must first be read back.
wire::page differences(partition_store& partitions, shard_id shard, const wire::comparison& theirs);

}  // namespace touchline::sessions
