// Spreads a burst of responses over several cores. Nearly all the cost of a response is its system call (and
// its encryption), so that is all that leaves the loop. On a real line most of a large response is written
// later, each time that its socket has room, and that leaves the loop too.
//
// - From submit() until give_back(), the loop does not touch the connection's stream.
// - What a response says was checked when it was submitted. One that then waits too long, because the process
//   was frozen say, is never sent: its connection is reset instead.
#pragma once

#include <memory>
#include <optional>
#include <string_view>

#include "http/http_server.h"
#include "io/loop.h"
#include "io/poller.h"

namespace touchline::http {

class accepted_connection;
class server_connection;

/// What one write puts on a connection, in this order.
struct output {
  std::string_view prefix;
  std::string_view body;
  buffer_chain tail;
  buffer_chain chain;
  std::string_view suffix;

  [[nodiscard]] std::size_t size() const {
    return prefix.size() + body.size() + size_of(tail) + size_of(chain) + suffix.size();
  }
};

class write_threads final : public io::watcher {
 public:
  write_threads(io::loop& owner, std::size_t threads) : loop_(owner), threads_(threads) {}

  void submit(server_connection& to, const output& message);
  /// For a connection whose socket has room for some of the `queued_bytes`.
  void resume(accepted_connection& which, std::size_t queued_bytes);
  /// Whether every thread has enough queued to keep it busy.
  [[nodiscard]] bool saturated() const;

 private:
  struct batch;

  batch& filling();
  void hand_off_if_full();
  void on_ready(std::uint32_t events) override;
  void hand_off();

  io::loop& loop_;
  std::size_t threads_;
  std::shared_ptr<batch> filling_;
  std::size_t batches_out_ = 0;
  std::optional<io::workers> workers_;  // started by the first burst
};

}  // namespace touchline::http
