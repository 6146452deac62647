#include "rpc/call.h"

#include <algorithm>

namespace touchline::rpc {

call::call(util::scheduler& clock, transport& network, call_options options, std::function<void()> on_timeout)
    : network_(network), options_(std::move(options)), retry_timer_(clock), deadline_(clock) {
  const millis transfer_ms = transfer_time_ms(options_.request.size() + options_.expected_reply_bytes);
  send_to_new_peers(options_.fanout);
  deadline_.once(options_.timeout_ms + transfer_ms, [this, on_timeout = std::move(on_timeout)] {
    retry_timer_.stop();
    on_timeout();
  });
  retry_timer_.every(options_.retry_ms + transfer_ms, [this] { retry(); });
}

bool call::replied(node_id peer) {
  return sent_.contains(peer) && replied_.insert(peer).second;
}

void call::hedge() {
  send_to_new_peers(1);
}

std::vector<node_id> call::outstanding() const {
  std::vector<node_id> peers = options_.peers();
  std::erase_if(peers, [this](node_id peer) { return replied_.contains(peer); });
  return peers;
}

bool call::send_to_new_peers(std::size_t count) {
  std::vector<node_id> peers = options_.peers();
  std::erase_if(peers, [this](node_id peer) { return sent_.contains(peer); });
  std::ranges::stable_partition(peers, [this](node_id peer) {
    return !network_.unreachable(peer) && !network_.congested(peer, options_.on);
  });
  peers.resize(std::min(peers.size(), count));
  for (const node_id peer : peers) {
    sent_.try_emplace(peer, network_, peer, options_.on);
    if (!network_.congested(peer, options_.on)) {  // or a retry will send it
      network_.send(peer, options_.on, options_.request);
    }
  }
  return !peers.empty();
}

void call::retry() {
  if (send_to_new_peers(1)) {
    return;
  }
  for (const node_id peer : outstanding()) {
    if (sent_.at(peer).retry_unanswered()) {
      network_.send(peer, options_.on, options_.request);
    }
  }
}

}  // namespace touchline::rpc
