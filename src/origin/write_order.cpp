#include "origin/write_order.h"

#include <fmt/format.h>

#include "admin/numbers.h"

namespace touchline::origin {

// The location is relative, since a proxy may have put its own prefix before the path.
write_order::write_order(const http::request& request)
    : location_(fmt::format("./{}?{}{}after=", request.path.substr(request.path.rfind('/') + 1),
                            request.query, request.query.empty() ? "" : "&")) {
  if (const std::optional<std::string> text = request.parameter("after")) {
    stated_ = true;
    after_ = admin::parse_number(*text);
  }
}

bool write_order::check(const http::response_handle& reply) const {
  if (stated_ && !after_) {
    reply.problem(
        400,
        "`after` must be the `epoch` that GET /v1/cluster gave, or for a match its `version` in GET "
        "/v1/matches.");
    return false;
  }
  return true;
}

void write_order::redirect(const http::response_handle& reply, std::uint64_t version) const {
  reply.problem(307,
                "Nothing has changed yet, since this request could undo a later one. Send it again to the "
                "Location, as 'curl -L' does.",
                fmt::format("Location: {}{}\r\n", location_, version));
}

}  // namespace touchline::origin
