// Hosts that can pass only so many packets a second, and TCP between them.
//
// A packet is charged to the node that sends it or, if a viewer sent it, to the node that gets it. It waits
// in that host's one queue, and is dropped if the queue is full. Acknowledgements, handshakes, repeats and
// resets are packets like any other. The MTU is that of the tunnel on which the full size was played, so a
// write is usually one packet, and a repeat carries all that is unacknowledged.
#pragma once

#include <deque>
#include <memory>
#include <optional>
#include <string>

#include "io/tcp_info.h"
#include "support/fake_world.h"

namespace touchline::testing {

struct packet_counts {
  std::uint64_t of_nodes = 0;  // offered, whether or not they passed
  std::uint64_t of_viewers = 0;
  std::uint64_t dropped = 0;
};

class packet_host {
 public:
  /// When those packets will have left the queue, unless they are dropped.
  std::optional<millis> pass(millis now_ms, std::size_t packets, bool of_nodes);

  double packets_per_s = 0;  // 0 for no limit
  double queue_ms = 200;
  millis stalled_until_ms = 0;  // its kernel does not run, and what reaches it waits
  bool silent = false;          // nothing reaches it or leaves it
  bool cut_from_nodes = false;  // the same, but for viewers' packets
  packet_counts counts;

 private:
  double free_ms_ = 0;
};

/// One end of a connection. It is the kernel's side, so it goes on while its process is frozen.
class tcp_socket {
 public:
  struct route {
    packet_host* from = nullptr;  // null for a viewer
    packet_host* to = nullptr;
    millis one_way_ms = 1;
  };
  struct listener {
    std::function<bool()> takes_call = [] { return true; };  // asked at each SYN
    std::function<void(std::shared_ptr<tcp_socket>)> accept;
  };

  /// The listener must outlive the world's running.
  static std::shared_ptr<tcp_socket> dial(fake_world& world, route path, const listener& called);

  /// The peer reads it whole. `wire_bytes` may be more than its size.
  void write(std::string bytes, std::size_t wire_bytes, std::function<void()> on_acknowledged = nullptr);
  std::optional<std::string> read();
  /// What has been written is still sent, and then a FIN.
  void close();
  void abort();

  [[nodiscard]] bool connected() const { return connected_; }
  [[nodiscard]] bool has_input() const { return !input_.empty(); }
  /// Why no more input will arrive. Null while it may.
  [[nodiscard]] const char* end_cause() const { return end_cause_; }
  [[nodiscard]] millis last_input_ms() const { return last_input_ms_; }
  [[nodiscard]] bool backlogged() const { return repeating_ || sent_ < written(); }
  [[nodiscard]] std::uint64_t written_bytes() const { return written_bytes_; }
  [[nodiscard]] std::uint64_t unacknowledged_bytes() const { return written_bytes_ - acknowledged_bytes_; }
  [[nodiscard]] io::tcp_progress progress() const;

  /// It has connected, has input, or has ended. Never called after close() or abort().
  std::function<void()> on_ready;
  millis user_timeout_ms = 0;       // TCP_USER_TIMEOUT
  millis max_timeout_ms = 120'000;  // TCP_RTO_MAX_MS
  bool linear_timeouts = false;     // TCP_THIN_LINEAR_TIMEOUTS

 private:
  enum class phase : std::uint8_t { listening, calling, answering, open, closing, gone };
  enum class flag : std::uint8_t { none, syn, syn_ack, gap, reset };
  /// It names the writes that it carries, which the receiver takes from the sender's queue.
  struct packet {
    std::uint32_t first = 0;
    std::uint32_t end = 0;
    std::uint32_t acknowledges = 0;
    flag says = flag::none;
  };
  struct unacknowledged_write {
    std::string bytes;
    std::size_t wire_bytes = 0;  // 0 for a FIN
    std::function<void()> on_acknowledged;
    millis sent_ms = 0;
  };
  struct both_ends;

  [[nodiscard]] std::uint32_t written() const { return acknowledged_ + writes_.size(); }
  [[nodiscard]] std::shared_ptr<tcp_socket> shared();
  [[nodiscard]] millis stall_left_ms() const;
  [[nodiscard]] millis timeout_ms() const;

  void emit(flag says, std::uint32_t first = 0, std::uint32_t end = 0);
  void arrive_in(millis delay_ms, packet sent);
  void send_new();
  void repeat();
  void receive(const packet& got);
  void answer_call();
  void take_acknowledgement(const packet& got);
  void take_writes(const packet& got);
  void sample_round_trip(millis took_ms);
  void end(const char* cause);
  void notify() const;
  void set_timer();
  void check_timers();

  fake_world* world_ = nullptr;
  std::weak_ptr<both_ends> owner_;
  tcp_socket* peer_ = nullptr;
  const listener* listener_ = nullptr;
  route path_;
  phase phase_ = phase::listening;
  bool connected_ = false;
  const char* end_cause_ = nullptr;

  std::vector<unacknowledged_write> writes_;
  std::uint32_t acknowledged_ = 0;  // these two count writes
  std::uint32_t sent_ = 0;
  std::uint64_t written_bytes_ = 0;
  std::uint64_t acknowledged_bytes_ = 0;
  std::uint32_t packets_sent_ = 0;
  std::uint32_t repeats_ = 0;
  int timeouts_ = 0;  // in a row
  bool repeating_ = false;
  millis called_ms_ = 0;
  millis least_round_trip_ms_ = 0;
  double round_trip_ms_ = 0;
  double variation_ms_ = 0;

  std::vector<std::string> input_;
  std::uint32_t received_ = 0;
  millis last_input_ms_ = 0;

  // Each is 0 when it is not running.
  millis repeat_at_ms_ = 0;
  millis acknowledge_at_ms_ = 0;
  millis timer_at_ms_ = 0;
};

}  // namespace touchline::testing
