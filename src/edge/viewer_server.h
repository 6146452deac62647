// A viewer loop with its sockets: one of the HTTP servers that share the edge's port.
#pragma once

#include "edge/load/kept_withdrawals.h"
#include "edge/viewer_loop.h"
#include "http/server_group.h"
#include "io/stolen_time.h"

namespace touchline::edge {

/// How many files the process may have open.
std::uint64_t file_limit();

class viewer_server final : viewer_link {
 public:
  /// Make it on the loop's thread, before any loop runs.
  viewer_server(const control_parts& control, loop_index place, io::loop& events,
                std::shared_ptr<http::server_group> group);

  viewer_loop& viewers() { return viewers_; }

 private:
  void defer_reading(millis for_ms, http::deferred which) override { server_.defer_reading(for_ms, which); }
  void limit_backlog(int connections, millis for_ms) override { server_.limit_backlog(connections, for_ms); }
  void let_in(double share) override { server_.let_in(share); }
  [[nodiscard]] std::uint64_t callers_ignored() const override { return server_.callers_ignored(); }
  congestion::send_window& window() override { return server_.window(); }
  [[nodiscard]] millis accept_wait_ms() const override { return server_.accept_wait_ms(); }
  [[nodiscard]] link_rates rates() const override { return rates_; }
  [[nodiscard]] io::class_times times_by_class() const override { return io::thread_times_by_class(); }
  [[nodiscard]] double processor_ms() const override { return io::thread_cpu_ms(); }
  [[nodiscard]] std::uint64_t connections_accepted() const override { return server_.connections_accepted(); }

  link_rates rates_;
  io::stolen_time stolen_;
  util::timer stolen_time_reader_;
  mirror mirror_;             // all that this loop sees of the feed, the map, the keys and the time
  http::http_server server_;  // before the rest, so that it outlives every response handle
  viewer_loop viewers_;
  kept_withdrawals withdrawals_;
};

}  // namespace touchline::edge
