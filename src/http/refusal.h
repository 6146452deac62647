// The errors that the server sends by itself, without a handler. In HTTP/1.1 the connection closes after
// each.
#pragma once

#include <cstdint>
#include <string>

#include "http/http_server.h"

namespace touchline::http {

enum class refusal : std::uint8_t {
  malformed,
  not_tls,
  head_too_large,
  body_too_large,
  unsupported_encoding,
  corrupt_encoding,
  slow_request,
  slow_reader,
  out_of_date,
  unanswered,
  handler_failed,
  out_of_buffers,
  out_of_connections,
  frame_flood,
};

/// Makes every reason's counter exist before its first event.
void register_refusal_metrics();
void count_refusal(refusal reason);
/// A request whose client had given up before it was read.
void count_abandoned();
int status_of(refusal reason);
std::string detail_of(refusal reason, std::size_t max_body_bytes);
void respond_with(refusal reason, std::size_t max_body_bytes, const response_handle& reply);
/// The whole response, in HTTP/1.1.
std::string refusal_response(refusal reason, std::size_t max_body_bytes, std::string_view date_line,
                             bool head_only = false);

}  // namespace touchline::http
