// A TCP connection's sending side, packet by packet, through a shared bottleneck and then a line of the
// client's own. It starts each response from ten packets, and hears of a loss from the packets behind it, or
// else by a time-out. simulated_socket is far cheaper, where segments fit in one flight.
#pragma once

#include <set>

#include "support/simulated_socket.h"

namespace touchline::testing {

class simulated_tcp final : public congestion::send_window::connection {
 public:
  /// `done` hears when the client has all of it.
  void send(fake_world& world, bottleneck& through, millis /*now_ms*/, std::size_t bytes,
            const simulated_socket::passed& done) {
    world_ = &world;
    through_ = &through;
    window_ = first_missing_ == queued_ ? std::min(window_, 10.0) : window_;
    queued_ += (bytes + packet_bytes - 1) / packet_bytes;
    responses_.emplace_back(queued_, done);
    send_some();
  }

  [[nodiscard]] std::optional<io::tcp_progress> progress(std::uint64_t /*serial*/) const override {
    return io::tcp_progress{.acknowledged_bytes = first_missing_ * packet_bytes,
                            .retransmits = retransmits_,
                            .packet_bytes = packet_bytes,
                            .least_round_trip_ms = round_trip_ms,
                            .packets_sent = static_cast<std::uint32_t>(next_) + retransmits_,
                            .out_of_order_bytes = out_of_order_.size() * packet_bytes,
                            .window_packets = static_cast<std::uint32_t>(window_),
                            .round_trip_ms = round_trip_ms + std::lround(delay_ms_)};
  }

  void cap_pace(std::optional<double> bytes_per_ms) override { cap_ = bytes_per_ms; }

  bottleneck line{.mbit_s = 100, .depth_ms = 100};
  bottleneck* shared_line = nullptr;  // that of its viewer's other connection, in place of its own
  millis round_trip_ms = 30;
  millis hidden_delay_ms = 0;  // on its line, which the least round trip does not show
  int loss_percent = 0;        // of packets, on its line
  bool backs_off = true;       // at a loss, as cubic does and bbr does not
  bool silent = false;

 private:
  static constexpr std::uint32_t packet_bytes = 1448;
  static constexpr double max_window = 200;

  void send_some() {
    const auto now_ms = static_cast<double>(world_->now_ms());
    while (in_flight_ < static_cast<int>(window_) && (next_ < queued_ || !lost_.empty())) {
      if (paced_until_ms_ > now_ms + 1) {
        if (!std::exchange(pacing_, true)) {
          world_->at(static_cast<millis>(paced_until_ms_), [this] {
            pacing_ = false;
            send_some();
          });
        }
        return;
      }
      paced_until_ms_ = std::max(paced_until_ms_, now_ms) + (cap_ ? packet_bytes / *cap_ : 0);
      retransmits_ += lost_.empty() ? 0 : 1;
      transmit(lost_.empty() ? next_++ : lost_.extract(lost_.begin()).value());
    }
  }

  void transmit(std::uint64_t packet) {
    const millis sent_ms = world_->now_ms();
    const std::uint64_t order = ++transmitted_;
    ++in_flight_;
    auto at_ms = through_->carry(sent_ms, packet_bytes);
    at_ms =
        at_ms
            ? (shared_line != nullptr ? *shared_line : line).carry(static_cast<millis>(*at_ms), packet_bytes)
            : at_ms;
    if (!at_ms || silent || (loss_percent > 0 && world_->between(1, 100) <= loss_percent)) {
      dropped_.emplace(order, packet);
      world_->at(sent_ms + 200 + (2 * round_trip_ms) + hidden_delay_ms, [=, this] { notice_losses(order); });
      return;
    }
    world_->at(std::lround(*at_ms) + round_trip_ms + hidden_delay_ms, [=, this] {
      delay_ms_ += (static_cast<double>(world_->now_ms() - sent_ms - round_trip_ms) - delay_ms_) / 8;
      acknowledge(packet);
      notice_losses(order);
    });
  }

  void acknowledge(std::uint64_t packet) {
    --in_flight_;
    window_ = std::min(window_ + (window_ < threshold_ ? 1 : 1 / window_), max_window);
    out_of_order_.insert(packet);
    while (out_of_order_.erase(first_missing_) > 0) {
      ++first_missing_;
    }
    for (; !responses_.empty() && responses_.front().first <= first_missing_; responses_.pop_front()) {
      responses_.front().second(static_cast<double>(world_->now_ms()));
    }
  }

  void notice_losses(std::uint64_t up_to) {
    for (; !dropped_.empty() && dropped_.begin()->first <= up_to; dropped_.erase(dropped_.begin())) {
      --in_flight_;
      lost_.insert(dropped_.begin()->second);
      if (backs_off && dropped_.begin()->first > recovered_at_) {
        threshold_ = window_ = std::max(window_ * 0.7, 2.0);
        recovered_at_ = transmitted_;
      }
    }
    send_some();
  }

  fake_world* world_ = nullptr;
  bottleneck* through_ = nullptr;
  // Packets are numbered by their place in the stream, and ordered by when each copy left.
  std::deque<std::pair<std::uint64_t, simulated_socket::passed>> responses_;  // with their ends
  std::uint64_t queued_ = 0;
  std::uint64_t next_ = 0;
  std::uint64_t first_missing_ = 0;
  std::set<std::uint64_t> out_of_order_;
  std::set<std::uint64_t> lost_;
  std::map<std::uint64_t, std::uint64_t> dropped_;  // by order, and not yet noticed
  std::uint64_t transmitted_ = 0;
  std::uint64_t recovered_at_ = 0;
  std::uint32_t retransmits_ = 0;
  int in_flight_ = 0;
  double window_ = 10;
  double threshold_ = max_window;
  double delay_ms_ = 0;
  std::optional<double> cap_;
  double paced_until_ms_ = 0;
  bool pacing_ = false;
};

}  // namespace touchline::testing
