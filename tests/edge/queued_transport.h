// A node's messages over TCP through the queue that the video fills. One that is dropped holds up those that
// follow it on its connection until it has been repeated.
#pragma once

#include <deque>
#include <map>

#include "support/simulated_socket.h"

namespace touchline::testing {

class queued_transport final : public rpc::transport {
 public:
  queued_transport(fake_world& world, node_id self, bottleneck& queue)
      : world_(world), host_(world[self]), self_(self), queue_(queue) {}

  bool send(node_id to, rpc::channel on, std::string_view bytes) override {
    if (to == self_) {
      return host_.send(to, on, bytes);
    }
    connection& over = connections_[{to, lane_of(on)}];
    message& sent = over.unreceived.emplace_back(message{on, std::string(bytes)});
    over.socket.send(world_, queue_, host_.now_ms(), bytes.size() + packet_header_bytes,
                     [this, to, &over, &sent](double at_ms) {
                       sent.passed_ms = std::lround(at_ms);
                       world_.at(*sent.passed_ms, [this, to, &over] { pass_on(to, over); });
                     });
    return true;
  }
  void listen(rpc::channel on, receiver handler) override { host_.listen(on, std::move(handler)); }
  [[nodiscard]] bool unreachable(node_id peer) const override { return host_.unreachable(peer); }
  [[nodiscard]] std::size_t queued_bytes(node_id /*peer*/, rpc::channel /*on*/) const override { return 0; }
  [[nodiscard]] bool backlogged(node_id peer, rpc::channel on) const override {
    const auto found = connections_.find({peer, lane_of(on)});
    return found != connections_.end() &&
           std::ranges::any_of(found->second.unreceived, [](const message& each) { return !each.passed_ms; });
  }
  [[nodiscard]] std::uint64_t losses(node_id peer) const override { return host_.losses(peer); }
  void on_drained(rpc::channel /*on*/, std::function<void(node_id)> /*handler*/) override {}

 private:
  struct message {
    rpc::channel on;
    std::string bytes;
    std::optional<millis> passed_ms;  // unknown while TCP waits to repeat it
  };
  struct connection {
    simulated_socket socket;
    std::deque<message> unreceived;
  };

  void pass_on(node_id to, connection& over) {
    for (auto& waiting = over.unreceived;
         !waiting.empty() && waiting.front().passed_ms.value_or(world_.now_ms() + 1) <= world_.now_ms();
         waiting.pop_front()) {
      host_.send(to, waiting.front().on, waiting.front().bytes);
    }
  }

  fake_world& world_;
  fake_world::node& host_;
  node_id self_;
  bottleneck& queue_;
  std::map<std::pair<node_id, rpc::lane>, connection> connections_;
};

}  // namespace touchline::testing
