#include "http/refusal.h"

#include <array>

#include "http/http_reader.h"
#include "http/response_head.h"
#include "util/json.h"
#include "util/log.h"
#include "util/metrics.h"

namespace touchline::http {
namespace {

struct refusal_text {
  std::string_view label;
  int status;
  std::string_view detail;  // may name {head} and {body}, the limits in bytes
  std::string_view headers;
};

constexpr std::string_view retry_soon = "Retry-After: 1\r\n";

constexpr std::array<refusal_text, 14> refusal_texts{{
    {"malformed", 400,
     "This is not valid HTTP/1.1. Check the request line, Host, the other headers and the body's length."},
    {"not_tls", 400,
     "This port serves HTTPS, and the request came as plain HTTP. Start the URL with https://."},
    {"head_too_large", 431,
     "The request line and headers are over {head} bytes. Send fewer or shorter ones."},
    {"body_too_large", 413, "The body is over {body} bytes. Send less in each request."},
    {"unsupported_encoding", 415,
     "This node cannot decode that Content-Encoding. Send the body as it is, or with gzip or deflate.",
     "Accept-Encoding: gzip, deflate\r\n"},
    {"corrupt_encoding", 400,
     "The body does not decompress as its Content-Encoding says. Send all of it, or leave that header out."},
    {"slow_request", 408, "The request arrived too slowly. Send it again, without pauses."},
    {"slow_reader", 408, "The answer was read too slowly. Ask again, and read it without pauses."},
    {"out_of_date", 503, "The answer went out of date on its way. Ask again."},
    {"unanswered", 503, "This node did not find an answer in time. Ask again, or ask another node.",
     retry_soon},
    {"handler_failed", 500, "This node failed on the request, and has logged why. Ask another node."},
    {"out_of_buffers", 503, "This node holds too many unfinished requests. Ask again, or ask another node.",
     retry_soon},
    {"out_of_connections", 503, "This node has no room for another connection. Ask another node.",
     retry_soon},
    {"frame_flood", 429, "Too many HTTP/2 frames led to no response. Send fewer."},
}};

const refusal_text& text_of(refusal reason) {
  return refusal_texts.at(static_cast<std::size_t>(reason));
}

prometheus::Counter& counter_for(const refusal_text& text) {
  return util::counter("touchline_http_refusals_total",
                       "Requests and connections that the HTTP server rejected.",
                       {{"reason", std::string(text.label)}});
}

prometheus::Counter& abandoned_counter() {
  static auto& counter = util::counter("touchline_http_abandoned_total",
                                       "Requests whose clients had given up before they were read.");
  return counter;
}

}  // namespace

void count_abandoned() {
  abandoned_counter().Increment();
}

void register_refusal_metrics() {
  abandoned_counter();
  for (const refusal_text& text : refusal_texts) {
    counter_for(text);
  }
}

void count_refusal(refusal reason) {
  counter_for(text_of(reason)).Increment();
  log::warn("HTTP request refused", {{"reason", text_of(reason).label}});
}

int status_of(refusal reason) {
  return text_of(reason).status;
}

std::string detail_of(refusal reason, std::size_t max_body_bytes) {
  return fmt::format(fmt::runtime(text_of(reason).detail), fmt::arg("head", max_head_bytes),
                     fmt::arg("body", max_body_bytes));
}

void respond_with(refusal reason, std::size_t max_body_bytes, const response_handle& reply) {
  reply.problem(status_of(reason), detail_of(reason, max_body_bytes), text_of(reason).headers);
}

std::string refusal_response(refusal reason, std::size_t max_body_bytes, std::string_view date_line,
                             bool head_only) {
  const refusal_text& text = text_of(reason);
  const std::string body = problem_body(text.status, detail_of(reason, max_body_bytes), util::json::object());
  head_buffer head;
  format_head({.status = text.status, .content_type = problem_type, .headers = text.headers, .body = body},
              {}, date_line, head);
  return fmt::to_string(head) + (head_only ? "" : body);
}

}  // namespace touchline::http
