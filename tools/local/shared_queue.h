// A link with a drop-tail queue in front of it, as arithmetic: it says when each packet leaves, and holds
// none. Several threads may use it at once.
#pragma once

#include <chrono>
#include <cstdint>
#include <mutex>

namespace touchline::local {

/// Equal packets that arrive together, of which the last may be shorter. Sizes are as on the wire.
struct packet_train {
  std::size_t packets = 1;
  std::size_t packet_bytes = 0;
  std::size_t last_bytes = packet_bytes;
};

struct queue_counts {
  std::uint64_t packets = 0;  // that passed
  std::uint64_t bytes = 0;
  std::uint64_t dropped = 0;
  double longest_wait_ms = 0;
};

class shared_queue {
 public:
  using clock = std::chrono::steady_clock;
  struct passage {
    std::size_t packets = 0;  // from the front of the train; the rest are dropped
    clock::time_point leaves;
  };

  shared_queue(double mbit_s, double depth_ms) : mbit_s_(mbit_s), depth_(depth_ms) {}

  passage offer(const packet_train& train, clock::time_point now);
  /// For the packets that come from now on. The depth stays the same in time.
  void set_rate(double mbit_s);
  /// Since the last call.
  queue_counts take_counts();

 private:
  std::mutex mutex_;
  double mbit_s_;
  std::chrono::duration<double, std::milli> depth_;
  clock::time_point idle_from_;
  queue_counts counts_;
};

}  // namespace touchline::local
