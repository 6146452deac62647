// The bytes that the server puts in front of a body.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <nlohmann/json_fwd.hpp>
#include <string>
#include <string_view>

#include "http/messages.h"

namespace touchline::http {

/// What a request decides about the form of its response.
struct response_style {
  bool cors = true;
  bool head_only = false;
  bool keep_alive = false;
  bool chunks = false;  // are understood; if not, only the connection's end can end a streamed body
};

using head_buffer = fmt::basic_memory_buffer<char, 1024>;

/// The `Date` header, with its CRLF.
std::string format_date_line(millis unix_ms);
/// Whole lines, each ending in CRLF.
void format_fields(const response& content, response_style style, std::string_view date_line,
                   head_buffer& into);
/// The same as an HTTP/1.1 head.
void format_head(const response& content, response_style style, std::string_view date_line,
                 head_buffer& into);
bool status_has_body(int status);

constexpr std::string_view problem_type = "application/problem+json";
std::string problem_body(int status, std::string_view detail, const nlohmann::ordered_json& members);

response preflight_response();

}  // namespace touchline::http
