// The requests about a session that are not video: joining, preferences, acknowledgements and leaving.
#pragma once

#include <cmath>
#include <string>

#include "edge/services.h"

namespace touchline::edge {

class session_routes {
 public:
  explicit session_routes(const services& edge);

  /// The member token has been checked.
  void join(const feed::match& match, std::string_view body, net::exchange reply);
  void put_preferences(const session_request& asked);
  void get_preferences(const session_request& asked);
  void post_acks(const session_request& asked);
  void leave(const session_request& asked);

  [[nodiscard]] std::uint64_t joins() const { return std::llround(joined_.Value()); }
  [[nodiscard]] std::uint64_t joins_refused() const { return std::llround(refused_.Value()); }

 private:
  void place(const feed::match& match, combination choice, net::exchange reply);
  void welcome(const feed::match& match, const placement::placed& place, const net::exchange& reply) const;

  services edge_;
  prometheus::Counter& joined_;
  prometheus::Counter& refused_;
};

}  // namespace touchline::edge
