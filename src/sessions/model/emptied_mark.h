// How a shard remembers that it recovered without most of its disks, and so may lack confirmed writes.
//
// The *mark* is one more than the epoch of the recovering replica's map. Repair spreads the highest. The
// origins answer it with a newer map, which reports a loss for each match that is being played. A mark above
// that map's epoch is therefore of a later loss.
//
// A session's id holds the epoch in which it joined. If that is below the mark, a change of its preferences
// may have been lost, so they are unknown until it makes a new one, whose version is above any that was lost.
#pragma once

#include <algorithm>
#include <utility>

#include "cluster/map.pb.h"
#include "sessions/model/record.h"

namespace touchline::sessions {

/// The mark lies in this match's partition. No real match has this id.
constexpr match_id emptied_mark_match = 0;

struct emptied_mark {
  std::uint64_t epoch = 0;  // the first that came after the loss

  [[nodiscard]] emptied_mark with(const emptied_mark& other) const { return {std::max(epoch, other.epoch)}; }
  bool operator==(const emptied_mark&) const = default;
};

inline bool is_recorded(const cluster::cluster_map& map, shard_id shard, std::uint64_t mark) {
  return mark <=
         (std::cmp_less(shard, map.emptied_epochs_size()) ? map.emptied_epochs(static_cast<int>(shard)) : 0);
}

/// Preferences with a lower version may have been replaced by a change that was lost.
inline std::uint64_t first_sure_version(const session_key& session, std::uint64_t mark) {
  constexpr int version_bits = 24;  // far more than a session uses between two losses
  return session.join_epoch() < mark ? mark << version_bits : 0;
}

}  // namespace touchline::sessions
