// The sum of the status reports of a site's machines, or of the whole network's.
#pragma once

#include <map>
#include <string>
#include <string_view>

#include "admin/status.pb.h"
#include "admin/wait_histogram.h"
#include "model/load_state.h"
#include "util/json.h"

namespace touchline::admin {

struct machine_status {
  bool drained = false;                   // taken out of service on purpose, so nothing about it is a fault
  const status_report* report = nullptr;  // null unless one has come lately
  bool silent = false;                    // known to be: lacking its report is not enough
  std::string problem;                    // empty unless it reports, and something is wrong with it
  std::uint32_t viewers = 0;              // as viewer_counter gives them
};

class machine_summary {
 public:
  void add(const machine_status& machine);

  /// "ok", "plain", "slow", "full", "degraded", "draining", "down" or "unknown".
  [[nodiscard]] std::string_view state() const;
  [[nodiscard]] util::json to_json() const;
  /// Machines in service that lack the feed, as all do while the origins are slow or down.
  [[nodiscard]] std::uint32_t without_feed() const { return without_feed_; }
  [[nodiscard]] std::uint64_t viewers() const { return viewers_; }
  [[nodiscard]] std::uint64_t limit_with_reserve() const { return limit_with_reserve_; }
  /// Viewers served here whose nearest site is another, by that site.
  [[nodiscard]] const std::map<site_id, std::uint64_t>& guests() const { return guests_; }

 private:
  void add_figures(const status_report& report);
  void add_load(const status_report& report);

  std::uint32_t machines_ = 0;
  std::uint32_t reporting_ = 0;
  // These leave out drained machines.
  std::uint32_t in_service_ = 0;
  std::uint32_t serving_ = 0;
  std::uint32_t silent_ = 0;
  std::uint32_t unwell_ = 0;  // cut off, or with a problem
  std::uint32_t without_feed_ = 0;
  std::uint32_t judged_slow_ = 0;
  std::uint64_t capacity_ = 0;
  std::uint64_t limit_ = 0;
  std::uint64_t limit_with_reserve_ = 0;
  millis delay_ms_ = 0;  // the slowest machine's
  /// For each shortage, the viewers of the machines that have it.
  std::map<shortage, std::uint64_t> viewers_short_of_;

  std::uint64_t viewers_ = 0;
  std::uint64_t places_ = 0;
  millis feed_lag_ms_ = 0;
  double segments_per_s_ = 0;
  double plain_per_s_ = 0;
  double joins_per_s_ = 0;
  double refused_per_s_ = 0;
  wait_histogram waits_;
  std::map<site_id, std::uint64_t> guests_;
};

}  // namespace touchline::admin
