// People who watch an edge_network's match with the real players, and the check of every answer that they
// get.
#pragma once

#include "many_edges/edge_network.h"

namespace touchline::player {
class viewer_group;
}

namespace touchline::testing {

/// Since the start.
struct audience_counts {
  std::uint64_t admitted = 0;
  std::uint64_t joins_failed = 0;
  std::uint64_t segments = 0;
  std::uint64_t plain = 0;
  std::uint64_t late = 0;  // beyond promise 4
  std::uint64_t dials = 0;
  std::uint64_t hedges = 0;
  std::uint64_t changed_edge = 0;  // segments that came from another edge than the last
  std::uint64_t acknowledged = 0;  // receipts
  std::uint64_t confirmed = 0;
  std::uint64_t wrong = 0;  // answers that break a promise other than 4
};

class audience {
 public:
  audience(edge_network& servers, double stock_share);
  ~audience();

  /// That many more people come over that span. One who is refused keeps trying.
  void add(std::uint32_t people, millis span_ms);
  /// All stop watching. They go on repeating the receipts that they have sent.
  void leave();

  [[nodiscard]] const audience_counts& counts() const { return counts_; }
  /// How many are waiting for a segment that is already late.
  [[nodiscard]] std::uint64_t overdue() const;
  /// By the sponsor's index.
  [[nodiscard]] const std::vector<std::uint64_t>& acknowledged_by_sponsor() const { return by_sponsor_; }
  /// Those of `counts().wrong`, up to a few.
  [[nodiscard]] const std::vector<std::string>& first_wrong() const { return first_wrong_; }

 private:
  class person;
  struct tastes;

  edge_network& servers_;
  double stock_share_;
  std::unique_ptr<tastes> tastes_;
  audience_counts counts_;
  std::vector<std::uint64_t> by_sponsor_;
  std::vector<std::string> first_wrong_;
  bool left_ = false;
  std::vector<std::vector<site_id>> by_nearness_;              // from each site, which comes first
  std::vector<std::unique_ptr<player::viewer_group>> groups_;  // by nearest site
  std::vector<std::unique_ptr<person>> people_;
};

}  // namespace touchline::testing
