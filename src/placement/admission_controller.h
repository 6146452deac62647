// Admits viewers to this machine. What others believe about its load is stale, so only this decides.
//
// Invariant: no join or planned move takes the machine past its capacity. Only viewers who turn up do.
#pragma once

#include <deque>
#include <optional>
#include <vector>

#include "model/types.h"
#include "placement/adaptive_limit.h"
#include "placement/load.h"
#include "placement/placement_service.h"
#include "util/metrics.h"
#include "util/token_bucket.h"

namespace touchline::placement {

/// Someone who needs a place.
struct admission_request {
  session_claims session;  // a joiner's has no id yet
  combination choice;
  bool joining = false;
  bool connected = false;             // to this machine
  std::optional<std::uint32_t> loop;  // that has the connection
  std::uint64_t key = 0;              // orders the sites, and for a move the machines
  std::optional<node_id> owner;       // of a joiner's combination: there its composite need not travel
  std::optional<site_id> avoids;
  bool avoids_impaired = false;  // set by the search, for each pass
};

class admission_controller {
 public:
  admission_controller(util::scheduler& clock, cluster::map_view& map, viewer_host& machine,
                       std::uint32_t capacity);

  /// Reserves a place if there is room of that kind. A joiner gets a new session in one of this machine's
  /// shards.
  std::optional<session_id> admit(const admission_request& viewer, need wanted);

  void set_others_link_room(std::int64_t viewers, std::uint32_t on_full_links) {
    machine_.set_others_link_room(viewers, on_full_links);
  }

  void set_link_rates(const std::vector<double>& mbit_s) { machine_.set_link_rates(mbit_s); }
  /// The sum of all machines that report, this one's `own` included, and how many edges the network should
  /// have.
  void set_network(const load& network, const load& own, std::uint32_t edges);

  /// Room is signed: the viewers that one machine has too many need the free places of others.
  [[nodiscard]] bool network_has_room() const;
  [[nodiscard]] std::uint64_t most_carried() const {
    return placement::most_carried(machine_.limit_with_slack(), bounds_.capacity());
  }
  [[nodiscard]] load own_load() const;
  [[nodiscard]] const adaptive_limit& bounds() const { return bounds_; }
  /// Where joins stop.
  [[nodiscard]] std::uint32_t limit() const {
    return std::min({bounds_.capacity(), machine_.limit(), assumed_limit_});
  }
  /// Beyond it, displaced viewers are sent on to any machine that has some of its reserve left.
  [[nodiscard]] std::uint32_t limit_with_slack() const {
    return std::min(machine_.limit_with_slack(), bounds_.capacity());
  }
  /// The viewers that it can serve on time.
  [[nodiscard]] std::uint32_t bound() const { return std::min(bounds_.bound(), limit()); }
  /// These two are firm, as viewer_host says. Beyond the second, viewers go elsewhere if anywhere is
  /// better.
  [[nodiscard]] std::uint32_t firm_limit() const {
    return std::min(bounds_.capacity(), machine_.firm_limit());
  }
  [[nodiscard]] std::uint32_t firm_bound() const { return std::min(bounds_.bound(), firm_limit()); }

 private:
  struct expected {
    session_id session;
    millis by_ms = 0;
  };

  [[nodiscard]] load own_places() const;
  [[nodiscard]] std::uint32_t fitting() const {
    return std::min({bounds_.capacity(), machine_.fitting(), assumed_limit_});
  }
  void assume_limit(const load& network, const load& own);
  void release_no_shows();
  void find_home_shards();
  void show_capacity() const;
  void measure(const pressure& window);
  [[nodiscard]] session_id new_session(std::optional<std::uint32_t> loop);

  util::scheduler& clock_;
  const cluster::map_view& map_;
  viewer_host& machine_;
  adaptive_limit bounds_;
  util::token_bucket optional_moves_;
  std::vector<shard_id> home_shards_;
  std::deque<expected> movers_;
  std::size_t joins_ = 0;
  std::int64_t others_room_ = 0;
  std::int64_t mean_limit_ = 0;
  std::uint32_t assumed_limit_ = UINT32_MAX;
  millis assumes_until_ms_ = 0;
  millis shares_until_ms_ = 0;
  util::timer measurer_;
  prometheus::Gauge& limit_gauge_ = util::gauge("touchline_load_limit", "Viewers at which joins stop here.");
};

/// Optional moves fill a machine only up to here, so that the next few joins do not undo them.
constexpr std::uint32_t roomy_below(std::uint32_t bound) {
  return bound - (bound / 20);
}

}  // namespace touchline::placement
