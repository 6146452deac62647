// Which shards hold a match's members' records. That is fixed when the match is created, since adding
// machines must not move a record.
//
// They are some of the shards, spread over the network. With all of them, each site would need a link for
// every shard. With too few, their replicas would do too much of the work of a burst of joins.
#pragma once

#include <algorithm>
#include <cstdint>

#include "model/match.pb.h"
#include "model/types.h"

namespace touchline::sessions {

constexpr std::uint32_t min_member_shards = 64;
/// One for every four machines, which have four shards each. A machine then keeps about one of them.
constexpr std::uint32_t shards_per_member_shard = 16;

struct member_layout {
  std::uint32_t shard_count = 0;    // 0 for a match that is too old to say
  std::uint32_t member_shards = 0;  // 0 for the least

  static member_layout for_new_match(std::uint32_t shard_count) {
    const std::uint32_t wanted = shard_count / shards_per_member_shard;
    return {shard_count, wanted > min_member_shards ? wanted : 0};
  }
  static member_layout of(const model::match_info& match) {
    return {match.shard_count(), match.member_shards()};
  }

  /// The others need a layout that this has filled in.
  [[nodiscard]] member_layout or_present(int shards_now) const {
    return {shard_count != 0 ? shard_count : std::max(1, shards_now), member_shards};
  }
  [[nodiscard]] std::uint64_t size() const {
    return std::min(shard_count, std::max(member_shards, min_member_shards));
  }
  [[nodiscard]] shard_id shard_at(std::uint64_t index) const {
    return static_cast<shard_id>(index % size() * shard_count / size());
  }
};

}  // namespace touchline::sessions
