#include "http/response_head.h"

#include <fmt/chrono.h>

#include <boost/beast/http/status.hpp>

#include "util/json.h"

namespace touchline::http {
namespace {

constexpr std::string_view cors_start =
    "Access-Control-Allow-Origin: *\r\n"
    "Access-Control-Expose-Headers: Touchline-Arrived, Touchline-Acked";

constexpr std::string_view preflight_headers =
    "Access-Control-Allow-Methods: GET, HEAD, PUT, POST, DELETE, OPTIONS\r\n"
    "Access-Control-Allow-Headers: Authorization, Content-Type, Range, Touchline-Time, CMCD-Object, "
    "CMCD-Request, CMCD-Session, CMCD-Status, *\r\n"
    "Access-Control-Max-Age: 86400\r\n";

std::string_view reason_phrase(int status) {
  return boost::beast::http::obsolete_reason(boost::beast::http::int_to_status(status));
}

template <class... Parts>
void append(head_buffer& into, const Parts&... parts) {
  const std::size_t size_before = into.size();
  into.resize((size_before + ... + std::string_view(parts).size()));
  char* end = into.begin() + size_before;
  ((end += std::string_view(parts).copy(end, std::string_view::npos)), ...);
}

/// Exposes only the headers that this response has, since every byte of a segment's head is sent to every
/// viewer.
void append_cors(head_buffer& into, std::string_view lines) {
  append(into, cors_start);
  for (std::size_t end = 0; (end = lines.find('\n')) != std::string_view::npos;
       lines.remove_prefix(end + 1)) {
    const std::string_view name = lines.substr(0, lines.find(':'));
    if (name.starts_with("Touchline-") ? name != "Touchline-Arrived" && name != "Touchline-Acked"
                                       : name == "Retry-After" || name == "Location") {
      append(into, ", ", name);
    }
  }
  append(into, "\r\n");
}

std::string_view digits(const fmt::format_int& number) {
  return {number.data(), number.size()};
}

}  // namespace

bool status_has_body(int status) {
  return status != 204 && status != 304;
}

std::string format_date_line(millis unix_ms) {
  return fmt::format("Date: {:%a, %d %b %Y %H:%M:%S} GMT\r\n", fmt::gmtime(unix_ms / 1000));
}

void format_fields(const response& content, response_style style, std::string_view date_line,
                   head_buffer& into) {
  append(into, date_line);
  if (!content.content_type.empty()) {
    append(into, "Content-Type: ", content.content_type, "\r\n");
  }
  if (status_has_body(content.status) && content.source) {
    append(into, style.chunks ? "Transfer-Encoding: chunked\r\n" : "");
  } else if (status_has_body(content.status)) {
    append(into, "Content-Length: ", digits(fmt::format_int(content.body_bytes())), "\r\n");
  }
  // A cache may keep a 404 or a 410 that does not forbid it, and serve it after the segment has appeared.
  if (content.status >= 400 && content.headers.find("Cache-Control:") == std::string_view::npos) {
    append(into, no_store);
  }
  if (style.cors) {
    append_cors(into, content.headers);
  }
  append(into, style.keep_alive ? "" : "Connection: close\r\n", content.headers);
}

void format_head(const response& content, response_style style, std::string_view date_line,
                 head_buffer& into) {
  append(into, "HTTP/1.1 ", digits(fmt::format_int(content.status)), " ", reason_phrase(content.status),
         "\r\n");
  format_fields(content, style, date_line, into);
  append(into, "\r\n");
}

std::string problem_body(int status, std::string_view detail, const util::json& members) {
  util::json problem{
      {"type", "about:blank"}, {"title", reason_phrase(status)}, {"status", status}, {"detail", detail}};
  problem.update(members);
  return util::dump(problem);
}

response preflight_response() {
  return {.status = 204, .headers = preflight_headers};
}

}  // namespace touchline::http
