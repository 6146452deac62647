// Large answers that are no viewer's segment wait here for time that segments leave spare on the link: logos,
// which every viewer fetches at once, key frames, and the CDN's composites and old video.
#pragma once

#include <deque>
#include <functional>

#include "congestion/send_window.h"
#include "http/response_handle.h"

namespace touchline::edge {

class spare_queue {
 public:
  /// It is given false if the turn has not come in time.
  using sender = std::function<void(bool may_send)>;

  spare_queue(util::scheduler& clock, congestion::send_window& window)
      : clock_(clock), window_(window), timer_(clock, util::priority::handshakes) {}

  void add(std::size_t bytes, sender send, millis patience_ms = 10'000);

 private:
  struct waiting {
    std::size_t bytes = 0;
    sender send;
    millis until_ms = 0;
  };

  void send_some();

  util::scheduler& clock_;
  congestion::send_window& window_;
  std::deque<waiting> waiting_;
  util::timer timer_;
};

inline void refuse_for_link(const http::response_handle& reply) {
  reply.problem(503, "This machine's link has had no time to spare. Ask another edge.", "Retry-After: 1\r\n");
}

}  // namespace touchline::edge
