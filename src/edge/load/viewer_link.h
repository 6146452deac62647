// The viewers' connections taken together, as the delivery path steers and measures them.
#pragma once

#include "http/http_server.h"

namespace touchline::edge {

/// The first five functions are those of http::http_server.
class viewer_link {
 public:
  virtual ~viewer_link() = default;

  virtual void defer_reading(millis for_ms, http::deferred which) = 0;
  virtual void limit_backlog(int connections, millis for_ms) = 0;
  [[nodiscard]] virtual bool writers_busy() const = 0;
  virtual http::send_window& window() = 0;
  [[nodiscard]] virtual millis accept_wait_ms() const = 0;
  /// These two are since the start: the loop's own processor time, and the connections that it has accepted.
  [[nodiscard]] virtual double processor_ms() const = 0;
  [[nodiscard]] virtual std::uint64_t connections_accepted() const = 0;
};

}  // namespace touchline::edge
