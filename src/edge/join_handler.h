// A join, from the member's checked token to the session's URLs.
#pragma once

#include <cmath>

#include "auth/member_token.h"
#include "edge/edge_context.h"
#include "model/types.h"

namespace touchline::edge {

/// Answers 403 and returns false unless the filter allows the sponsor of the choice.
bool authorise_sponsor(const sponsor_filter& sponsors, const feed::match& match, combination choice,
                       const http::response_handle& reply);

class join_handler {
 public:
  explicit join_handler(const edge_context& edge);

  void join(const feed::match& match, const auth::member& member, std::string_view body,
            http::response_handle reply);

  [[nodiscard]] std::uint64_t joins() const { return std::llround(joined_.Value()); }
  [[nodiscard]] std::uint64_t joins_refused() const { return std::llround(refused_.Value()); }

 private:
  struct pending_join {
    session_claims claims;
    http::response_handle reply;
  };

  void place(const pending_join& join);
  void welcome(const pending_join& join, node_id machine);

  edge_context edge_;
  prometheus::Counter& joined_;
  prometheus::Counter& refused_;
};

}  // namespace touchline::edge
