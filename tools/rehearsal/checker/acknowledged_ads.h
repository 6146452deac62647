// The ad events that one viewer has earned: an event is earned once the viewer has acknowledged every segment
// from its ad's first to its own, in any order.
#pragma once

#include <absl/container/btree_set.h>

#include <vector>

#include "model/ad_play.h"

namespace touchline::rehearsal {

class acknowledged_ads {
 public:
  /// Takes a segment of that play, and returns the events that it has earned, each with its counter.
  std::vector<impression> add(const ad_play& play, segment_number number) {
    if (!segments_.insert(number).second) {
      return {};
    }
    for (const impression& each : play.events()) {
      if (each.segment == number) {
        unearned_.push_back({{play.begins_in(), number}, each.sponsor});
      }
    }
    std::vector<impression> earned;
    std::erase_if(unearned_, [&](const event& each) {
      const auto held =
          std::distance(segments_.lower_bound(each.needs.first), segments_.upper_bound(each.needs.last));
      const bool whole = held > each.needs.last - each.needs.first;
      if (whole) {
        earned.push_back({each.needs.last, each.counter});
      }
      return whole;
    });
    return earned;
  }

 private:
  struct event {
    segment_range needs;
    std::uint16_t counter = 0;
  };

  absl::btree_set<segment_number> segments_;
  std::vector<event> unearned_;
};

}  // namespace touchline::rehearsal
