// Takes the status and body of one response.
#pragma once

#include "http/response_handle.h"

namespace touchline::testing {

class recorded_reply : public http::responder {
 public:
  [[nodiscard]] bool serves(std::uint64_t /*serial*/) const override { return status == 0; }
  [[nodiscard]] millis now_ms() const override { return 0; }
  [[nodiscard]] millis arrived_ms() override { return 0; }
  [[nodiscard]] millis completed_ms() override { return 0; }
  [[nodiscard]] bool client_gone() const override { return false; }
  [[nodiscard]] millis probe_client() override { return 0; }
  void respond(const http::response& whole) override {
    status = whole.status;
    body = whole.body;
  }
  void abort() override {}

  int status = 0;
  std::string body;
};

}  // namespace touchline::testing
