// The control loop's end of the viewer loops' links (control_link.h). It makes their calls over the one mesh.
//
// Each loop has rounds for the same shards. So that a peer gets one envelope for all of them, no loop sends a
// round when it finds that one is due. It tells this server, which has every loop make its own, and holds
// their calls until the last has done so. A loop that is stuck delays the others' rounds by 10 ms.
#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include "sessions/client/beacon_copies.h"
#include "sessions/client/delegated_calls.h"
#include "sessions/client/forwarded_receipts.h"
#include "sessions/client/origin_relay.h"
#include "sessions/client/round_schedule.h"
#include "sessions/model/record_codec.h"
#include "sessions/totals/monotonic_totals.h"
#include "util/mailbox.h"

namespace touchline::sessions {

class control_link;
class lease_table;
class replica_server;

constexpr millis upkeep_ms = 100;

struct posted_call {
  util::address<control_link> from;
  std::uint64_t id = 0;
  shard_id shard = 0;
  wire::batch batch;
  millis ends_ms = 0;
  millis all_answer_ms = 0;
  wire::pace pace = wire::at_once;
  bool can_wait = false;
  bool wants_answers = false;
  absl::InlinedVector<call_step, call_steps.size()> steps;
};

/// The nodes that have left this machine's requests unanswered for longer than the upkeep's period.
struct silences {
  millis as_of_ms = 0;
  absl::flat_hash_map<node_id, millis> unanswered_ms;
};

class loop_server {
 public:
  loop_server(const session_context& node, util::mailbox& inbox, rpc_channel& channel,
              const shard_table& shards, quorum_client& quorum, replica_server& replicas);

  /// In the order of their indexes, and before any of them runs.
  void add_loop(util::address<control_link> link, util::address<lease_table> leases);
  [[nodiscard]] const util::address<loop_server>& address() const { return self_.address(); }

  /// Call it every `upkeep_ms`.
  void tell_silences();
  void tell_totals(const monotonic_totals& totals);

  // The rest is for the loops' posts.

  void call(posted_call posted);
  void start_rounds(const due_rounds& due);
  /// For leases that somebody waits for.
  void start_early_round(shard_id shard);

  origin_relay& relay() { return relay_; }
  delegated_calls& delegated() { return delegated_; }
  session_client& client() { return client_; }
  forwarded_receipts& receipts() { return receipts_; }
  beacon_copies& beacons() { return beacons_; }
  replica_server& replicas() { return replicas_; }

 private:
  struct loop {
    util::address<control_link> link;
    util::address<lease_table> leases;
  };

  /// `make` runs on every loop.
  void gather_rounds(const std::function<void(lease_table&)>& make);
  void send_gathered();
  [[nodiscard]] bool spend_on_haste();
  void send(posted_call posted);
  /// `answer` runs on the loop of the request's one session, and gives the reply to the function that it is
  /// passed. With no loop or no session, the reply is sent as it is.
  void answer_on_loop(
      node_id from, const wire::batch& about, wire::reply reply,
      std::function<void(lease_table&, const record_reader&, wire::reply, std::function<void(wire::reply)>)>
          answer);
  void take_posted(node_id from, const wire::request& request);
  void add_last_fetch(node_id from, const wire::batch& query, wire::reply reply);

  util::scheduler& clock_;
  rpc_channel& channel_;
  quorum_client& quorum_;
  replica_server& replicas_;
  origin_relay relay_;
  delegated_calls delegated_;
  session_client client_{delegated_};
  forwarded_receipts receipts_;
  beacon_copies beacons_;
  round_budget early_rounds_;
  bool early_round_due_ = false;
  std::vector<loop> loops_;
  std::size_t loops_awaited_ = 0;
  std::vector<posted_call> gathered_;
  util::timer gathering_{clock_};
  millis haste_spent_until_ms_ = std::numeric_limits<millis>::min();
  std::uint64_t draw_reports_ = 0;
  bool told_silences_ = false;
  util::addressee<loop_server> self_;
};

}  // namespace touchline::sessions
