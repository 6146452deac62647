// A TCP connection's sending side on the simulated clock, through a bottleneck that others share. It sends as
// fast as its client's own link allows, and repeats what is dropped after a time-out that doubles.
#pragma once

#include <cmath>
#include <deque>

#include "congestion/send_window.h"
#include "support/fake_world.h"

namespace touchline::testing {

/// Of IP, TCP and a TLS record.
constexpr std::size_t packet_header_bytes = 80;

/// First in, first out. It drops what finds its queue full.
struct bottleneck {
  /// When the bytes will have passed, unless they are dropped.
  std::optional<double> carry(millis now_ms, std::size_t bytes) {
    const double queued_ms = std::max(free_ms - static_cast<double>(now_ms), 0.0);
    if (queued_ms > depth_ms) {
      dropped_bytes += bytes;
      return std::nullopt;
    }
    longest_queue_ms = std::max(longest_queue_ms, queued_ms);
    return free_ms = static_cast<double>(now_ms) + queued_ms + (static_cast<double>(bytes) / (mbit_s * 125));
  }

  /// Nothing passes for that long, as when a host on the way is not running.
  void stall(millis now_ms, millis for_ms) {
    free_ms = std::max(free_ms, static_cast<double>(now_ms)) + static_cast<double>(for_ms);
  }

  double mbit_s = 1e5;
  double depth_ms = 1e9;
  double free_ms = 0;
  double longest_queue_ms = 0;
  std::uint64_t dropped_bytes = 0;
};

class simulated_socket final : public congestion::send_window::connection {
 public:
  /// Hears when the last byte passes the bottleneck, as soon as that is known.
  using passed = std::function<void(double at_ms)>;

  void send(fake_world& world, bottleneck& through, millis now_ms, std::size_t bytes, const passed& done) {
    world_ = &world;
    std::erase_if(acknowledgements_, [&](const auto& each) {
      acknowledged_ += each.first <= static_cast<double>(now_ms) ? each.second : 0;
      return each.first <= static_cast<double>(now_ms);
    });
    if (cap_ && *cap_ < mbit_s * 125 && bytes <= max_flight_bytes) {
      send_spaced(through, now_ms, bytes, done);
      return;
    }
    send_from(through, now_ms, bytes, bytes > max_flight_bytes ? packet_bytes : bytes, 0, done);
  }

  [[nodiscard]] std::optional<io::tcp_progress> progress(std::uint64_t /*serial*/) const override {
    std::uint64_t acknowledged = acknowledged_;
    for (const auto& [at_ms, bytes] : acknowledgements_) {
      acknowledged += at_ms <= static_cast<double>(world_->now_ms()) ? bytes : 0;
    }
    return io::tcp_progress{
        .acknowledged_bytes = acknowledged,
        .retransmits = retransmits_,
        .packet_bytes = packet_bytes,
        .least_round_trip_ms = round_trip_ms,
        .packets_sent = static_cast<std::uint32_t>(acknowledged / packet_bytes) + retransmits_,
        .window_packets = 10,
        .round_trip_ms = round_trip_ms + hidden_delay_ms};
  }

  void cap_pace(std::optional<double> bytes_per_ms) override { cap_ = bytes_per_ms; }

  double mbit_s = 1e5;  // of the client's own link
  millis round_trip_ms = 30;
  millis hidden_delay_ms = 0;  // that the least round trip does not show
  int loss_percent = 0;        // of flights, on the client's own link
  bool silent = false;
  std::optional<millis> needless_repeat_ms;  // TCP repeats a flight whose acknowledgement is that late

 private:
  static constexpr std::uint32_t packet_bytes = 1500;
  static constexpr std::size_t max_flight_bytes = 64 << 10;
  static constexpr millis tick_ms = 10;

  /// Two packets at a time, as the kernel paces.
  void send_spaced(bottleneck& through, millis now_ms, std::size_t left, const passed& done) {
    const std::size_t flight = std::min<std::size_t>(left, 2 * packet_bytes);
    if (flight == left) {
      send_from(through, now_ms, left, flight, 0, done);
      return;
    }
    const millis next_ms = now_ms + std::lround(static_cast<double>(flight) / cap_.value_or(1e9));
    send_from(through, now_ms, flight, flight, 0, [=, this, &through](double /*at_ms*/) {
      world_->at(std::max(next_ms, world_->now_ms()),
                 [=, this, &through] { send_spaced(through, world_->now_ms(), left - flight, done); });
    });
  }

  void send_from(bottleneck& through, millis now_ms, std::size_t left, std::size_t flight, int failures,
                 const passed& done) {
    for (double allowed = mbit_s * 125 * tick_ms; allowed > 0;) {
      const auto at_ms = through.carry(now_ms, flight);
      if (!at_ms || (loss_percent > 0 && world_->between(1, 100) <= loss_percent)) {
        world_->at(now_ms + ((200 + round_trip_ms) << failures), [=, this, &through] {
          ++retransmits_;
          send_from(through, world_->now_ms(), left, flight, std::min(failures + 1, 5), done);
        });
        return;
      }
      if (!silent) {
        acknowledgements_.emplace_back(*at_ms + static_cast<double>(round_trip_ms + hidden_delay_ms), flight);
      }
      if (needless_repeat_ms && hidden_delay_ms > *needless_repeat_ms) {
        world_->at(now_ms + round_trip_ms + *needless_repeat_ms, [this] { ++retransmits_; });
      }
      left -= flight;
      if (left == 0) {
        done(*at_ms);
        return;
      }
      allowed -= static_cast<double>(flight);
      failures = 0;
      flight =
          std::min({left, max_flight_bytes,
                    static_cast<std::size_t>(std::ceil(allowed > 0 ? allowed : mbit_s * 125 * tick_ms))});
    }
    world_->at(now_ms + tick_ms,
               [=, this, &through] { send_from(through, world_->now_ms(), left, flight, 0, done); });
  }

  fake_world* world_ = nullptr;
  std::vector<std::pair<double, std::size_t>> acknowledgements_;  // still to come
  std::optional<double> cap_;
  std::uint64_t acknowledged_ = 0;
  std::uint32_t retransmits_ = 0;
};

}  // namespace touchline::testing
