// A network between addresses of this host, with delay and one shared queue. Routing rules send their packets
// out through a TUN device, and threads put each back when it is due, or drop it. So TCP measures the round
// trip, and a sender learns of a drop only as it would of one at a distant router.
// It works only in a private network, which can have one.
#pragma once

#include <atomic>
#include <chrono>
#include <functional>
#include <string>
#include <thread>
#include <vector>

#include "local/shared_queue.h"
#include "local/tunnel_packet.h"

namespace touchline::local {

struct packet_path {
  std::chrono::microseconds delay{};
  bool queued = false;               // it passes the shared queue first
  shared_queue* own_line = nullptr;  // and then this one
};

struct delay_line_options {
  /// What goes through the line, each as `ip rule` selects it: "from 127.200.0.0/13".
  std::vector<std::string> selectors;
  /// Runs on the line's threads.
  std::function<packet_path(ipv4_address from, ipv4_address to)> path;
};

class delay_line {
 public:
  static constexpr const char* device = "line";

  /// Throws if it cannot be set up. The queue outlives it.
  delay_line(delay_line_options options, shared_queue& queue);

  /// The longest that a packet was held beyond its time, since the last call.
  double take_lag_ms() { return static_cast<double>(lag_us_.exchange(0)) / 1000; }
  [[nodiscard]] double cpu_s();

 private:
  class lane;

  delay_line_options options_;
  shared_queue& queue_;
  std::atomic<std::int64_t> lag_us_ = 0;
  std::vector<std::jthread> threads_;
};

}  // namespace touchline::local
