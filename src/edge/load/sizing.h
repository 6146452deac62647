// How many edges an audience needs, by the arithmetic with which they admit it.
#pragma once

#include <cstdint>
#include <optional>
#include <vector>

#include "cluster/map.pb.h"

namespace touchline::edge {

struct sizing_inputs {
  std::uint64_t viewers = 0;
  std::vector<cluster::site_entry> sites;
  double media_bits_per_s = 0;  // of a viewer's picture and sound, on average
  double stock_share = 0;       // of viewers
  double sound_share = 0;       // of viewers, whose sound is apart from their video
  double link_mbit_s = 0;       // of one edge
  double viewer_ms = 0;
  double handshake_ms = 0;
  std::uint32_t capacity = 0;  // the setting
  bool capacity_is_set = true;
  double segment_s = 2;

  /// What one viewer reserves of the link.
  [[nodiscard]] double viewer_bytes() const;
};

/// The figures of one edge are means, since some keep more room for lost sites than others.
struct sizing {
  std::uint32_t machines_per_site = 0;
  double share = 0;
  double link_limit = 0;
  double loop_limit = 0;
  std::uint64_t admitted = 0;  // by all edges together
};

constexpr std::uint32_t max_planned_machines = 5000;

sizing size_with(const sizing_inputs& inputs, std::uint32_t machines_per_site);

/// The fewest machines in each site that admit the audience. Nothing if that is over `max_planned_machines`
/// in all.
std::optional<sizing> size_for(const sizing_inputs& inputs);

}  // namespace touchline::edge
