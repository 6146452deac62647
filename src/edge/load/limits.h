// How many viewers an edge takes. It lists those whom it has, then newcomers without end, and asks
// who_fits(): once with the budgets that joins may fill, and once with the whole edge, which a lost site's
// viewers may.
//
// The control loop applies this to the sum of the viewer loops' reports, each loop to its own part of the
// machine, and `touchline plan` to the costs that it is told.
#pragma once

#include <optional>

#include "edge/load/capacity.h"
#include "model/load_state.h"

namespace touchline::edge {

/// With fewer, a busy thread is not their doing.
constexpr std::uint32_t min_viewers_timed = 100;

/// What the mean viewer takes of an event loop. 0 is not yet known.
struct loop_costs {
  double viewer_ms = 0;        // in a period, with its part of other nodes' messages
  double newcomer_ms = 0;      // without that, since much of it is the same for any audience
  double requests_ms = 0;      // the same, as the mean of the last few periods alone
  double displaced_ms = 0;     // once, for its handshakes, if it is displaced
  double reconnecting_ms = 0;  // in all, in a period in which it needs all of its connections anew
};

/// The viewers of one loop or of several, and what they cost.
struct audience {
  std::uint32_t loops = 1;
  std::uint32_t viewers = 0;  // reservations included
  std::uint32_t timed = 0;    // who were watching when `costs` were timed
  std::uint32_t watching = 0;
  loop_costs costs;
  bool loses_overlays = false;  // for want of processor. They then look cheaper than they are.

  std::uint32_t here = 0;    // whose video comes from this edge
  double bytes = 0;          // that all of those reserve
  double dearest_bytes = 0;  // that a newcomer does
  /// The part of them that cannot use the CDN. Nothing if there is none that works.
  std::optional<double> without_cdn;
  /// How many the link is seen to carry, while its rate is corrected: beside the room for lost sites, and in
  /// all.
  std::uint32_t seen_for_joins = no_limit;
  std::uint32_t seen_in_all = no_limit;
  bool seen_late = false;

  audience& operator+=(const audience& other);
  void add_reservations(std::uint32_t count);
};

/// What a machine has to give.
struct supply {
  double link_mbit_s = 0;  // as stated, or its card's. 0 is unknown.
  /// Of the processor and of the link, that joins may fill (placement/failover_reserve.h).
  double share = 1;
  double link_share = 1;
  double compositing_share = 1;  // of the threads that composite
  double compositing_ms = 0;     // that one more viewer adds to a period of each

  [[nodiscard]] supply part(double of_it) const;
};

struct limits {
  /// The viewers who fit beside the room for lost sites, by each budget and by all.
  std::uint32_t on_link = no_limit;
  std::uint32_t on_loops = no_limit;
  std::uint32_t fitting = no_limit;
  /// Where joins stop, and for want of what. Nobody is turned out, so it may be above those who fit.
  std::uint32_t joins = no_limit;
  shortage short_of = shortage::processor;
  /// The viewers who fit once the room for lost sites is used, on the link and in all.
  std::uint32_t on_whole_link = no_limit;
  std::uint32_t with_reserve = no_limit;
  /// These two decide who must go, so they leave out a corrected rate unless video is seen to be late. The
  /// first is `joins`. The second is `with_reserve` and half of the loops' slack, in which the displaced may
  /// stay.
  std::uint32_t firm = no_limit;
  std::uint32_t firm_with_slack = no_limit;
};

limits limits_for(const audience& has, const supply& given);

}  // namespace touchline::edge
