#include "sessions/client/ad_ballots.h"

#include <algorithm>
#include <memory>

#include "sessions/client/batches.h"
#include "util/assert.h"

namespace touchline::sessions {
namespace {

// A ballot is its opportunity's serial, then a round, then a random number that makes it unique.
constexpr std::int64_t one_serial = std::int64_t{1} << 42;
constexpr std::int64_t one_round = std::int64_t{1} << 30;

constexpr int max_ballots = 4;
/// Times the ballots that were lost, so that the rival's can finish.
constexpr std::uint64_t max_pause_ms = 100;

}  // namespace

struct ad_ballots::tally {
  std::optional<ad_decision> best;
  std::int64_t highest_ballot = 0;
  bool unanimous = true;

  void add(const wire::answer& answer) {
    record_reader reader(answer.records());
    reader.next();
    const session_control& held = *reader.value().control;
    unanimous &= !best || *best == held.ads;
    best = std::max(best.value_or(held.ads), held.ads);
    highest_ballot = std::max({highest_ballot, held.ads.ballot, held.promised_ballot});
  }

  [[nodiscard]] ads_result result(ad_opportunity at) const {
    // A decision of 0.6.0 has no serial, and is of the first server.
    if (best && best->break_number == at.break_number &&
        std::max<std::int64_t>(best->ballot / one_serial, best->break_number) == at.serial() &&
        highest_ballot / one_serial <= at.serial()) {
      return {unanimous && best->ballot == highest_ballot ? ads_status::stands : ads_status::offered, *best};
    }
    const bool moved_on =
        highest_ballot / one_serial > at.serial() || (best && best->break_number > at.break_number);
    return {moved_on ? ads_status::forgotten : ads_status::undecided};
  }
};

void ad_ballots::read(const session_claims& session, ad_opportunity at, ads_callback done) {
  const proposal open{session.match, session.session, at, {}, std::move(done)};
  write(open, 0, {}, [open](const tally& held) { open.done(held.result(open.at)); });
}

void ad_ballots::settle(const session_claims& session, ad_opportunity at, ad_decision offer,
                        ads_callback done) {
  TOUCHLINE_ASSERT(at.break_number > 0);
  offer.break_number = at.break_number;
  promise({session.match, session.session, at, std::move(offer), std::move(done)}, at.serial() * one_serial);
}

void ad_ballots::promise(proposal open, std::int64_t above) {
  ++open.ballots;
  const std::int64_t round =
      std::min((above / one_round) + 1, ((open.at.serial() + 1) * (one_serial / one_round)) - 1);
  const std::int64_t ballot = (round * one_round) + static_cast<std::int64_t>(random_() % one_round);
  write(open, ballot, {}, [this, open, ballot](const tally& held) {
    if (held.highest_ballot > ballot) {
      retry(open, held);
      return;
    }
    const ads_result found = held.result(open.at);
    ad_decision decision = found.status == ads_status::offered ? found.decision : open.offer;
    decision.ballot = ballot;
    write(open, 0, decision, std::bind_front(&ad_ballots::retry, this, open));
  });
}

void ad_ballots::retry(const proposal& open, const tally& held) {
  if (open.ballots == max_ballots) {
    open.done({ads_status::no_quorum});
    return;
  }
  clock_.after(static_cast<millis>(random_() % (max_pause_ms * open.ballots)),
               [this, open, above = held.highest_ballot] { promise(open, above); });
}

void ad_ballots::write(const proposal& open, std::int64_t promised, const ad_decision& decision,
                       std::function<void(const tally&)> next) {
  wire::batch batch = batch_of(open.match, open.session,
                               {.control = control_ref({.ads = decision, .promised_ballot = promised})});
  batch.set_query(wire::whole_records);
  batch.set_only_ads(true);
  batch.set_flush(wire::flush_soon);  // also for a read, since only what is on disk can stand
  const auto held = std::make_shared<tally>();
  quorum_.call(open.session.shard, std::move(batch),
               {.on_answer = [held](const wire::answer& answer) { held->add(answer); },
                .on_stored =
                    [open, held, next = std::move(next)](bool stored) {
                      const ads_result found = stored ? held->result(open.at) : ads_result{};
                      if (found.status == ads_status::undecided || found.status == ads_status::offered) {
                        next(*held);
                      } else {
                        open.done(found);
                      }
                    }});
}

}  // namespace touchline::sessions
