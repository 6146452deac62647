// What no one worker can see: that an overlay is the same bytes everywhere, and that feed_seq is the same for
// everyone and never falls. It also has each distinct overlay's proof checked by just one worker.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/flat_hash_set.h>

#include <map>
#include <optional>
#include <vector>

#include "model/types.h"
#include "rehearsal/name_table.h"
#include "rehearsal/report/counters.h"
#include "rehearsal/wire.pb.h"

namespace touchline::rehearsal {

class overlay_register {
 public:
  overlay_register(const name_table& names, counters& results) : names_(names), results_(results) {}

  /// Says whether the worker that saw it should check its proof. That is so once, and only if `may_check`.
  bool enter(const wire::overlay_seen& seen, bool may_check);

  /// Distinct (segment, combination, rendition), plain included.
  [[nodiscard]] std::uint64_t overlays() const { return overlays_; }
  /// Distinct (site, segment, combination, rendition), plain apart.
  [[nodiscard]] std::uint64_t servings() const { return servings_; }
  /// The same, for one segment.
  [[nodiscard]] std::uint64_t servings(segment_number number) const;
  [[nodiscard]] bool used(combination choice) const { return used_.contains(choice.packed()); }

 private:
  struct overlay_entry {
    std::uint64_t digest = 0;
    site_id first_site = 0;
    bool checked = false;
    std::vector<bool> sites;
  };
  struct segment_entry {
    std::uint64_t feed_seq = 0;
    std::uint64_t servings = 0;
    absl::flat_hash_map<std::pair<std::uint64_t, std::uint32_t>, overlay_entry> overlays;  // and by rendition
  };

  segment_entry& enter_segment(const wire::overlay_seen& seen);

  const name_table& names_;
  counters& results_;
  std::map<segment_number, segment_entry> segments_;
  absl::flat_hash_set<std::uint64_t> used_;
  std::uint64_t overlays_ = 0;
  std::uint64_t servings_ = 0;
};

}  // namespace touchline::rehearsal
