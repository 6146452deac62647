// The requests about a session that are not video: joining, preferences, acknowledgements and leaving.
#pragma once

#include <cmath>
#include <string>

#include "edge/edge_context.h"
#include "model/types.h"

namespace touchline::edge {

class session_routes {
 public:
  explicit session_routes(const edge_context& edge);

  /// The member token has been checked.
  void join(const feed::match& match, std::string_view body, http::response_handle reply);
  void put_preferences(const session_request& asked);
  void get_preferences(const session_request& asked);
  void post_acks(const session_request& asked);
  void leave(const session_request& asked);

  [[nodiscard]] std::uint64_t joins() const { return std::llround(joined_.Value()); }
  [[nodiscard]] std::uint64_t joins_refused() const { return std::llround(refused_.Value()); }

 private:
  void place(const feed::match& match, combination choice, http::response_handle reply);
  void welcome(const feed::match& match, const placement::placed& place,
               const http::response_handle& reply) const;

  edge_context edge_;
  prometheus::Counter& joined_;
  prometheus::Counter& refused_;
};

}  // namespace touchline::edge
