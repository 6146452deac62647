// The budget for new connections, which holds against players that keep none.
//
// A player that times out hangs up and dials again, and each dial costs the network several segments' worth
// of packets. Once the network is short, that alone can keep it so. The door then has the kernel ignore SYNs
// at random, so that those which pass are few enough to be served and to stay. An ignored SYN costs one
// packet.
//
// It goes by SYNs, since most of a storm's handshakes are given up before they could be accepted. The kernel
// counts only those that it ignores, so a few are ignored even within the budget.
//
// Each viewer loop has a listener and a door of its own. The kernel spreads callers evenly over them.
//
// It is tight from the start of a panic until callers are within the budget. At other times it is wide open,
// since a surge and a lost site's viewers need a burst. A short processor needs no rate: the queue of callers
// is then kept short (load_controller::limit_backlog). See journal/door.md.
#pragma once

#include <functional>

#include "edge/load/viewer_link.h"
#include "util/metrics.h"

namespace touchline::edge {

class door {
 public:
  /// What the door goes by.
  struct conditions {
    std::uint32_t viewers = 0;
    bool panicking = false;  // as cluster::peer_health says
    std::size_t doors = 1;   // on this machine
  };

  door(util::scheduler& clock, viewer_link& link, std::function<conditions()> read);

 private:
  void review();

  const util::scheduler& clock_;
  viewer_link& link_;
  std::function<conditions()> read_;
  double share_ = 1;  // of SYNs, that pass
  millis tight_until_ms_ = 0;
  millis longest_until_ms_ = 0;
  // At the last review.
  std::uint64_t ignored_ = 0;
  millis reviewed_ms_;
  // Their ratio is the rate of SYNs. Both fade.
  double lately_ignored_ = 0;
  double lately_shut_s_ = 0;
  util::timer reviewer_;
  prometheus::Gauge& share_gauge_ = util::summed_gauge(
      "touchline_door_open_ratio",
      "The share of new connections that this edge lets in: 1 unless the network is short.");
};

}  // namespace touchline::edge
