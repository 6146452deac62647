#pragma once

#include <gtest/gtest.h>

#include "edge/simulated_network.h"

namespace touchline::testing {

/// Takes each piece as the HTTP server does, and asks for the next unless its socket is full.
class streaming_client final : public http::responder, http::body_writer::target {
 public:
  explicit streaming_client(util::scheduler& clock) : clock_(clock), turn_(clock) {}

  [[nodiscard]] http::response_handle reply() { return {*this, 0}; }
  void read_on() {
    reads = true;
    turn_.once(0, [this] { std::shared_ptr(source_)->proceed({*this, 0}); });
  }
  void hang_up() { std::exchange(source_, nullptr)->stop(); }

  bool reads = true;
  int status = 0;
  std::string headers;
  std::vector<std::string> labels;  // the compositor's, of each piece
  std::string boxes;                // all that came in front of a part
  std::string last_box;
  std::vector<std::function<millis()>> expiries;
  std::function<void()> on_delivered;
  bool whole = false;
  bool reset = false;

 private:
  [[nodiscard]] bool serves(std::uint64_t /*serial*/) const override { return status == 0; }
  [[nodiscard]] millis now_ms() const override { return clock_.now_ms(); }
  millis arrived_ms() override { return now_ms(); }
  millis completed_ms() override { return now_ms(); }
  [[nodiscard]] bool client_gone() const override { return false; }
  [[nodiscard]] millis probe_client() override { return now_ms(); }
  [[nodiscard]] bool streams(std::uint64_t /*serial*/) const override { return source_ != nullptr; }
  void respond(const http::response& start) override {
    status = start.status;
    headers = start.headers;
    source_ = start.source;
    write({.body = start.body,
           .chain = start.chain,
           .last = !start.source,
           .on_delivered = start.on_delivered,
           .expires_ms = start.expires_ms});
  }
  void write(const http::body_piece& piece) override {
    EXPECT_FALSE(turn_.pending() || on_delivered);
    labels.push_back(piece.chain.empty() ? std::string(piece.body.substr(piece.body.empty() ? 0 : 4, 4))
                                         : *piece.chain[0]);
    boxes += piece.body;
    last_box = piece.after;
    expiries.push_back(piece.expires_ms);
    on_delivered = piece.on_delivered;
    whole = piece.last;
    if (whole) {
      source_ = nullptr;
    } else if (reads) {
      read_on();
    }
  }
  void abort() override {
    reset = true;
    source_ = nullptr;
  }

  util::scheduler& clock_;
  util::timer turn_;
  std::shared_ptr<http::body_source> source_;
};

}  // namespace touchline::testing
