// What a viewer loop and the control loop tell each other about places. A report goes up whenever a slot has
// changed or something is asked, at most once a turn, and otherwise ten times a second. Orders come down.
#pragma once

#include <memory>
#include <optional>
#include <vector>

#include "edge/load/loop_load.h"
#include "placement/load_hints.h"
#include "placement/placement_service.h"

namespace touchline::edge {

constexpr millis report_every_ms = 100;

/// A slot, as much of it as placement needs. Its claims are only those that placement fixed.
struct reported_place {
  placement::viewer_slot slot;
  node_id came_from = 0;
  bool moving = false;
};

struct loop_report {
  struct change {
    session_id session;
    std::optional<reported_place> place;  // nothing if it has been released
  };
  struct join {
    std::uint64_t id = 0;
    match_id match = 0;
    combination choice;
  };
  struct arrival {
    session_id session;
    std::optional<node_id> from;
  };

  std::uint32_t loop = 0;
  std::uint64_t obeyed = 0;  // the orders that it has carried out, since the start
  loop_load load;
  std::optional<placement::pressure> period;  // that has just ended
  std::vector<change> changes;
  std::vector<placement::released> releases;  // one for each such order, in turn
  // These stand for calls of placement_service.
  std::vector<join> joins;
  std::vector<arrival> arrivals;
  std::vector<session_id> passed_on;
  std::vector<session_id> left;
  std::vector<node_id> sent_to;
  bool lost_place = false;
};

/// What the control loop knew of the whole machine, and of others, at one moment. All loops share it.
struct machine_outlook {
  std::uint32_t capacity = 0;
  std::uint32_t bound = 0;
  double free_share = 0;
  bool panicking = false;
  bool judged_slow = false;
  bool has_time_in_hand = false;
  bool should_be_avoided = false;
  double composited_ms = 0;  // since the start
  machine_terms terms;
  placement::hint_copy hints;
};

struct loop_orders {
  /// Each is the call of viewer_host that has its name.
  enum class verb : std::uint8_t { reserve_for_join, reserve, move, settle, stop_avoiding, release, vacate };
  struct order {
    verb what = verb::reserve;
    placement::viewer_slot viewer;  // only a reservation needs more of it than its session's id
    node_id to = 0;
  };
  struct join_answer {
    std::uint64_t id = 0;
    std::optional<placement::placed> place;
    bool refused_with_room = false;
    int retry_after_s = 0;
  };

  std::vector<order> orders;
  std::vector<join_answer> joins;
  std::shared_ptr<const machine_outlook> outlook;
  std::uint32_t others_viewers = 0;  // on the machine's other loops
};

}  // namespace touchline::edge
