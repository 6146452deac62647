// The bytes that the server puts in front of a body, and the answers that it gives by itself.
#pragma once

#include <fmt/format.h>

#include <cstdint>
#include <optional>
#include <string>
#include <string_view>

#include "http/http_server.h"

namespace touchline::http {

/// What a request decides about the form of its answer.
struct answer_style {
  bool cors = true;
  bool head_only = false;
  bool keep_alive = false;
};

using head_buffer = fmt::basic_memory_buffer<char, 1024>;

void format_head(const response& answer, answer_style style, head_buffer& into);
bool status_has_body(int status);

constexpr std::string_view problem_type = "application/problem+json";
std::string problem_body(int status, std::string_view detail, std::optional<std::uint64_t> expected = {});

response preflight_answer();

/// Why the server itself turned a request or a connection away.
enum class refusal : std::uint8_t {
  malformed,
  head_too_large,
  body_too_large,
  slow_request,
  slow_reader,
  unanswered,
  handler_failed,
  out_of_buffers,
  out_of_connections,
};

void count_refusal(refusal reason);
/// The whole answer, after which the connection closes.
std::string refusal_answer(refusal reason, const http_server_options& limits, bool head_only = false);

}  // namespace touchline::http
