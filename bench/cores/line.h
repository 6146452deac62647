// A light viewer's way to one server: a connection for each request that is open in HTTP/1.1, or one for all
// of them in HTTP/2, as a browser has. Only the two ends of a body are kept, which is where the viewer boxes
// are.
#pragma once

#include <functional>
#include <memory>
#include <string>

#include "http/http_client.h"

namespace touchline::bench {

struct light_answer {
  int status = 0;  // 0 if none came
  millis arrived_ms = 0;
  millis pause_ms = 0;
  std::string start;
  std::string end;

  void add_field(std::string_view name, std::string_view value);
  void add_body(std::string_view bytes);
  /// What follows the last `before` in the body, up to `until`.
  [[nodiscard]] std::string text_after(std::string_view before, char until) const;
};

class line {
 public:
  using callback = std::function<void(const light_answer&)>;

  virtual ~line() = default;

  /// `done` may ask again, but must not destroy the line.
  virtual void ask(const http::client_request& request, callback done) = 0;
};

std::unique_ptr<line> http1_line(io::loop& owner, const std::string& origin,
                                 const std::shared_ptr<io::tls_client>& tls);
std::unique_ptr<line> http2_line(io::loop& owner, const std::string& origin, const io::tls_client& tls);

}  // namespace touchline::bench
