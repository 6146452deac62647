// Somebody else's endless download through a bottleneck. Like TCP, it sends more until it loses a packet.
#pragma once

#include "support/simulated_socket.h"

namespace touchline::testing {

/// It must stay where it is for as long as the world runs.
class simulated_download {
 public:
  simulated_download(fake_world& world, bottleneck& link) : world_(world), link_(link) { send_some(); }

 private:
  void send_some() {
    constexpr millis round_trip_ms = 30;
    for (; in_flight_ < window_; ++in_flight_) {
      const millis sent_ms = world_.now_ms();
      const auto at_ms = link_.carry(sent_ms, 3000);
      world_.at(std::lround(at_ms.value_or(link_.free_ms)) + round_trip_ms + world_.between(0, 10),
                [=, this] {
                  --in_flight_;
                  if (at_ms) {
                    window_ += 1 / window_;
                  } else if (sent_ms > cut_ms_) {
                    window_ *= 0.7;
                    cut_ms_ = world_.now_ms();
                  }
                  send_some();
                });
    }
  }

  fake_world& world_;
  bottleneck& link_;
  double window_ = 10;  // packets
  int in_flight_ = 0;
  millis cut_ms_ = 0;
};

}  // namespace touchline::testing
