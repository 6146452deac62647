// The viewers' connections taken together, as the delivery path steers and measures them.
#pragma once

#include "http/http_server.h"
#include "io/processor_time.h"

namespace touchline::edge {

/// What is known of an edge's link beforehand. 0 is unknown.
struct link_rates {
  double own_mbit_s = 0;   // stated for this edge alone
  double site_mbit_s = 0;  // stated for its site, whose edges share it
  double card_mbit_s = 0;  // its share of the network card, which says nothing of the path beyond
};

/// The first six functions are those of http::http_server.
class viewer_link {
 public:
  virtual ~viewer_link() = default;

  virtual void defer_reading(millis for_ms, http::deferred which) = 0;
  virtual void limit_backlog(int connections, millis for_ms) = 0;
  virtual void let_in(double share) = 0;
  [[nodiscard]] virtual std::uint64_t callers_ignored() const = 0;
  virtual congestion::send_window& window() = 0;
  [[nodiscard]] virtual millis accept_wait_ms() const = 0;
  [[nodiscard]] virtual link_rates rates() const = 0;
  /// These three are since the start: the loop's own processor time, the times of its classes of
  /// work, and the connections that it has accepted.
  [[nodiscard]] virtual double processor_ms() const = 0;
  [[nodiscard]] virtual io::class_times times_by_class() const = 0;
  [[nodiscard]] virtual std::uint64_t connections_accepted() const = 0;
};

}  // namespace touchline::edge
