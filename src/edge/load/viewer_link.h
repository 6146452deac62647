// The viewers' connections taken together, as the delivery path steers and measures them.
#pragma once

#include "http/http_server.h"

namespace touchline::edge {

/// Each function is that of http::http_server.
class viewer_link {
 public:
  virtual ~viewer_link() = default;

  virtual void defer_reading(millis for_ms, http::deferred which) = 0;
  virtual void limit_backlog(int connections, millis for_ms) = 0;
  [[nodiscard]] virtual bool writers_busy() const = 0;
  virtual http::send_window& window() = 0;
};

}  // namespace touchline::edge
