// The feed's pace, and how its packets are put on the network.
#pragma once

#include <functional>
#include <span>

#include "cluster/cluster_clock.h"
#include "cluster/map_view.h"
#include "feed/wire.pb.h"
#include "rpc/transport.h"

namespace touchline::feed {

constexpr millis heartbeat_period_ms = 200;
/// A node is current for this long after an origin vouched for what it holds.
constexpr millis currency_ms = 700;
/// Anything larger takes the bulk connection, where it cannot hold up a heartbeat.
constexpr std::size_t bulk_bytes = std::size_t{64} << 10;

void send(rpc::transport& peers, std::span<const node_id> to, const wire::packet& packet);
inline void send(rpc::transport& peers, node_id to, const wire::packet& packet) {
  send(peers, std::span(&to, 1), packet);
}

void listen(rpc::transport& peers, const std::function<void(node_id from, wire::packet&)>& handler);

std::vector<node_id> other_origins(const cluster::map_view& view);

/// For a message that carries cluster time.
void write_held_step(const cluster::cluster_clock& time, auto& message) {
  if (const std::optional<cluster::held_step> step = time.held()) {
    message.mutable_held()->set_unstepped_ms(step->unstepped_ms);
    message.mutable_held()->set_left_ms(step->left_ms);
  }
}
void read_held_step(const auto& message, cluster::cluster_clock& time) {
  if (message.has_held()) {
    time.learn_of({message.held().unstepped_ms(), message.held().left_ms()});
  }
}

}  // namespace touchline::feed
