// How many bytes all of a server's connections together may have on their way through the machine's link.
// TCP steers each connection alone, so hundreds that start at once overflow the link's queue, and what is
// lost or waits there includes heartbeats, leases and handshakes.
//
// The signal is the delay to the *first* acknowledgement of a body, beyond its connection's least round trip.
// The client's own link is idle when a body starts, so however slow it is, it adds little to that. A queue at
// this machine adds to everyone's, so the least delay of a round measures it.
#pragma once

#include <array>
#include <cstddef>
#include <limits>
#include <optional>

#include "util/types.h"

namespace touchline::http {

class congestion_window {
 public:
  struct sample {
    std::size_t in_flight = 0;  // bytes, when the body had just been sent
    millis round_trip_ms = 0;   // the connection's least
    millis delay_ms = 0;        // beyond that
  };

  void observe(const sample& seen, millis now_ms);

  [[nodiscard]] std::size_t bytes() const { return static_cast<std::size_t>(bytes_); }
  /// Where the link has lately been full, a window is spread over a round trip, since the link's queue may be
  /// smaller than the window. Otherwise 0.
  [[nodiscard]] double ms_per_byte() const;

 private:
  /// The samples of about one round trip.
  struct round {
    millis began_ms = 0;
    std::size_t samples = 0;
    std::size_t most_in_flight = 0;
    millis least_delay_ms = std::numeric_limits<millis>::max();
    millis least_trip_ms = std::numeric_limits<millis>::max();
  };

  /// Delay that every body of the last few seconds has had, even on an idle link, is not of our making.
  millis base_delay_ms(millis delay_ms, millis now_ms);
  void resize(const round& ended);

  double bytes_ = 4 << 20;
  double growth_ = 1;  // a round's, as a share of the window
  millis round_trip_ms_ = 0;
  std::optional<round> round_;

  std::array<std::optional<millis>, 2> base_delays_ms_;  // of this span and the last
  millis span_began_ms_ = 0;
};

}  // namespace touchline::http
