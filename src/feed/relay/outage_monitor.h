// Whether an edge's viewers would be better off elsewhere when it lacks the live feed.
#pragma once

#include <functional>

namespace touchline::feed {

class outage_monitor {
 public:
  virtual ~outage_monitor() = default;

  /// This node lacks the live feed and others may have it, so its viewers should move. A node that is neither
  /// current nor cut off hears from other sites that they lack the feed too: the origins are slow or down,
  /// and moving cannot help.
  [[nodiscard]] virtual bool cut_off() const = 0;
  /// Runs when current() or cut_off() has changed, once any heartbeats that were waiting have been read.
  virtual void watch_feed(std::function<void()> on_change) = 0;
};

}  // namespace touchline::feed
