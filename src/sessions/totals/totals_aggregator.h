// Adds up the totals at an origin: the best row of each shard, whichever replica made it.
// Rows are never added by site or by machine, since a shard that changed reporter would count twice.
#pragma once

#include <vector>

#include "model/types.h"
#include "sessions/totals/loss_detector.h"
#include "sessions/totals/monotonic_totals.h"

namespace touchline::sessions {

constexpr millis broadcast_period_ms = 400;

/// Times are cluster time.
class totals_aggregator {
 public:
  using loss_handler = std::function<void(const cluster::loss&)>;

  /// A match that has lost impressions has its totals withdrawn.
  explicit totals_aggregator(loss_handler on_loss = [](const cluster::loss&) {})
      : on_loss_(std::move(on_loss)) {}

  void take(const wire::report& report, millis now_ms);
  /// Adds up afresh. A total has no time, and is not shown, until every shard has been heard of.
  wire::broadcast publish(std::size_t shards_in_map, millis now_ms);

  /// From now on the match has these totals, whatever its shards report.
  void set_final(match_id match, const sessions::totals& stored, millis now_ms);
  /// As origin_sessions::expect_at_least.
  void expect_at_least(match_id match, std::uint64_t total, millis seen_ms);
  /// From now on the match has no totals, unless it has final ones.
  void withdraw(match_id match, millis now_ms);
  /// As monotonic_totals::drop.
  void drop(match_set erased);

  [[nodiscard]] const monotonic_totals& totals() const { return totals_; }

 private:
  struct match_state {
    millis changed_ms = 0;
    std::optional<std::uint64_t> digest;  // of its row, unless that has changed since it was last listed
    std::uint64_t floor = 0;
    millis floor_seen_ms = 0;
    wire::row fixed;  // what is published, unless its state is `counting`
  };

  void expect(std::size_t shard_count);
  void fix(match_id match, wire::row row, millis now_ms);
  match_state& mark_changed(match_id match, millis now_ms);
  wire::statement add_up(millis now_ms);
  wire::row row_of(match_id match, match_state& state);

  loss_handler on_loss_;
  std::vector<monotonic_totals> shards_;
  match_set erased_;
  loss_detector losses_;
  std::map<match_id, match_state> matches_;
  std::uint64_t statements_made_ = 0;
  monotonic_totals totals_;
};

}  // namespace touchline::sessions
