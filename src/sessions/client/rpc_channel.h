// The session store's use of the transport: each reply finds whoever waits for it, and all that is ready for
// a peer goes in one message. That leaves at once, unless the peer has had one in the last 10 ms.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "rpc/peer_call.h"
#include "sessions/model/shard_table.h"
#include "sessions/sessions.pb.h"
#include "util/scheduler.h"

namespace touchline::sessions {

/// An empty reply that will find its way back.
wire::reply reply_to(const wire::request& request);

class rpc_channel {
 public:
  using request_handler = std::function<void(node_id from, const wire::request&)>;
  using reply_handler = std::function<void(node_id from, const wire::reply&)>;

  /// Replies that carry its id reach the handler for as long as it lives. The handler may destroy it.
  class address {
   public:
    address(rpc_channel& channel, reply_handler handler);
    address(const address&) = delete;
    address& operator=(const address&) = delete;
    ~address() { channel_.waiting_.erase(id_); }

    [[nodiscard]] std::uint64_t id() const { return id_; }

   private:
    rpc_channel& channel_;
    std::uint64_t id_;
  };

  /// `first_id` must be random, so that a reply to an earlier process of this node matches nothing.
  rpc_channel(util::scheduler& clock, rpc::transport& peers, shard_table& shards, std::uint64_t first_id);

  /// The table has adopted the entry in a request or a refusal before any handler sees it.
  void on_request(wire::request::BodyCase kind, request_handler handler) {
    handlers_[kind] = std::move(handler);
  }

  [[nodiscard]] rpc::transport& peers() const { return peers_; }
  /// Something has come straight from the peer within that time.
  [[nodiscard]] bool has_heard(node_id peer, millis within_ms) const;
  /// Since the first request that went straight to the peer after it was last heard, less this machine's own
  /// stalls. 0 if there is none.
  [[nodiscard]] millis unanswered_ms(node_id peer) const;

  void send(node_id to, const wire::request& request);
  void send(node_id to, wire::reply reply);
  /// It leaves with the next message to that peer, or within 80 ms.
  void send_soon(node_id to, wire::reply reply);
  /// The gateway passes it on, and its replies back, unless it is the destination itself.
  void send_through(node_id gateway, node_id to, wire::request request);
  /// For repairs and exports: large ones take the bulk connection, where they cannot hold up a lease.
  void send_bulk(node_id to, wire::request request);
  void send_bulk(node_id to, wire::reply reply);
  /// Hands over now what is due, which would otherwise wait for the loop's next turn.
  void flush();

 private:
  struct outbox {
    wire::envelope envelope;
    millis due_ms = 0;
  };

  /// It leaves within `wait_ms`, or as soon after that as the spacing allows.
  wire::envelope& envelope_for(node_id to, millis wait_ms = 0);
  void flush_at(millis due_ms);
  void open(node_id from, wire::envelope& envelope);
  void take(node_id from, wire::request& request);
  void take(node_id from, wire::reply& reply);

  util::scheduler& clock_;
  rpc::transport& peers_;
  shard_table& shards_;
  std::uint64_t next_id_;
  std::map<wire::request::BodyCase, request_handler> handlers_;
  absl::flat_hash_map<std::uint64_t, reply_handler> waiting_;
  std::map<node_id, outbox> outgoing_;
  absl::flat_hash_map<node_id, millis> not_before_ms_;
  absl::flat_hash_map<node_id, millis> heard_ms_;
  absl::flat_hash_map<node_id, millis> asked_running_ms_;  // of peers that have not been heard since
  util::timer flush_timer_;
  millis flush_due_ms_ = 0;
};

}  // namespace touchline::sessions
