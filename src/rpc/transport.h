// Messages between nodes, as protocol logic sees them: any one may be lost, and none is ever altered.
#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <map>
#include <string>
#include <string_view>

#include "rpc/channel.h"
#include "rpc/retry.h"
#include "util/types.h"

namespace touchline::rpc {

using peer_protocols = std::map<node_id, std::uint16_t>;

class transport {
 public:
  /// The bytes are valid during the call only.
  using receiver = std::function<void(node_id from, std::string_view bytes)>;

  virtual ~transport() = default;

  /// Never blocks and never calls a receiver before it returns. Connects if need be. A node may send to
  /// itself. False if the message was refused, for its size or because the queue to the peer is full.
  /// One that was accepted is still lost if the peer cannot be reached.
  virtual bool send(node_id to, channel on, std::string_view bytes) = 0;
  /// One message made of several parts, which saves joining them first.
  virtual bool send_parts(node_id to, channel on, std::initializer_list<std::string_view> parts) {
    std::string whole;
    for (const std::string_view part : parts) {
      whole += part;
    }
    return send(to, on, whole);
  }
  /// Messages go out together once the running callbacks return. This writes them now, before long work.
  virtual void flush() {}
  /// One receiver a channel.
  virtual void listen(channel on, receiver handler) = 0;

  /// A hint: the last connection to the peer was refused, reset or timed out, and none has opened since.
  [[nodiscard]] virtual bool unreachable(node_id peer) const = 0;
  /// Bytes that would be written to the peer before a message that is sent on this channel now.
  [[nodiscard]] virtual std::size_t queued_bytes(node_id peer, channel on) const = 0;
  /// Earlier messages have yet to leave, or TCP is repeating them, so another copy would gain nothing.
  [[nodiscard]] virtual bool backlogged(node_id peer, channel on) const { return queued_bytes(peer, on) > 0; }
  /// Part of a message on this channel has come from some peer, and the rest is still arriving.
  [[nodiscard]] virtual bool receiving(channel /*on*/) const { return false; }
  /// The same, from that peer.
  [[nodiscard]] virtual bool receiving_from(node_id /*peer*/, channel on) const { return receiving(on); }
  /// Changes whenever a message to or from the peer may have been lost.
  [[nodiscard]] virtual std::uint64_t losses(node_id peer) const = 0;
  /// Those that were lately refused for their protocol's number (protocol.h).
  [[nodiscard]] virtual peer_protocols foreign_peers() const { return {}; }
  retry_budget& retry_budget_of(node_id peer) { return retry_budgets_[peer]; }
  /// Backpressure: a sender that can wait, or can send elsewhere, should.
  [[nodiscard]] bool congested(node_id peer, channel on) const {
    return queued_bytes(peer, on) >= congested_bytes(lane_of(on));
  }
  /// The handler is told when a connection that was congested has written most of its queue. One a channel.
  virtual void on_drained(channel on, std::function<void(node_id peer)> handler) = 0;

  /// send() and listen() for Protocol Buffers. A message that does not parse is dropped.
  template <class Message>
  bool send_message(node_id to, channel on, const Message& message) {
    return send(to, on, message.SerializeAsString());
  }
  template <class Message, class Handler>
  void listen_for(channel on, Handler handler) {
    listen(on, [handler = std::move(handler)](node_id from, std::string_view bytes) mutable {
      Message message;
      if (message.ParseFromArray(bytes.data(), static_cast<int>(bytes.size()))) {
        handler(from, message);
      }
    });
  }

 private:
  std::map<node_id, retry_budget> retry_budgets_;
};

}  // namespace touchline::rpc
