// Small, latest-wins messages that ride on heartbeats: within a site, up to the origins, and back down.
// A message is passed on once each time it is set, and may be lost, so its owner sets it again periodically.
#pragma once

#include <cstdint>
#include <functional>
#include <string>
#include <string_view>

#include "util/types.h"

namespace touchline::cluster {

/// Part of the wire format: never renumber.
enum class topic : std::uint8_t {
  sessions = 1,
  placement = 2,
  render = 3,
  status = 4,
  keys = 5,
  witness = 6,
  speed = 7
};

/// These broadcasts grow with the number of sites, and one origin's is as good as another's, so a site
/// listens to one origin for as long as that one speaks.
constexpr bool one_origin_suffices(topic about) {
  return about == topic::placement || about == topic::status;
}

using gossip_handler = std::function<void(node_id from, std::string_view bytes)>;

/// An edge's side. One handler a topic.
class gossip {
 public:
  virtual ~gossip() = default;

  /// Reaches every other machine of the site within about 400 ms. Keep it to tens of bytes.
  virtual void tell_site(topic about, std::string bytes) = 0;
  virtual void on_site_message(topic about, gossip_handler handler) = 0;

  /// Reaches every origin within about 700 ms.
  virtual void tell_origins(topic about, std::string bytes) = 0;
  /// What an origin announced. Broadcasts can come from any origin, and out of order.
  virtual void on_broadcast(topic about, gossip_handler handler) = 0;

  /// A hint: this machine of our own site has been heard of in about the last second. True of this node.
  [[nodiscard]] virtual bool alive(node_id peer) const = 0;
};

/// An origin's side. One handler a topic.
class broadcaster {
 public:
  virtual ~broadcaster() = default;

  virtual void on_report(topic about, gossip_handler handler) = 0;
  /// Goes down with the next heartbeat, to every edge.
  virtual void announce(topic about, std::string bytes) = 0;
};

}  // namespace touchline::cluster
