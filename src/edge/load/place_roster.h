// The control loop's copy of the places on one viewer loop.
//
// The loop has the truth, and reports each slot that changes. An order is entered here as it is given, so
// that no place is granted twice. A report that was made before the order was obeyed does not undo it.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <map>

#include "edge/load/loop_report.h"

namespace touchline::edge {

class place_roster {
 public:
  struct entry {
    reported_place place;
    std::uint64_t last_order = 0;
  };

  /// The pointer lasts until the next change of the roster.
  entry* find(const session_id& session);
  void put(const reported_place& place, std::uint64_t last_order);
  void erase(const session_id& session);
  void apply(const loop_report::change& change, std::uint64_t obeyed);

  [[nodiscard]] const std::vector<entry>& all() const { return all_; }
  [[nodiscard]] std::uint32_t count() const { return all_.size(); }
  /// None of these counts is 0.
  [[nodiscard]] const std::map<site_id, std::uint32_t>& by_nearest_site() const { return by_nearest_site_; }
  [[nodiscard]] const std::map<shard_id, std::uint32_t>& by_shard() const { return by_shard_; }

 private:
  void tally(const session_claims& session, int sign);

  std::vector<entry> all_;  // and not the map, so that a seed replays their order
  absl::flat_hash_map<session_id, std::size_t> index_;
  std::map<site_id, std::uint32_t> by_nearest_site_;
  std::map<shard_id, std::uint32_t> by_shard_;
};

}  // namespace touchline::edge
