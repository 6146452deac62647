// Where workers reach the coordinator. It decrypts each report and hands it to the registry of its match.
// It also tells anybody when second 0 is, so that hosts can time the faults that they apply to themselves.
#pragma once

#include <string>
#include <vector>

#include "http/http_server.h"
#include "rehearsal/coordinator/message_cipher.h"
#include "rehearsal/coordinator/worker_registry.h"

namespace touchline::rehearsal {

class worker_server {
 public:
  worker_server(io::loop& owner, const std::string& listen, std::string_view operator_token);

  [[nodiscard]] std::uint16_t port() const { return server_.port(); }
  /// In the order of the matches' indexes. The registry must outlive the running of the loop.
  void add(worker_registry& match) { matches_.push_back(&match); }

  /// To the workers of every match.
  void broadcast(const wire::update& update);
  /// Of all matches together.
  [[nodiscard]] audience_now audience() const;

 private:
  void serve(const http::request& request, http::response_handle response);

  io::loop& loop_;
  message_cipher incoming_;
  message_cipher outgoing_;
  std::vector<worker_registry*> matches_;
  http::http_server server_;
};

}  // namespace touchline::rehearsal
