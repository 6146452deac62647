// What the viewers on one loop share. Above all, their turn to send: when thousands of answers arrive
// together, every one is read before the next requests go out.
#pragma once

#include <cstdint>
#include <deque>
#include <functional>
#include <string>

#include "player/edge_connection.h"

namespace touchline::player {

class viewer_group {
 public:
  viewer_group(io::loop& owner, std::string match, const http::http_client_options& http);
  viewer_group(util::scheduler& clock, std::unique_ptr<edge_network> network, std::string match,
               http::http_client_options http = {});

  /// Runs the task soon, a few at a time between reads. One that has outwaited a burst goes at once, or else
  /// newcomers' handshakes would keep those who are watching from asking.
  void when_idle(std::function<void()> task);
  /// Requests are queueing to be sent, so work that can wait should.
  [[nodiscard]] bool busy() const;
  /// How long to stay away after this many whole rounds of failures. It doubles, and has jitter.
  millis backoff_ms(unsigned rounds);
  /// Uniform in [0, bound).
  std::uint64_t below(std::uint64_t bound);
  /// A moment in that period. Those of successive calls are spread evenly over it.
  millis next_phase_ms(millis period_ms);

  util::scheduler& loop() { return loop_; }
  edge_network& network() { return *network_; }
  [[nodiscard]] const std::string& match() const { return match_; }
  [[nodiscard]] const http::http_client_options& http() const { return http_; }

 private:
  struct waiting_task {
    millis since_ms = 0;
    std::function<void()> run;
  };

  void run_some();
  [[nodiscard]] millis longest_wait_ms() const;

  util::scheduler& loop_;
  std::string match_;
  http::http_client_options http_;
  std::unique_ptr<edge_network> network_;
  std::deque<waiting_task> waiting_;  // at most two for each viewer
  util::timer turn_;
  std::uint64_t draws_;
  std::uint32_t phase_ = static_cast<std::uint32_t>(draws_);  // in 2^-32 of a period
};

}  // namespace touchline::player
