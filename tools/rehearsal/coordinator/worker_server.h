// Where workers reach the coordinator. It decrypts each report and hands it to the registry of its match.
// It also tells anybody when second 0 is, and which faults have been announced, so that hosts can apply them
// to themselves.
#pragma once

#include <string>
#include <vector>

#include "http/http_server.h"
#include "rehearsal/coordinator/message_cipher.h"
#include "rehearsal/coordinator/worker_registry.h"
#include "util/json.h"

namespace touchline::rehearsal {

class worker_server {
 public:
  worker_server(io::loop& owner, const std::string& listen, std::string_view operator_token);

  [[nodiscard]] std::uint16_t port() const { return server_.port(); }
  /// In the order of the matches' indexes. The registry must outlive the running of the loop.
  void add(worker_registry& match) { matches_.push_back(&match); }

  /// To the workers of every match.
  void broadcast(const wire::update& update);
  /// Adds a fault to the list at /faults.
  void announce(util::json fault) { announced_.push_back(std::move(fault)); }
  /// Of all matches together.
  [[nodiscard]] audience_now audience() const;

 private:
  void serve(const http::request& request, http::response_handle response);

  io::loop& loop_;
  message_cipher incoming_;
  message_cipher outgoing_;
  std::vector<worker_registry*> matches_;
  util::json announced_ = util::json::array();
  http::http_server server_;
};

}  // namespace touchline::rehearsal
