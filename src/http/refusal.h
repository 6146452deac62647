// The errors that the server sends by itself, without a handler. The connection closes after each.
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
};

/// Makes every reason's counter exist before its first event.
void register_refusal_metrics();
void count_refusal(refusal reason);
/// A request whose client had given up before it was read.
void count_abandoned();
int status_of(refusal reason);
std::string detail_of(refusal reason, const http_server_options& limits);
/// The whole response.
std::string refusal_response(refusal reason, const http_server_options& limits, std::string_view date_line,
                             bool head_only = false);

}  // namespace touchline::http
