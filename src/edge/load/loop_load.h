// How one viewer loop is coping, and what it is told of the machine that it is a part of.
#pragma once

#include <cstdint>

#include "edge/load/limits.h"
#include "model/load_state.h"

namespace touchline::edge {

/// The first two are the input of limits_for(). The rest are as load_controller's functions of their names.
struct loop_load {
  audience has;
  double link_mbit_s = 0;
  std::uint32_t joins_allowed = no_limit;
  std::int64_t link_room = 0;
  double stated_mbit_s = 0;
  double stock_share = 0;
  millis delay_ms = 0;
  millis join_patience_ms = 0;
  shortage slowed_by = shortage::none;
  bool accepts_promptly = true;
};

struct machine_terms {
  supply given;  // but for the link's rate, which each loop reads
  /// As link_budget::set_others_room().
  std::int64_t others_link_room = 0;
  std::uint32_t on_full_links = 0;
};

}  // namespace touchline::edge
