// One window over all of a server's responses, of any size. It holds nothing itself: while it is shut,
// whoever has responses ready keeps them, where they can still be put in order or replaced.
//
// The kernel takes a whole segment at once, however full the network is, and asking it about every socket
// would cost a tenth as much as the writes. So some dozens of responses in each window are probed, and
// link_model learns from those.
//
// - Bytes are in flight until a response that was sent after them is heard of, or is long overdue. So a
//   slow or silent client holds up nobody.
// - Delays err short, so a stall of this process is not blamed on the network.
#pragma once

#include <cstdint>
#include <deque>
#include <limits>
#include <optional>
#include <vector>

#include "http/link_model.h"
#include "io/tcp_info.h"
#include "util/scheduler.h"

namespace touchline::http {

struct link_stats {
  std::uint64_t bytes = 0;  // of all responses, since the start
  /// Since the start: the time for which responses have waited for the window, and what left meanwhile.
  millis waited_ms = 0;
  std::uint64_t bytes_while_waiting = 0;
};

/// From the hand-off of a segment until its client's host has acknowledged all of it, over the last 2 s, by
/// bytes. One that is still under way counts once it has taken longer than most.
struct download_stats {
  millis median_ms = 0;
  millis p90_ms = 0;
  std::size_t samples = 0;
  std::size_t unacknowledged_bytes = 0;  // an estimate
};

class send_window {
 public:
  /// It must outlive the window's use of it: a server's connections are reused, and never freed.
  class connection {
   public:
    virtual ~connection() = default;

    /// Nothing if the client that made that request has gone.
    [[nodiscard]] virtual std::optional<io::tcp_progress> progress(std::uint64_t serial) const = 0;
    /// Its packets leave no faster than that from now on, or as fast as TCP likes if there is no value.
    virtual void cap_pace(std::optional<double> bytes_per_ms) = 0;
    /// That request's response has yet to be handed to the socket.
    [[nodiscard]] virtual bool unwritten(std::uint64_t /*serial*/) const { return false; }
  };

  /// `max_mbit_s` caps the pace, unless it is 0.
  explicit send_window(util::scheduler& clock, std::uint32_t max_mbit_s = 0);

  /// Call it before the response is written. Only `media` teaches the model: small answers are acknowledged
  /// whenever their clients please.
  void sending(connection& to, std::uint64_t serial, std::size_t bytes, bool media);
  /// That many clients are each due that many bytes every `period_ms`, and some answer every `answer_ms`.
  void expect(std::size_t clients, double bytes_each, millis period_ms, millis answer_ms);
  /// Ask only with a response to send, since a "no" counts as waiting for the link. Ask again in 1 ms.
  [[nodiscard]] bool is_open();
  /// An answer with no body need not wait for a large one's share of the window. Such answers take half of
  /// the time at most, and go faster than the pace if they must, since a client that hears nothing
  /// reconnects.
  [[nodiscard]] bool has_room_for_head() const;

  [[nodiscard]] const link_stats& stats() const { return stats_; }
  [[nodiscard]] double window_bytes() const { return model_.window(); }
  /// That this server's responses have lately met in the network, by waiting or by being lost.
  [[nodiscard]] millis queue_ms() const;
  [[nodiscard]] download_stats downloads() const;

 private:
  struct probe {
    const connection* to = nullptr;
    std::uint64_t serial = 0;
    std::size_t bytes = 0;
    std::size_t stands_for = 0;  // bytes, since the last probe
    std::uint64_t offset = 0;    // of its end, among all bytes sent
    io::tcp_progress before;
    std::optional<link_model::probe> sample;
    millis trip_ms = 0;
    millis flight_ms = 0;  // that its first flight takes to leave
    millis sent_ms = 0;
    millis unheard_at_ms = 0;  // the last time that none of it had been acknowledged
    millis next_poll_ms = 0;
    std::size_t acknowledged = 0;
    bool overdue = false;
    bool settled = false;
  };
  struct download {
    millis ended_ms = 0;
    millis took_ms = 0;
    std::size_t bytes = 0;
  };

  [[nodiscard]] std::size_t in_flight() const { return stats_.bytes - passed_; }
  [[nodiscard]] bool wants_probe(std::size_t ahead_bytes, bool media, millis now_ms) const;
  void poll();
  /// False once there is no more to learn from it.
  bool follow(probe& each, millis now_ms);
  void note_wait(millis now_ms);

  util::scheduler& clock_;
  util::timer timer_;
  double least_ms_per_byte_;
  link_model model_;
  link_stats stats_;
  std::vector<probe> probes_;
  std::deque<download> downloads_;  // oldest first
  std::uint64_t passed_ = 0;        // bytes that are no longer in flight
  std::uint64_t probed_ = 0;        // the newest probe's offset
  millis probed_ms_ = 0;
  millis heard_ms_ = 0;   // when more of any probe was last found acknowledged
  double gap_phase_ = 0;  // varies the gaps between probes, or they could fall in step with the clients
  millis next_poll_ms_ = 0;
  millis idle_from_ms_ = 0;  // with nothing more sent, nothing is in flight from then on
  millis trip_ms_ = 0;       // of the newest probe
  double paced_until_ms_ = 0;
  double heads_until_ms_ = 0;
  double longest_head_ms_ = std::numeric_limits<double>::infinity();  // of the pace, for each
  millis shut_ms_ = 0;                                                // when it was last found shut
  std::uint64_t bytes_when_shut_ = 0;
};

}  // namespace touchline::http
