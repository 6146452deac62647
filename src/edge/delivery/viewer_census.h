// How this machine's viewers are counted in the status, so that one who moves is never counted twice.
//
// Most are only a number. Those who may have a place at another machine too are named, and the origins count
// each name once. The machines' reports are made at different moments, so a viewer who arrives is left out
// until its old machine has had time to name it, and that machine names it until the new one has. If it
// cannot, the origins make up the total from the number of those who are arriving (admin/viewer_count.h).
#pragma once

#include "admin/status.pb.h"
#include "edge/delivery/viewer_table.h"
#include "feed/follower.h"
#include "packages/goal_audience.h"

namespace touchline::edge {

/// One viewer loop's.
struct census_part {
  struct named_viewer {
    std::uint64_t name = 0;
    bool probably_here = false;  // decides, if there is no room for its name
  };

  std::uint32_t arriving = 0;
  std::uint32_t unnamed = 0;
  std::vector<named_viewer> present;
  std::vector<named_viewer> quiet;
  std::map<match_id, packages::goal_audiences> goals;

  census_part& operator+=(const census_part& other);
};

census_part take_census(const viewer_table& viewers, const feed::follower& feed, millis now_ms);

/// Of the sum of a machine's parts.
admin::viewer_census census_to_report(census_part whole);

}  // namespace touchline::edge
