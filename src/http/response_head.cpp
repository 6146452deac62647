#include "http/response_head.h"

#include <array>
#include <boost/beast/http/status.hpp>

#include "http/http_reader.h"
#include "util/json.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::http {
namespace {

constexpr std::string_view cors_headers =
    "Access-Control-Allow-Origin: *\r\n"
    "Access-Control-Expose-Headers: Touchline-Arrived, Touchline-Acked, Touchline-Node, Touchline-Site, "
    "Retry-After, Location\r\n";

constexpr std::string_view preflight_headers =
    "Access-Control-Allow-Methods: GET, HEAD, PUT, POST, DELETE, OPTIONS\r\n"
    "Access-Control-Allow-Headers: Authorization, Content-Type, Range, Touchline-Time, CMCD-Object, "
    "CMCD-Request, CMCD-Session, CMCD-Status, *\r\n"
    "Access-Control-Max-Age: 86400\r\n";

struct refusal_text {
  std::string_view label;
  int status;
  std::string_view detail;  // may name {head} and {body}, the limits in bytes
};

constexpr std::array<refusal_text, 9> refusal_texts{{
    {"malformed", 400,
     "This is not valid HTTP/1.1. Check the request line, the headers and the body's length."},
    {"head_too_large", 431,
     "The request line and headers are over {head} bytes. Send fewer or shorter ones."},
    {"body_too_large", 413, "The body is over {body} bytes. Send less in each request."},
    {"slow_request", 408, "The request arrived too slowly. Send it again, without pauses."},
    {"slow_reader", 408, "The answer was read too slowly. Ask again, and read it without pauses."},
    {"unanswered", 503, "This node did not find an answer in time. Ask again, or ask another node."},
    {"handler_failed", 500, "This node failed on the request, and has logged why. Ask another node."},
    {"out_of_buffers", 503, "This node holds too many unfinished requests. Ask again, or ask another node."},
    {"out_of_connections", 503, "This node has no room for another connection. Ask another node."},
}};

const refusal_text& text_of(refusal reason) {
  return refusal_texts.at(static_cast<std::size_t>(reason));
}

std::string_view reason_phrase(int status) {
  return boost::beast::http::obsolete_reason(boost::beast::http::int_to_status(status));
}

void append(head_buffer& into, std::initializer_list<std::string_view> parts) {
  for (const std::string_view part : parts) {
    into.append(part);
  }
}

std::string_view digits(const fmt::format_int& number) {
  return {number.data(), number.size()};
}

}  // namespace

bool status_has_body(int status) {
  return status != 204 && status != 304;
}

void format_head(const response& answer, answer_style style, head_buffer& into) {
  append(into,
         {"HTTP/1.1 ", digits(fmt::format_int(answer.status)), " ", reason_phrase(answer.status), "\r\n"});
  if (!answer.content_type.empty()) {
    append(into, {"Content-Type: ", answer.content_type, "\r\n"});
  }
  if (status_has_body(answer.status)) {
    const std::size_t length = answer.body.size() + (answer.tail ? answer.tail->size() : 0);
    append(into, {"Content-Length: ", digits(fmt::format_int(length)), "\r\n"});
  }
  append(into, {style.cors ? cors_headers : "", style.keep_alive ? "" : "Connection: close\r\n",
                answer.headers, "\r\n"});
}

std::string problem_body(int status, std::string_view detail, std::optional<std::uint64_t> expected) {
  util::json problem{
      {"type", "about:blank"}, {"title", reason_phrase(status)}, {"status", status}, {"detail", detail}};
  if (expected) {
    problem["expected"] = *expected;
  }
  return util::dump(problem);
}

response preflight_answer() {
  return {.status = 204, .headers = preflight_headers};
}

void count_refusal(refusal reason) {
  const std::string_view label = text_of(reason).label;
  util::counter("touchline_http_refusals_total", "Requests and connections that the HTTP server turned away.",
                {{"reason", std::string(label)}})
      .Increment();
  log::warn("HTTP request refused", {{"reason", label}});
}

std::string refusal_answer(refusal reason, const http_server_options& limits, bool head_only) {
  const refusal_text& text = text_of(reason);
  const std::string body =
      problem_body(text.status, fmt::format(fmt::runtime(text.detail), fmt::arg("head", max_head_bytes),
                                            fmt::arg("body", limits.max_body_bytes)));
  head_buffer head;
  format_head({.status = text.status,
               .content_type = problem_type,
               .headers = text.status == 503 ? "Retry-After: 1\r\n" : "",
               .body = body},
              {}, head);
  return fmt::to_string(head) + (head_only ? "" : body);
}

}  // namespace touchline::http
