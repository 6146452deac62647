// What the server makes of a request's head, in any version of HTTP.
#pragma once

#include "http/content_coding.h"
#include "http/http_reader.h"
#include "http/messages.h"

namespace touchline::http {

method method_named(std::string_view name);
request request_from(const http_message& message, std::string_view body, const io::ip_address& peer = {});
/// A body that was encoded twice is not supported.
content_coding coding_of(const http_message& head);

inline bool allows_any_origin(const http_message& head) {
  return head.target.starts_with("/v1");
}

/// Any other OPTIONS is for the handler, since load balancers check health with it.
bool is_preflight(const http_message& head);

}  // namespace touchline::http
