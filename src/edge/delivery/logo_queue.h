// Logos wait here for time that segments leave spare on the link. A new one is fetched by every viewer at
// once, and can be larger than a segment.
#pragma once

#include <deque>
#include <functional>

#include "congestion/send_window.h"

namespace touchline::edge {

class logo_queue {
 public:
  /// It is given null if the logo's turn has not come in time.
  using sender = std::function<void(const shared_bytes&)>;

  logo_queue(util::scheduler& clock, congestion::send_window& window)
      : clock_(clock), window_(window), timer_(clock, util::priority::handshakes) {}

  void add(shared_bytes logo, sender send);

 private:
  struct waiting {
    shared_bytes logo;
    sender send;
    millis since_ms = 0;
  };

  void send_some();

  util::scheduler& clock_;
  congestion::send_window& window_;
  std::deque<waiting> waiting_;
  util::timer timer_;
};

}  // namespace touchline::edge
