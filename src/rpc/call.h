// A request to one or more peers over a transport that may lose it: deadline, hedging, retries, backpressure.
// The owner reads the replies, since only it knows their format and how many it needs.
//
// The request goes to the first `fanout` peers. After each `retry_ms` it goes to one more (a hedge), or, once
// all have had it, again to those that are silent (a retry). Peers that are known to be unreachable or
// congested come last, and peer_call.h says when one may get another copy.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <limits>
#include <map>
#include <memory>
#include <optional>
#include <set>
#include <string>
#include <vector>

#include "rpc/peer_call.h"
#include "util/scheduler.h"

namespace touchline::rpc {

/// What that many bytes are allowed on a slow link between sites, of 80 Mbit/s.
constexpr millis transfer_time_ms(std::size_t bytes) {
  return static_cast<millis>(bytes / 10'000);
}

constexpr std::size_t all_peers = std::numeric_limits<std::size_t>::max();

struct call_options {
  channel on{};
  std::string request;
  /// In order of preference. It is asked again before each hedge or retry, so the list may change.
  std::function<std::vector<node_id>()> peers;
  std::size_t fanout = 1;
  /// Both grow by the transfer time of the request and the expected reply.
  millis retry_ms = 0;
  millis timeout_ms = 0;
  std::size_t expected_reply_bytes = 0;
  /// For large replies. While bytes arrive on this channel from a peer that has yet to reply, no other peer
  /// is asked, and the time-out starts again: another copy would only slow the first.
  std::optional<channel> replies_on;
};

/// Destroying it ends the call.
class call {
 public:
  /// Sends the request. `on_timeout` never runs before this returns, and may destroy the call.
  call(util::scheduler& clock, transport& network, call_options options, std::function<void()> on_timeout);

  /// Records a peer's reply. False if it was not sent the request, or has replied before.
  bool replied(node_id peer);
  /// Goes on to the next peer now: for a reply that was of no use.
  void hedge();
  /// The peers that have not replied, whether or not they have had the request yet.
  [[nodiscard]] std::vector<node_id> outstanding() const;

 private:
  /// To that many peers that have not had it. False if there is none.
  bool send_to_new_peers(std::size_t count);
  void retry();
  void start_deadline();
  [[nodiscard]] bool is_reply_arriving() const;

  const util::scheduler& clock_;
  transport& network_;
  call_options options_;
  std::function<void()> on_timeout_;
  millis began_ms_ = clock_.now_ms();
  std::map<node_id, peer_call> sent_;
  std::set<node_id> replied_;
  util::timer retry_timer_;
  util::timer deadline_;
};

/// The state of open calls, by the id that their requests and replies carry.
template <class State>
class call_table {
 public:
  /// `first_id` must be random, so that a reply to an earlier life of this node matches nothing.
  explicit call_table(std::uint64_t first_id) : next_id_(first_id) {}

  std::pair<std::uint64_t, State&> add() {
    const std::uint64_t id = next_id_++;
    return {id, *(open_[id] = std::make_unique<State>())};
  }
  /// Null if the call has ended.
  [[nodiscard]] State* find(std::uint64_t id) const {
    const auto found = open_.find(id);
    return found == open_.end() ? nullptr : found->second.get();
  }
  /// The call must be open.
  std::unique_ptr<State> take(std::uint64_t id) { return std::move(open_.extract(id).mapped()); }

 private:
  std::uint64_t next_id_;
  absl::flat_hash_map<std::uint64_t, std::unique_ptr<State>> open_;
};

}  // namespace touchline::rpc
