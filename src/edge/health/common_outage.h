// Whether this edge's viewers would be better off elsewhere, when it has lost the feed and the other sites.
//
// From inside, a site that is cut off looks the same as a network in which every node is. Sending viewers
// away is right in the first case. In the second they all hang up and dial, and keep doing so. The viewers
// themselves tell the two apart: if those of more sites than may be lost keep arriving here, then they are
// being turned away everywhere. This edge then keeps its viewers, as it does when the origins are down.
// See journal/cut-off-everywhere.md.
#pragma once

#include <functional>
#include <map>
#include <vector>

#include "cluster/map_view.h"
#include "feed/relay/outage_monitor.h"
#include "model/types.h"
#include "util/scheduler.h"

namespace touchline::edge {

class common_outage final : public feed::outage_monitor {
 public:
  common_outage(util::scheduler& clock, const cluster::map_view& view, feed::outage_monitor& own);

  /// Viewers should go elsewhere.
  [[nodiscard]] bool cut_off() const override { return own_.cut_off() && !verdict_.pending(); }
  /// This edge may have missed what the origins have decided, whether or not all others have too.
  [[nodiscard]] bool out_of_touch() const { return own_.cut_off(); }
  void watch_feed(std::function<void()> on_change) override { watchers_.push_back(std::move(on_change)); }

  /// A request has come from a session that has no place here. `viewers` is how many have one.
  void note_stranger(const session_id& session, std::uint32_t viewers);

 private:
  void notify() const;

  const util::scheduler& clock_;
  const cluster::map_view& view_;
  const feed::outage_monitor& own_;
  std::map<site_id, std::uint32_t> strangers_;  // by their first edge's site
  millis counted_from_ms_ = 0;
  util::timer verdict_;  // runs while the outage is taken to be everyone's
  std::vector<std::function<void()>> watchers_;
};

}  // namespace touchline::edge
