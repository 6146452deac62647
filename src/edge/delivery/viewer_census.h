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

namespace touchline::edge {

admin::viewer_census take_census(const viewer_table& viewers, const feed::follower& feed, millis now_ms);

}  // namespace touchline::edge
