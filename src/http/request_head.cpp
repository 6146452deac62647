#include "http/request_head.h"

#include <algorithm>

namespace touchline::http {

method method_named(std::string_view name) {
  if (name == "GET" || name == "HEAD") {
    return method::get;
  }
  if (name == "PUT") {
    return method::put;
  }
  if (name == "POST") {
    return method::post;
  }
  return name == "DELETE" ? method::del : method::other;
}

request request_from(const http_message& message, std::string_view body, const io::ip_address& peer) {
  const std::string_view path = message.target.substr(0, message.target.find('?'));
  return {.verb = method_named(message.method),
          .head_only = message.method == "HEAD",
          .path = path.empty() ? "/" : path,
          .query = message.target.substr(std::min(path.size() + 1, message.target.size())),
          .body = body,
          .fields = {message.fields.data(), message.fields.size()},
          .peer = peer};
}

content_coding coding_of(const http_message& head) {
  content_coding found = content_coding::identity;
  for (const http_field& field : head.fields) {
    if (same_ignoring_case(field.name, "Content-Encoding")) {
      found = found == content_coding::identity ? coding_named(field.value) : content_coding::unsupported;
    }
  }
  return found;
}

bool is_preflight(const http_message& head) {
  return head.method == "OPTIONS" &&
         (allows_any_origin(head) || !request_from(head, {}).header("Access-Control-Request-Method").empty());
}

}  // namespace touchline::http
