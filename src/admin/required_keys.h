// Whether a node has missed a rotation of the keys. Such a node would sign what the others refuse, refuse
// what they sign, and accept retired tokens, so it takes no viewer and judges no token until it has its keys.
// One that lacks only a `finish` has all that the others use, and retires the old value by itself. So it
// takes a token's old value only while it would hear of that `finish`.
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

class required_keys {
 public:
  /// etcd may still have what an origin has since taken back, or the reverse, so both are kept.
  enum class source : std::uint8_t { mesh, store };

  required_keys(const util::scheduler& clock, cluster::keys& own) : clock_(clock), own_(own) {}

  /// An origin has said what its `keys::required_generation` and `keys::finished_secret` are.
  void hear(node_id origin, const status_report& said, source from = source::mesh);
  [[nodiscard]] bool missed() const;
  /// Why the node cannot judge this bearer token. Empty if it can.
  [[nodiscard]] std::string_view doubt_about(std::string_view token) const;

 private:
  const util::scheduler& clock_;
  cluster::keys& own_;
  std::map<std::pair<node_id, source>, std::uint32_t> by_origin_;
  std::optional<millis> heard_ms_;
};

}  // namespace touchline::admin
