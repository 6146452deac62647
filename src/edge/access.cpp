#include "edge/access.h"

#include <fmt/format.h>

namespace touchline::edge {

void refuse_blacked_out(const http::response_handle& reply, country_code country) {
  reply.problem_with(
      403,
      country.known()
          ? fmt::format("This match may not be shown in your country ({}).", country.text())
          : "This match may be shown only in some countries, and the service cannot tell which you are in.",
      {{"blackout", true}, {"country", country.known() ? util::json(country.text()) : util::json()}});
}

}  // namespace touchline::edge
