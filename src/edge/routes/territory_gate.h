// Finds the country of each request, and keeps those who are blacked out (access.h) from joining.
#pragma once

#include "auth/member_token.h"
#include "auth/viewer_locator.h"
#include "edge/edge_context.h"
#include "util/metrics.h"

namespace touchline::edge {

class territory_gate {
 public:
  territory_gate(const edge_context& edge, const cluster::geo_settings& settings)
      : edge_(edge), locator_(edge.clock, settings) {}

  [[nodiscard]] country_code country_of(const http::request& request, country_code claimed = {}) const {
    return locator_.country_of(request, claimed);
  }
  [[nodiscard]] std::optional<io::ip_address> address_of(const http::request& request) const {
    return locator_.address_of(request);
  }
  /// Refuses the join, or runs `next`, now or later, with the member as its session's URL is to describe it.
  /// `located` is the request's own country.
  void pass(const feed::match& match, auth::member member, country_code located,
            const http::response_handle& reply, const std::function<void(const auth::member&)>& next,
            bool confirmed = false);

 private:
  edge_context edge_;
  auth::viewer_locator locator_;
  prometheus::Counter& refused_ = util::counter(
      "touchline_blackout_joins_total", "Joins that were refused from outside a match's territories.");
};

}  // namespace touchline::edge
