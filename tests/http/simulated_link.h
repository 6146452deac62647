// A body_scheduler in front of one first-in, first-out link with a queue of any length. Each client
// has a link of its own beyond that, and sends a body as fast as the slower of the two allows, as TCP would.
#pragma once

#include <cmath>
#include <deque>

#include "http/body_scheduler.h"
#include "support/fake_world.h"

namespace touchline::testing {

class simulated_link {
 public:
  struct client final : http::body_scheduler::connection {
    explicit client(simulated_link& owner) : link(owner) {}

    [[nodiscard]] bool body_is_arriving(std::uint64_t, std::size_t) const override {
      return !silent && !waiting && link.now() >= first_ack_ms;
    }
    [[nodiscard]] millis least_round_trip_ms() const override { return round_trip_ms; }
    void send_one_byte() override { heard(link.carry(1)); }
    bool send_body() override {
      waiting = false;
      const double first_ms = link.carry(packet_bytes);
      heard(first_ms);
      first_ack_ms = first_ms + static_cast<double>(round_trip_ms + hidden_delay_ms);
      send_rest(link.body_bytes - packet_bytes);
      return true;
    }
    void send_rest(std::size_t bytes) {
      const auto burst = std::min(bytes, static_cast<std::size_t>(mbit_s * 125 * 10));
      const double through_ms = link.carry(burst);
      if (burst < bytes) {
        link.world.at(link.world.now_ms() + 10, [this, left = bytes - burst] { send_rest(left); });
      } else if (!silent) {
        link.seen_.longest_ms = std::max(link.seen_.longest_ms, through_ms - link.burst_ms_);
      }
    }
    void heard(double at_ms) {
      link.seen_.silence_ms = std::max(link.seen_.silence_ms, at_ms - std::exchange(heard_ms, at_ms));
    }

    simulated_link& link;
    double mbit_s = 1000;
    millis round_trip_ms = 30;
    millis hidden_delay_ms = 0;  // that the least round trip does not show
    bool silent = false;
    bool waiting = false;
    double first_ack_ms = 0;
    double heard_ms = 0;
  };
  struct figures {
    double longest_ms = 0;  // from a burst's start until a body had passed the link
    double silence_ms = 0;
    double queue_ms = 0;
    double link_mbit_s = 0;  // as the scheduler's totals give it
    millis waiting_ms = 0;
  };

  simulated_link(std::uint64_t seed, double link_mbit_s) : world(seed), mbit_s(link_mbit_s) {}

  client& add_client() {
    client& added = clients.emplace_back(*this);
    added.round_trip_ms = world.between(20, 60);
    return added;
  }

  /// The worst of that many bursts, 2 s apart.
  figures run(int bursts) {
    seen_ = {};
    const http::body_scheduler::totals before = scheduler.total();
    for (int burst = 0; burst < bursts; ++burst) {
      burst_ms_ = now();
      for (client& each : clients) {
        each.heard_ms = now();
        each.waiting = true;
        if (scheduler.admit(each, 0, body_bytes)) {
          each.send_body();
        } else {
          each.heard(carry(200));
        }
      }
      world.run_for(2000);
    }
    seen_.waiting_ms = scheduler.total().waiting_ms - before.waiting_ms;
    seen_.link_mbit_s = static_cast<double>(scheduler.total().bytes_that_waited - before.bytes_that_waited) /
                        125 / static_cast<double>(std::max<millis>(seen_.waiting_ms, 1));
    return seen_;
  }

  fake_world world;
  double mbit_s;
  std::size_t body_bytes = 500'000;
  std::deque<client> clients;
  http::body_scheduler scheduler{world[0]};

 private:
  static constexpr std::size_t packet_bytes = 1500;

  [[nodiscard]] double now() const { return static_cast<double>(world.now_ms()); }
  /// Returns when the bytes will have passed.
  double carry(std::size_t bytes) {
    seen_.queue_ms = std::max(seen_.queue_ms, free_ms_ - now());
    return free_ms_ = std::max(free_ms_, now()) + (static_cast<double>(bytes) / (mbit_s * 125));
  }

  double free_ms_ = 0;
  double burst_ms_ = 0;
  figures seen_;
};

}  // namespace touchline::testing
