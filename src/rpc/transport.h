// Messages between nodes, as protocol logic sees them: any one may be lost, and none is ever altered.
#pragma once

#include <cstdint>
#include <functional>
#include <initializer_list>
#include <string>
#include <string_view>

#include "util/types.h"

namespace touchline::rpc {

/// Part of the wire format: never renumber. A `bulk` channel has a connection of its own, so that its large
/// messages cannot hold up the others.
enum class channel : std::uint8_t {
  gossip = 1,
  feed = 2,
  feed_bulk = 3,
  ledger = 4,
  ledger_bulk = 5,
  placement = 6,
  assembly = 7,
  assembly_bulk = 8,
  origin = 9,
  origin_bulk = 10,
  map = 11,
  map_bulk = 12,
};

class transport {
 public:
  /// The bytes are valid during the call only.
  using receiver = std::function<void(node_id from, std::string_view bytes)>;

  virtual ~transport() = default;

  /// Never blocks and never calls a receiver before it returns. Connects if need be. A node may send to
  /// itself. The message is dropped if the peer cannot be reached or too much is queued for it.
  virtual void send(node_id to, channel on, std::string_view bytes) = 0;
  /// One message made of several parts, which saves joining them first.
  virtual void send_parts(node_id to, channel on, std::initializer_list<std::string_view> parts) {
    std::string whole;
    for (const std::string_view part : parts) {
      whole += part;
    }
    send(to, on, whole);
  }
  /// Messages go out together once the running callbacks return. This writes them now, before long work.
  virtual void flush() {}
  /// One receiver a channel.
  virtual void listen(channel on, receiver handler) = 0;

  /// A hint: the last connection to the peer was refused, reset or timed out, and none has opened since.
  [[nodiscard]] virtual bool unreachable(node_id peer) const = 0;
  /// Bytes that wait to be written to the peer on this channel's connection.
  [[nodiscard]] virtual std::size_t queued_bytes(node_id peer, channel on) const = 0;

  /// The same two, for Protocol Buffers. A message that does not parse is dropped.
  template <class Message>
  void send_message(node_id to, channel on, const Message& message) {
    send(to, on, message.SerializeAsString());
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
};

}  // namespace touchline::rpc
