// The session store's use of the transport: each reply finds whoever waits for it, and all that is ready for
// a peer goes in one message, an *envelope*.
//
// Envelopes go only to the peers that the map fixes (cluster/peer_set.h). A request for any other edge names
// the gateways that pass it on, and its replies come back the same way. Gateways keep nothing and decide
// nothing, so losing one is like losing a message. A request's `pace` says how long it and its replies wait
// for company at each hop. Routine requests to a fallback wait for its keepalive, and so cost no message at
// all. In a panic, all but single viewers' calls do.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "cluster/keepalive_cargo.h"
#include "cluster/peer_set.h"
#include "rpc/peer_call.h"
#include "sessions/model/shard_table.h"
#include "sessions/session_context.h"
#include "sessions/sessions.pb.h"
#include "util/scheduler.h"

namespace touchline::sessions {

/// An empty reply that will find its way back.
wire::reply reply_to(const wire::request& request);

class rpc_channel final : public cluster::keepalive_cargo {
 public:
  /// `from` is the last hop, to which replies are sent.
  using request_handler = std::function<void(node_id from, const wire::request&)>;
  /// `from` is the node that was asked.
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

  /// `alive_in_site` is a hint from the site's gossip, by which a gateway is passed over.
  rpc_channel(
      const session_context& node, shard_table& shards,
      std::function<bool(node_id)> alive_in_site = [](node_id) { return true; });

  /// The table has adopted the entry in a request or a refusal before any handler sees it.
  void on_request(wire::request::BodyCase kind, request_handler handler) {
    handlers_[kind] = std::move(handler);
  }

  [[nodiscard]] rpc::transport& peers() const { return peers_; }
  [[nodiscard]] node_id self() const { return view_.self(); }
  [[nodiscard]] const cluster::peer_set& direct() const { return direct_; }
  /// The node that a request for this one goes to first.
  [[nodiscard]] node_id first_hop(node_id to) const { return route_to(to).front(); }
  /// After this long with no reply, a request that went through gateways should be sent again. Nothing for a
  /// peer, since its link says when something has been lost.
  [[nodiscard]] std::optional<millis> patience_ms(node_id to, wire::pace pace) const;
  /// Something has come from the node within that time, and not by way of an origin.
  [[nodiscard]] bool has_heard(node_id peer, millis within_ms) const;
  /// Since the first request after it was last heard, less this machine's own stalls. 0 if there is none.
  [[nodiscard]] millis unanswered_ms(node_id peer) const;
  /// That time, of every node for which it is at least so long.
  [[nodiscard]] absl::flat_hash_map<node_id, millis> unanswered_for(millis least_ms) const;

  void send(node_id to, const wire::request& request);
  void send(node_id to, wire::reply reply);
  /// It leaves with the next message to that peer, or within 80 ms.
  void send_soon(node_id to, wire::reply reply);
  void send_by_origin(node_id origin, node_id to, std::uint32_t turn, wire::request request);
  /// For repairs and exports: large ones take the bulk connection, where they cannot hold up a lease.
  void send_bulk(node_id to, wire::request request);
  void send_bulk(node_id to, wire::reply reply);

  std::string load(node_id to, millis period_ms) override;
  void unload(node_id from, std::string_view bytes) override;
  void note_panic(bool panicking) override { panicking_ = panicking; }
  [[nodiscard]] bool panicking() const { return panicking_; }

 private:
  struct outbox {
    wire::envelope envelope;
    millis due_ms = 0;
  };
  struct contact {
    std::optional<millis> sent_ms;          // the last envelope that had a message to itself
    std::optional<millis> keepalive_by_ms;  // the next
    std::optional<millis> heard_ms;
    std::optional<millis> asked_running_ms;  // if it has not been heard since
  };
  /// For a node that has not answered through its usual gateways.
  struct detour {
    std::uint32_t turn = 0;
    std::optional<millis> answer_due_ms;  // by this turn's gateways, on the clock that leaves out stalls
    millis ends_ms = 0;
  };

  /// The latest that it will leave, if the peer gets keepalives.
  [[nodiscard]] std::optional<millis> next_keepalive_ms(node_id peer) const;
  [[nodiscard]] cluster::route route_to(node_id to) const;
  void turn_if_silent(node_id to, wire::pace pace);
  void send_along(const cluster::route& hops, wire::request request, rpc::lane lane);
  void post(node_id to, wire::reply reply, rpc::lane lane, millis gather_ms = 0);
  /// When something of that pace must leave.
  [[nodiscard]] millis due_ms(node_id to, wire::pace pace, millis gather_ms = 0);
  wire::envelope& envelope_for(node_id to, millis due_ms);
  void flush_at(millis due_ms);
  void flush();
  void hear(node_id from);
  void open(node_id from, wire::envelope& envelope, rpc::lane lane);
  void take(node_id from, wire::request& request, rpc::lane lane);
  void take(node_id from, wire::reply& reply, rpc::lane lane);

  util::scheduler& clock_;
  rpc::transport& peers_;
  const cluster::map_view& view_;
  cluster::peer_set direct_;
  shard_table& shards_;
  std::uint64_t
      next_id_;  // it starts at random, so that a reply to an earlier process of this node matches nothing
  std::map<wire::request::BodyCase, request_handler> handlers_;
  absl::flat_hash_map<std::uint64_t, reply_handler> waiting_;
  std::map<node_id, outbox> outgoing_;
  absl::flat_hash_map<node_id, contact> contacts_;
  absl::flat_hash_map<node_id, detour> detours_;
  bool panicking_ = false;
  util::timer flush_timer_;
  millis flush_due_ms_ = 0;
};

}  // namespace touchline::sessions
