// Servers that each send a burst every 2 s as their send windows allow, all through one bottleneck.
#pragma once

#include "support/simulated_download.h"
#include "support/simulated_socket.h"

namespace touchline::testing {

template <typename Client>
class basic_simulated_link {
 public:
  using client = Client;
  struct figures {
    double longest_ms = 0;  // from a burst's start until a body had passed the link
    double queue_ms = 0;
    double link_mbit_s = 0;  // as the windows' totals give it
    double dropped_share = 0;
    millis waiting_ms = 0;
    millis reported_queue_ms = 0;
    std::size_t passed = 0;
    std::size_t unsent = 0;     // when the next burst came
    std::size_t cut_short = 0;  // the same for all bursts, and not only the last
  };

  basic_simulated_link(std::uint64_t seed, double link_mbit_s, node_id server_count = 1)
      : world(seed), link{.mbit_s = link_mbit_s} {
    for (node_id id = 0; id < server_count; ++id) {
      servers_.emplace_back(world[id]);
    }
  }

  client& add_client() {
    client& added = clients.emplace_back();
    added.round_trip_ms = world.between(20, 60);
    return added;
  }

  /// The clients from that one on fetch a first segment each, spread over a period, as after their joins.
  void welcome(std::size_t first) {
    for (std::size_t index = first; index < clients.size(); ++index) {
      world.at(world.now_ms() + world.between(0, 1999), [this, index] {
        servers_[index % servers_.size()].window.sending(clients[index], 0, body_bytes,
                                                         congestion::traffic_class::video);
        clients[index].send(world, link, world.now_ms(), body_bytes, [](double /*at_ms*/) {});
      });
    }
    world.run_for(2000);
  }

  /// From now on the link stalls at random, for up to that long, about once in that time.
  void keep_stalling(millis longest_ms, millis every_ms) {
    world.at(world.now_ms() + world.between(longest_ms, (2 * every_ms) - longest_ms), [=, this] {
      link.stall(world.now_ms(), world.between(1, longest_ms));
      keep_stalling(longest_ms, every_ms);
    });
  }

  /// From now on other people's downloads fill the link.
  void start_downloads(int count) {
    for (int index = 0; index < count; ++index) {
      downloads_.emplace_back(world, link);
    }
  }

  void set_stolen_share(double share) {
    for (server& each : servers_) {
      each.window.set_stolen_share(share);
    }
  }

  /// The worst of that many bursts.
  figures run(int bursts) {
    seen_ = {};
    link.longest_queue_ms = 0;
    link.dropped_bytes = 0;
    std::vector<congestion::link_stats> before;
    before.reserve(servers_.size());
    for (const server& each : servers_) {
      before.push_back(each.window.stats());
    }
    for (int burst = 0; burst < bursts; ++burst) {
      for (std::size_t index = 0; index < servers_.size(); ++index) {
        servers_[index].next = index;
        servers_[index].window.expect(clients.size() / servers_.size(), static_cast<double>(body_bytes), 2000,
                                      350);
        send_some(servers_[index], world.now_ms());
      }
      world.run_for(1000);
      seen_.reported_queue_ms = std::max(seen_.reported_queue_ms, window().queue_ms());
      world.run_for(1000);
      seen_.cut_short +=
          std::ranges::count_if(servers_, [this](const server& each) { return each.next < clients.size(); });
    }
    for (std::size_t index = 0; index < servers_.size(); ++index) {
      const congestion::link_stats after = servers_[index].window.stats();
      const millis waited_ms = after.waited_ms - before[index].waited_ms;
      seen_.waiting_ms = std::max(seen_.waiting_ms, waited_ms);
      seen_.link_mbit_s +=
          static_cast<double>(after.bytes_while_waiting - before[index].bytes_while_waiting) / 125 /
          static_cast<double>(std::max<millis>(waited_ms, 1));
      seen_.unsent += servers_[index].next < clients.size() ? 1 : 0;
    }
    seen_.queue_ms = link.longest_queue_ms;
    seen_.dropped_share =
        static_cast<double>(link.dropped_bytes) / static_cast<double>((seen_.passed * body_bytes) + 1);
    return seen_;
  }

  /// The first server's.
  congestion::send_window& window() { return servers_.front().window; }

  fake_world world;
  bottleneck link;
  std::size_t body_bytes = 500'000;
  std::deque<client> clients;

 private:
  struct server {
    explicit server(util::scheduler& clock) : window(clock), timer(clock) {}

    congestion::send_window window;
    util::timer timer;
    std::size_t next = 0;  // among the clients, which the servers take in turn
  };

  void send_some(server& from, millis burst_ms) {
    for (; from.next < clients.size() && from.window.is_open(); from.next += servers_.size()) {
      client& to = clients[from.next];
      from.window.sending(to, 0, body_bytes, congestion::traffic_class::video);
      to.send(world, link, world.now_ms(), body_bytes, [this, &to, burst_ms](double at_ms) {
        ++seen_.passed;
        seen_.longest_ms = std::max(seen_.longest_ms, to.silent ? 0 : at_ms - static_cast<double>(burst_ms));
      });
    }
    if (from.next < clients.size()) {
      from.timer.once(world.between(1, 2), [this, &from, burst_ms] { send_some(from, burst_ms); });
    }
  }

  std::deque<server> servers_;
  std::deque<simulated_download> downloads_;
  figures seen_;
};

using simulated_link = basic_simulated_link<simulated_socket>;

}  // namespace touchline::testing
