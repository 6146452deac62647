#include "feed/packets.h"

namespace touchline::feed {

void send(rpc::transport& peers, std::span<const node_id> to, const wire::packet& packet) {
  if (to.empty()) {
    return;
  }
  const std::string bytes = packet.SerializeAsString();
  const bool bulk = packet.has_news() && bytes.size() > bulk_bytes;
  for (const node_id peer : to) {
    peers.send(peer, bulk ? rpc::channel::feed_bulk : rpc::channel::feed, bytes);
  }
}

void listen(rpc::transport& peers, const std::function<void(node_id from, wire::packet&)>& handler) {
  peers.listen_for<wire::packet>(rpc::channel::feed, handler);
  peers.listen_for<wire::packet>(rpc::channel::feed_bulk, handler);
}

std::vector<node_id> other_origins(const cluster::map_view& view) {
  std::vector<node_id> others = view.origins();
  std::erase(others, view.self());
  return others;
}

}  // namespace touchline::feed
