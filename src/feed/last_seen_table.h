// When each node was last heard of, directly or through another's roll call.
#pragma once

#include <absl/container/btree_map.h>

#include <optional>

#include "feed/wire.pb.h"
#include "util/scheduler.h"

namespace touchline::feed {

class last_seen_table {
 public:
  explicit last_seen_table(const util::scheduler& clock) : clock_(clock) {}

  void heard(node_id node, millis age_ms = 0);
  void merge(const wire::roll_call& roll);

  [[nodiscard]] std::optional<millis> last_ms(node_id node) const;
  [[nodiscard]] bool within(node_id node, millis span_ms) const;
  /// Those heard of in the last two seconds.
  [[nodiscard]] wire::roll_call roll() const;

 private:
  const util::scheduler& clock_;
  absl::btree_map<node_id, millis> last_ms_;
};

}  // namespace touchline::feed
