// Whether a node has missed a rotation of the keys. Such a node would sign what the others refuse, refuse
// what they sign, and accept retired tokens, so it takes no viewer and judges no token until it has its keys.
// One that lacks only a `finish` has all that the others use, and retires the old value by itself.
//
// A node that hears nobody cannot tell, so it holds its tokens under a lease. The origins' word renews that.
// So that metrics outlast an outage of the origins, so does the word of enough edges whose keys are no newer.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string_view>

#include "admin/status.pb.h"
#include "cluster/config/secrets.h"
#include "util/scheduler.h"
#include "util/types.h"

namespace touchline::admin {

using cluster::retired_keys_problem;
constexpr std::string_view unconfirmed_keys_problem =
    "This node hears no origin and too few edges, so it cannot tell whether that token has been retired. Ask "
    "another.";

class required_keys {
 public:
  /// etcd may still have what an origin has since taken back, or the reverse, so both are kept.
  enum class source : std::uint8_t { mesh, store, edge };

  required_keys(const util::scheduler& clock, cluster::keys& own) : clock_(clock), own_(own) {}

  /// What this node's keys require of other nodes.
  [[nodiscard]] status_report own_report() const;
  /// Another node has said so. An edge's word stands only until an origin speaks.
  void hear(node_id node, const status_report& said, source from = source::mesh);
  /// Renews the lease as of when that was sent, since it may have lain unread while this node was frozen.
  /// `now_ms` is cluster time.
  void renew(const status_report& said, std::optional<millis> now_ms);
  [[nodiscard]] bool missed() const;
  [[nodiscard]] bool leased() const;
  /// Why the node cannot judge this bearer token. Empty if it can.
  [[nodiscard]] std::string_view doubt_about(std::string_view token) const;

 private:
  const util::scheduler& clock_;
  cluster::keys& own_;
  std::map<std::pair<node_id, source>, std::uint32_t> by_node_;
  std::optional<millis> renewed_ms_;
};

}  // namespace touchline::admin
