// A request or a response as one write on a simulated connection: a first line, header lines, and a body.
#pragma once

#include <absl/container/inlined_vector.h>
#include <fmt/format.h>

#include "http/http_fields.h"

namespace touchline::testing {

/// Of a TLS handshake: the client's first message, and the server's answer with its certificate.
constexpr std::size_t client_hello_bytes = 500;
constexpr std::size_t server_hello_bytes = 1500;

struct http_text {
  static std::string write(std::string_view first_line, std::string_view headers, std::string_view body) {
    return fmt::format("{}\r\n{}\r\n{}", first_line, headers, body);
  }

  /// Its views point into the text.
  explicit http_text(std::string_view text) : body(text), first_line(take_line()) {
    for (std::string_view line = take_line(); !line.empty(); line = take_line()) {
      fields.push_back({line.substr(0, line.find(':')), line.substr(line.find(':') + 2)});
    }
  }

  std::string_view body;
  std::string_view first_line;
  absl::InlinedVector<http::http_field, 12> fields;

 private:
  std::string_view take_line() {
    const std::string_view line = body.substr(0, body.find('\r'));
    body.remove_prefix(line.size() + 2);
    return line;
  }
};

}  // namespace touchline::testing
