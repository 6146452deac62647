#include "rpc/call.h"

#include <algorithm>
#include <utility>

namespace touchline::rpc {
namespace {

/// What arrives may be other calls' replies, without end.
constexpr millis max_patience_ms = 60'000;

}  // namespace

call::call(util::scheduler& clock, transport& network, call_options options, std::function<void()> on_timeout)
    : clock_(clock),
      network_(network),
      options_(std::move(options)),
      on_timeout_(std::move(on_timeout)),
      retry_timer_(clock),
      deadline_(clock) {
  const millis transfer_ms = transfer_time_ms(options_.request.size() + options_.expected_reply_bytes);
  options_.timeout_ms += transfer_ms;
  send_to_new_peers(options_.fanout);
  start_deadline();
  retry_timer_.every(options_.retry_ms + transfer_ms, [this] { retry(); });
}

void call::start_deadline() {
  deadline_.once(options_.timeout_ms, [this] {
    retry_timer_.stop();
    std::exchange(on_timeout_, nullptr)();
  });
}

bool call::is_reply_arriving() const {
  return options_.replies_on && clock_.now_ms() - began_ms_ < max_patience_ms &&
         std::ranges::any_of(
             sent_,
             [this](const auto& asked) {
               return !replied_.contains(asked.first) &&
                      network_.receiving_from(asked.first, *options_.replies_on);
             });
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
  if (is_reply_arriving()) {
    start_deadline();
    for (auto& [peer, request] : sent_) {
      if (!replied_.contains(peer) && request.retry_if_lost()) {
        network_.send(peer, options_.on, options_.request);
      }
    }
    return;
  }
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
