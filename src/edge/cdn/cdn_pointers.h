// Points a viewer who is at a CDN to its video: which CDN, and the URL there.
//
// - A session's CDN follows from its id and the weights, among those that work. So every edge names the same
//   one, and when one fails only its own viewers move, to the others and not to the edges.
// - A viewer whom a CDN has failed avoids that one for a while, whatever the probes say.
#pragma once

#include <vector>

#include "cluster/cluster_clock.h"
#include "edge/cdn/cdn_signer.h"
#include "edge/cdn/cdn_state.h"
#include "edge/cdn/miss_budget.h"
#include "edge/cdn/shared_object.h"
#include "util/scheduler.h"

namespace touchline::edge {

class cdn_pointers {
 public:
  cdn_pointers(util::scheduler& clock, const cluster::cluster_clock& time,
               const std::vector<cluster::cdn_settings>& cdns, const std::function<std::string()>& secret);

  void set_working(cdn_index which, bool working) { working_[which] = working; }
  [[nodiscard]] bool works(cdn_index which) const { return working_[which]; }
  [[nodiscard]] bool any_works() const { return working_.any(); }

  /// Notes what a request shows of a CDN's having failed the viewer. If another is left for it, that is the
  /// end of the matter, and this gives the use of a request that shows nothing.
  cdn_use pass_over_failed(const session_id& session, cdn_state& viewer, cdn_use use, track_segment wanted,
                           bool sound) const;
  [[nodiscard]] cdn_index cdn_for(const session_id& session, const cdn_state& viewer) const;
  /// As miss_budget::admit().
  bool affords(cdn_index at, const shared_object& composite, std::size_t bytes, miss_budget::room spare);
  /// A miss should go to the edge that gives the URL out, which has just shown that it is up, and has the
  /// segment and its ads.
  [[nodiscard]] std::string url_of(cdn_index at, const shared_object& object, node_id self) const;

  miss_budget& misses() { return misses_; }

 private:
  util::scheduler& clock_;
  const cluster::cluster_clock& time_;
  std::vector<cdn_signer> cdns_;
  cdn_set working_;
  miss_budget misses_;
  util::timer period_;
};

}  // namespace touchline::edge
