// How edges agree on a session's ad decision: Paxos, on two fields of its record that merge by maximum.
//
// A ballot is first *promised*. Then the decision with the highest ballot that was seen, or else the edge's
// own, is written under it. A replica refuses nothing, but it answers with what it holds after the write, as
// in Disk Paxos. So repair may copy either field at any time.
//
// Invariant: a decision *stands* once a majority have held it with no higher promise. Every later ballot for
// its opportunity then carries the same decision.
//
// The house ads need no ballot at an edge that has read the record, and holds a lease that shows none. A read
// leaves the reader's name, and its majority meets that of any promise. So either the reader sees the
// promise, or the proposer sees the name, and dates its decision after every lease that can have missed the
// promise.
//
// A shard's writes share their calls, since a failover in a break brings many at once.
#pragma once

#include <map>
#include <random>
#include <vector>

#include "sessions/client/quorum_client.h"
#include "sessions/model/session_control.h"
#include "sessions/session_context.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// The methods are session_store's read_ads and settle_ads.
class ad_ballots {
 public:
  ad_ballots(const loop_context& node, quorum_caller& quorum, std::mt19937_64& random)
      : node_(node), quorum_(quorum), random_(random), send_timer_(node.clock) {}

  void read(const session_claims& session, ad_opportunity at, ads_callback done);
  void settle(const session_claims& session, ad_opportunity at, ad_decision offer, ads_callback done);

 private:
  struct proposal {
    match_id match = 0;
    session_id session;
    ad_opportunity at;
    ad_decision offer;
    ads_callback done;
    int ballots = 0;
  };
  /// What a majority hold.
  struct tally {
    std::optional<ad_decision> best;
    std::int64_t highest_ballot = 0;
    std::uint32_t readers = 0;
    bool unanimous = true;

    void add(const session_control& held);
    [[nodiscard]] ads_result result(ad_opportunity at) const;
  };
  /// One session's share of a call.
  struct step {
    proposal open;
    std::function<void(const tally&)> next;
    tally held;
  };
  struct shared_call {
    std::string records;
    std::vector<step> steps;
  };

  void promise(proposal open, std::int64_t above);
  /// Each loop has leases of its own, and so is a reader of its own.
  [[nodiscard]] std::uint32_t own_name() const { return (node_.loop.index << 20) + node_.view.self() + 1; }
  [[nodiscard]] ad_decision dated(ad_decision offer, const tally& promised) const;
  void finish_or_retry(const proposal& open, const tally& held);
  /// The proposal ends if no majority stores it.
  void write(const proposal& open, session_control written, std::function<void(const tally&)> next);
  void send_gathered();
  void send(shard_id shard, match_id match, shared_call call);

  const loop_context& node_;
  quorum_caller& quorum_;
  std::mt19937_64& random_;
  std::map<std::pair<shard_id, match_id>, std::vector<shared_call>> gathered_;
  util::timer send_timer_;
};

}  // namespace touchline::sessions
