// How edges agree on a session's ad decision: Paxos, on two fields of its record that merge by maximum.
//
// A ballot is first *promised*. Then the decision with the highest ballot that was seen, or else the edge's
// own, is written under it. A replica refuses nothing, but it answers with what it holds after the write, as
// in Disk Paxos. So repair may copy either field at any time.
//
// Invariant: a decision *stands* once a majority have held it with no higher promise. Every later ballot for
// its opportunity then carries the same decision.
//
// A break makes an edge settle all of its undecided viewers at once, so a shard's writes share their calls.
#pragma once

#include <map>
#include <random>
#include <vector>

#include "sessions/client/quorum_client.h"
#include "sessions/model/session_control.h"
#include "sessions/session_store.h"

namespace touchline::sessions {

/// The methods are session_store's read_ads and settle_ads.
class ad_ballots {
 public:
  ad_ballots(util::scheduler& clock, quorum_client& quorum, std::mt19937_64& random)
      : clock_(clock), quorum_(quorum), random_(random), send_timer_(clock) {}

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
  void retry(const proposal& open, const tally& held);
  /// `next` runs unless the answers end the proposal.
  void write(const proposal& open, std::int64_t promised, const ad_decision& decision,
             std::function<void(const tally&)> next);
  void send_gathered();
  void send(shard_id shard, match_id match, shared_call call);

  util::scheduler& clock_;
  quorum_client& quorum_;
  std::mt19937_64& random_;
  std::map<std::pair<shard_id, match_id>, std::vector<shared_call>> gathered_;
  util::timer send_timer_;
};

}  // namespace touchline::sessions
