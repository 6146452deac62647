// The control loop's part in failover. It keeps the machine's opinion of its peers, reports that to each
// viewer loop's health_mirror, and sends keepalives for as long as all those loops answer.
//
// Silence is measured only here, since only this loop knows whether it was running and could have heard. So a
// report goes out at every keepalive, and often while a peer's silence is near what a loop would act on.
#pragma once

#include <vector>

#include "cluster/peer_health.h"
#include "edge/health/health_report.h"
#include "feed/relay/outage_monitor.h"
#include "util/mailbox.h"

namespace touchline::edge {

class health_mirror;

class health_source {
 public:
  /// All of these are the control loop's. `cargo` may be null.
  health_source(util::scheduler& clock, util::mailbox& inbox, rpc::transport& peers,
                const cluster::map_view& view, const cluster::gossip& site, feed::outage_monitor& outage,
                cluster::keepalive_cargo* cargo);

  /// For the control loop's other parts.
  cluster::peer_health& peers() { return health_; }

  // The rest is for the mirrors, on the control loop.

  [[nodiscard]] const util::address<health_source>& address() const { return self_.address(); }
  /// Gives the loop's number.
  std::size_t subscribe(util::address<health_mirror> to);
  void take_answer(std::size_t loop, loop_health said);

 private:
  struct viewer_loop {
    util::address<health_mirror> mirror;
    loop_health said;
    millis asked_ms = 0;  // on the clock that leaves out stalls
    bool has_answered = true;
  };

  void publish();
  [[nodiscard]] health_report report() const;
  [[nodiscard]] bool is_stalled(const viewer_loop& loop) const;
  void choose_keepalive_targets();

  const util::scheduler& clock_;
  const rpc::transport& transport_;
  const cluster::map_view& view_;
  const feed::outage_monitor& outage_;
  cluster::peer_health health_;
  std::vector<viewer_loop> loops_;
  util::timer publisher_;
  util::timer targets_timer_;
  util::addressee<health_source> self_;
};

}  // namespace touchline::edge
