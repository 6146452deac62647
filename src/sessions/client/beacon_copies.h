// Sends an ad decision's beacons to its session's replicas, and fetches them back from one.
//
// Their size is the ad server's choice. So they take the bulk connection, within a budget of bytes a second,
// and no replica is sent or asked the same thing twice.
#pragma once

#include <deque>
#include <list>

#include "sessions/client/rpc_channel.h"
#include "sessions/model/quorum.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// The methods are session_store's store_beacons and fetch_beacons.
class beacon_copies {
 public:
  beacon_copies(util::scheduler& clock, rpc_channel& channel, const shard_table& shards, node_id self)
      : clock_(clock), channel_(channel), shards_(shards), self_(self), timer_(clock) {}

  void store(const session_claims& session, beacons_id id, std::string beacons, std::function<void()> sent);
  void fetch(const session_claims& session, beacons_id id, beacons_callback done);

 private:
  struct storing {
    wire::request request;
    std::function<void()> sent;
  };
  struct fetching {
    explicit fetching(util::scheduler& clock) : timeout(clock) {}

    wire::request request;
    beacons_callback done;
    node_set asked;
    std::optional<rpc_channel::address> reply_to;
    util::timer timeout;
  };
  using fetch_ref = std::list<fetching>::iterator;

  [[nodiscard]] node_set replicas_of(const wire::request& request) const;
  void spend(std::size_t bytes);
  void send_soon();
  void send_within_budget();
  void ask_next(fetch_ref open);
  void finish(fetch_ref open, const std::string& beacons);

  util::scheduler& clock_;
  rpc_channel& channel_;
  const shard_table& shards_;
  node_id self_;
  std::deque<storing> to_store_;
  std::list<fetching> to_fetch_;
  std::list<fetching> in_flight_;
  double spent_until_ms_ = 0;
  util::timer timer_;
};

}  // namespace touchline::sessions
