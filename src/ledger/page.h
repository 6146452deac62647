// The answering side of a comparison: the records of the buckets in which this keeper differs from the asker.
#pragma once

#include "ledger/shelf.h"

namespace touchline::ledger {

constexpr std::uint64_t position_of(match_id match, std::size_t bucket) {
  return std::uint64_t{match} * bucket_count + bucket;
}

/// Ends early when the budget is spent, or at a book that must first be read back.
wire::page differences(shelf& books, shard_id shard, const wire::comparison& theirs);

}  // namespace touchline::ledger
