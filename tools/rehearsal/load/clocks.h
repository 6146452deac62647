// Puts a worker's own times, and the servers' Touchline-Arrived, on the coordinator's clock. On one host
// there is one clock, and nothing is measured or corrected.
#pragma once

#include <map>
#include <optional>

#include "http/http_client.h"
#include "rehearsal/load/clock_offset.h"
#include "rehearsal/name_table.h"

namespace touchline::rehearsal {

class clocks {
 public:
  /// `coordinator` is null on one host.
  clocks(io::loop& owner, http::http_client& http, const name_table& names, const clock_offset* coordinator);

  [[nodiscard]] millis now_ms() const { return from_own(loop_.wall_ms()); }
  [[nodiscard]] millis from_own(millis own_ms) const {
    return coordinator_ == nullptr ? own_ms : own_ms + coordinator_->ahead_ms();
  }
  /// Nothing until that node's clock has been measured, which this starts.
  std::optional<millis> from_server(node_index node, millis server_ms);
  /// Starts measuring a node's clock, and goes on for the rest of the run.
  void follow(node_index node);

  [[nodiscard]] millis own_error_ms() const { return coordinator_ == nullptr ? 0 : coordinator_->error_ms(); }
  /// Of the nodes in these sites. An arrival may have been stamped by any machine of the site, so this
  /// includes how far their clocks disagree.
  [[nodiscard]] millis server_error_ms(const std::vector<site_id>& sites) const;

 private:
  void probe(node_index node, int times);

  io::loop& loop_;
  http::http_client& http_;
  const name_table& names_;
  const clock_offset* coordinator_;
  std::map<node_index, clock_offset> servers_;
  util::timer timer_;
};

}  // namespace touchline::rehearsal
