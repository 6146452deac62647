// How one viewer loop is coping, and what it is told of the machine that it is a part of.
#pragma once

#include <cstdint>

#include "edge/load/capacity.h"
#include "model/load_state.h"

namespace touchline::edge {

/// As load_controller's functions of these names.
struct loop_load {
  std::uint32_t viewers = 0;
  std::uint32_t limit = no_limit;
  std::uint32_t fitting = no_limit;
  std::uint32_t firm_limit = no_limit;
  std::uint32_t limit_with_reserve = no_limit;
  std::uint32_t firm_limit_with_slack = no_limit;
  std::uint32_t newcomers_allowed = no_limit;
  std::int64_t link_room = 0;
  double stated_mbit_s = 0;
  double stock_share = 0;
  millis delay_ms = 0;
  millis join_patience_ms = 0;
  load_state state = load_state::on_time;
  shortage short_of = shortage::none;
  bool loses_overlays = false;
  bool joins_must_wait = false;
  bool accepts_promptly = true;
};

struct machine_terms {
  /// Of the processor and of the link, that joins may fill (placement/failover_reserve.h).
  double share = 1;
  double link_share = 1;
  /// As link_budget::set_others_room().
  std::int64_t others_link_room = 0;
  std::uint32_t on_full_links = 0;
};

}  // namespace touchline::edge
