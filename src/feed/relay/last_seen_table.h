// When each node was last heard of, directly or through another's list.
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
  void merge(const wire::last_seen_list& last_seen);

  /// By the monotonic clock.
  [[nodiscard]] std::optional<millis> last_ms(node_id node) const;
  /// Time for which this node was stalled does not count.
  [[nodiscard]] bool within(node_id node, millis span_ms) const;
  /// Those heard of in the last two seconds.
  [[nodiscard]] wire::last_seen_list last_seen() const;

 private:
  struct sighting {
    millis at_ms = 0;
    millis running_ms = 0;
  };

  const util::scheduler& clock_;
  absl::btree_map<node_id, sighting> last_;
};

}  // namespace touchline::feed
