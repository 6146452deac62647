// One request at a time to whichever origin will answer it. On an error or a 5xx it goes to the next origin,
// and after 500 ms of silence to the next as well. It never gives up, and the origin that answered gets the
// next request first. Every request of the publishing API can be repeated, so the duplicates are harmless.
#pragma once

#include <functional>
#include <memory>
#include <string>
#include <vector>

#include "http/http_client.h"

namespace touchline::publishing {

struct origin_request {
  std::string verb;
  std::string target;
  std::string headers;
  std::string body;
};

class origin_client {
 public:
  /// It may send the next request.
  using callback = std::function<void(int status, const std::string& body)>;

  origin_client(io::loop& owner, const std::vector<std::string>& origins,
                const http::http_client_options& http);

  /// Only when it is not busy.
  void send(origin_request request, callback done);
  [[nodiscard]] bool busy() const { return done_ != nullptr; }

 private:
  struct route {
    std::string origin;
    std::unique_ptr<http::http_connection> connection;
    bool asking = false;
  };

  void ask_next();
  void on_response(std::size_t index, const http::client_response& response);

  std::vector<route> routes_;
  std::size_t next_ = 0;
  std::size_t failures_ = 0;  // of the present request
  origin_request request_;
  callback done_;
  util::timer patience_;
};

}  // namespace touchline::publishing
