// The client's side of one HTTP/2 connection, by nghttp2, with one request at a time. It has no socket: its
// owner carries the bytes.
#pragma once

#include <deque>
#include <memory>
#include <string>
#include <utility>

#include "http/http_client.h"
#include "http/http_reader.h"

struct nghttp2_session;

namespace touchline::http {

class http2_caller {
 public:
  explicit http2_caller(std::size_t max_body_bytes);
  http2_caller(const http2_caller&) = delete;
  http2_caller& operator=(const http2_caller&) = delete;
  ~http2_caller() = default;

  /// The last request must have been answered. This one cannot be chunked.
  void send(const client_request& request, std::string_view scheme, std::string_view authority);
  /// Takes all of `input`. Trailers are among the response's fields.
  read_outcome read(std::string_view input, http_message& into);
  /// Either of those may leave frames to send.
  std::string take_output() { return std::exchange(output_, {}); }
  /// False once the server has said that it takes no more requests.
  [[nodiscard]] bool takes_requests() const;

 private:
  struct callbacks;
  struct exchange {
    std::string request_body;
    std::size_t sent_bytes = 0;
    int status = 0;
    std::deque<std::pair<std::string, std::string>> fields;
    std::size_t field_bytes = 0;
    std::string body;
    read_outcome outcome = read_outcome::incomplete;
    bool closed = false;  // in both directions
  };

  void make_frames();

  std::size_t max_body_bytes_;
  std::string output_;
  exchange open_;
  std::unique_ptr<nghttp2_session, void (*)(nghttp2_session*)> session_;
};

}  // namespace touchline::http
