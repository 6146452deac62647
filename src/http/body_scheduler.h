// Keeps the queue for a full link in this process, where it harms nobody, and out of the network. Every
// response's head leaves at once. Large bodies follow in order, as the congestion window allows.
//
// - A body is in flight until its client, or that of any later body, has acknowledged some of it. So a slow
// or
//   silent client holds up nobody.
// - A client that waits is sent a byte several times a second, since players take silence for a failure.
// - No body waits longer than `max_wait_ms`, whatever the window says.
// - Where the link keeps up, nothing waits, and a few system calls every other millisecond are the whole
// cost.
#pragma once

#include <array>
#include <cstdint>
#include <deque>

#include "http/congestion_window.h"
#include "util/metrics.h"
#include "util/scheduler.h"

namespace touchline::http {

class body_scheduler {
 public:
  /// A smaller body costs no more to send than its head alone would, so it is not scheduled.
  static constexpr std::size_t min_body_bytes = std::size_t{16} << 10;
  static constexpr millis max_wait_ms = 1800;

  /// It must outlive the scheduler's use of it: a server's connections are reused, and never freed.
  class connection {
   public:
    virtual ~connection() = default;

    /// Some of the body of that request, which has `bytes`, has been acknowledged, or the client has gone.
    [[nodiscard]] virtual bool body_is_arriving(std::uint64_t serial, std::size_t bytes) const = 0;
    [[nodiscard]] virtual millis least_round_trip_ms() const = 0;
    /// While its body waits.
    virtual void send_one_byte() = 0;
    /// Ends the wait. False if the client has gone.
    virtual bool send_body() = 0;
  };

  /// Since the start. While bodies wait, the link is full, and they leave at its speed.
  struct totals {
    millis waiting_ms = 0;
    std::uint64_t bytes_that_waited = 0;
    std::uint64_t bytes = 0;  // of all bodies, as they were handed over
  };

  explicit body_scheduler(util::scheduler& clock) : clock_(clock), timer_(clock, util::priority::writes) {}

  /// True if the caller is to send the body now. Otherwise it sends the head, and waits to be called. A
  /// `prompt` body goes ahead of the others that wait, since its client allows little time for the whole
  /// response.
  [[nodiscard]] bool admit(connection& to, std::uint64_t serial, std::size_t bytes, bool prompt = false);

  [[nodiscard]] const totals& total() const { return total_; }
  [[nodiscard]] std::size_t waiting_bytes() const { return lanes_[0].bytes + lanes_[1].bytes; }
  [[nodiscard]] std::size_t window_bytes() const { return window_.bytes(); }

 private:
  struct body {
    connection* to = nullptr;
    std::uint64_t serial = 0;
    std::size_t bytes = 0;
    std::size_t in_flight = 0;  // with this one, as it was sent
    millis sent_ms = 0;
  };

  struct lane {
    std::deque<body> waiting;
    std::size_t bytes = 0;
    std::size_t most_bytes = 0;        // since it was empty
    double overdue_bytes = 0;          // that must go at once, for the last to go in time
    std::size_t next_single_byte = 0;  // an index in `waiting`

    void push(const body& last);
    body pop();
    [[nodiscard]] bool overdue() const;
  };

  [[nodiscard]] lane* next_lane();
  [[nodiscard]] bool has_room() const;
  void sent(body next);
  void poll();
  void run();
  /// These two stop at `until_ms`, and say whether they had finished.
  bool send_bodies(millis until_ms);
  bool send_single_bytes(millis until_ms);

  util::scheduler& clock_;
  util::timer timer_;
  congestion_window window_;
  totals total_;

  std::deque<body> in_flight_;
  std::size_t in_flight_bytes_ = 0;
  millis polled_ms_ = 0;
  double paced_until_ms_ = 0;

  std::array<lane, 2> lanes_;  // prompt, and then the rest
  millis ran_ms_ = 0;
  millis counted_until_ms_ = 0;  // on the clock that leaves out stalls
  millis single_bytes_began_ms_ = 0;

  prometheus::Counter& waited_ = util::counter("touchline_http_bodies_waited_total",
                                               "Responses whose body waited for room on the link.");
};

}  // namespace touchline::http
