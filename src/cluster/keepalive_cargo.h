// What rides on keepalives, so that a fallback gets one message at each tick, whatever else there is for it.
#pragma once

#include <string>
#include <string_view>

#include "util/types.h"

namespace touchline::cluster {

/// An edge's keepalives are this far apart on average, however many peers get them. So are the messages of
/// the rounds that cannot wait for their turn.
constexpr millis message_spacing_ms = 25;

class keepalive_cargo {
 public:
  virtual ~keepalive_cargo() = default;

  /// All that is waiting for that peer, whose keepalive leaves now. The next is due in `period_ms`.
  virtual std::string load(node_id to, millis period_ms) = 0;
  virtual void unload(node_id from, std::string_view bytes) = 0;
  /// At each tick: what the keepalives that come here say of the network (panic.h).
  virtual void note_panic(bool panicking) = 0;
};

}  // namespace touchline::cluster
