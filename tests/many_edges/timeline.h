// What an edge_network and its audience did in each second, and the table that shows it.
#pragma once

#include <map>
#include <span>

#include "many_edges/audience.h"

namespace touchline::testing {

/// Figures by name. Those of nodes, packets and dials are the mean edge's, a second.
using figures = std::map<std::string, double, std::less<>>;

class timeline {
 public:
  timeline(edge_network& servers, const audience& viewers);

  void run_s(std::size_t seconds);
  [[nodiscard]] std::size_t now_s() const { return seconds_.size(); }

  /// From the start of one second to the start of the other.
  [[nodiscard]] double mean(std::string_view name, std::size_t from_s, std::size_t to_s) const;
  [[nodiscard]] double most(std::string_view name, std::size_t from_s, std::size_t to_s) const;

  [[nodiscard]] static std::string heading();
  [[nodiscard]] std::string row(std::string_view label, std::size_t from_s, std::size_t to_s) const;

  /// How often the totals were below what had been confirmed by their time, or above what had been sent.
  std::uint64_t wrong_totals = 0;

 private:
  /// Those that only grow.
  [[nodiscard]] figures read_counters() const;
  void read_gauges(figures& second) const;
  void check_totals(figures& second);

  edge_network& servers_;
  const audience& viewers_;
  figures counters_;
  std::vector<figures> seconds_;
  std::map<millis, std::uint64_t> confirmed_by_ms_;
};

}  // namespace touchline::testing
