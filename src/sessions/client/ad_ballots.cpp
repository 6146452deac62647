#include "sessions/client/ad_ballots.h"

#include <absl/container/flat_hash_map.h>

#include <algorithm>
#include <memory>
#include <utility>

#include "sessions/model/record_codec.h"
#include "util/assert.h"

namespace touchline::sessions {
namespace {

// After its serial, a ballot has a round and then a random number.
constexpr std::int64_t one_round = std::int64_t{1} << 30;

/// A lease, and a second for the difference between clocks.
constexpr millis notice_ms = lease_ms + 1000;

constexpr int max_ballots = 4;
/// Times the ballots that were lost, so that the rival's can finish.
constexpr std::uint64_t max_pause_ms = 100;

/// A busy peer is written to no more often than this in any case (rpc_channel.cpp).
constexpr millis gather_ms = 10;
/// A replica of 0.6.0 answers with whole records, which hold their beacons.
constexpr std::size_t max_call_sessions = 128;

}  // namespace

void ad_ballots::tally::add(const session_control& held) {
  unanimous &= !best || *best == held.ads;
  best = std::max(best.value_or(held.ads), held.ads);
  highest_ballot = std::max(highest_ballot, held.highest_ballot());
  readers = merged_ad_readers(readers, held.ad_readers);
}

ads_result ad_ballots::tally::result(ad_opportunity at) const {
  // A decision of 0.6.0 has no serial, and is of the first server.
  if (best && best->break_number == at.break_number &&
      std::max<std::int64_t>(best->ballot / ballots_a_serial, best->break_number) == at.serial() &&
      highest_ballot / ballots_a_serial <= at.serial()) {
    return {unanimous && best->ballot == highest_ballot ? ads_status::stands : ads_status::offered, *best};
  }
  const bool moved_on =
      highest_ballot / ballots_a_serial > at.serial() || (best && best->break_number > at.break_number);
  return {moved_on ? ads_status::forgotten : ads_status::undecided};
}

void ad_ballots::read(const session_claims& session, ad_opportunity at, ads_callback done) {
  const proposal open{session.match, session.session, at, {}, std::move(done)};
  write(open, {.ad_readers = own_name()}, [open](const tally& held) {
    ads_result found = held.result(open.at);
    found.balloted_serial = std::max<std::int64_t>(held.highest_ballot / ballots_a_serial,
                                                   held.best.value_or(ad_decision{}).break_number);
    open.done(found);
  });
}

void ad_ballots::settle(const session_claims& session, ad_opportunity at, ad_decision offer,
                        ads_callback done) {
  TOUCHLINE_ASSERT(at.break_number > 0);
  offer.break_number = at.break_number;
  promise({session.match, session.session, at, std::move(offer), std::move(done)},
          at.serial() * ballots_a_serial);
}

void ad_ballots::promise(proposal open, std::int64_t above) {
  ++open.ballots;
  const std::int64_t round =
      std::min((above / one_round) + 1, ((open.at.serial() + 1) * (ballots_a_serial / one_round)) - 1);
  const std::int64_t ballot = (round * one_round) + static_cast<std::int64_t>(random_() % one_round);
  write(open, {.promised_ballot = ballot}, [this, open, ballot](const tally& held) {
    const ads_result found = held.result(open.at);
    // An edge of 0.6.0 can have decided a later break under a lower ballot.
    if (held.highest_ballot > ballot || found.status == ads_status::forgotten) {
      finish_or_retry(open, held);
      return;
    }
    // It can seem to stand, since a replica of 0.6.0 keeps no promise.
    const bool is_taken = found.status == ads_status::offered || found.status == ads_status::stands;
    ad_decision decision = is_taken ? found.decision : dated(open.offer, held);
    decision.ballot = ballot;
    write(open, {.ads = decision}, std::bind_front(&ad_ballots::finish_or_retry, this, open));
  });
}

ad_decision ad_ballots::dated(ad_decision offer, const tally& promised) const {
  if (offer.ads.empty() || merged_ad_readers(promised.readers, own_name()) == own_name()) {
    return offer;
  }
  const std::optional<millis> now_ms = node_.time.now_ms();
  offer.decided_ms = now_ms ? *now_ms + notice_ms : std::numeric_limits<millis>::max();
  return offer;
}

void ad_ballots::finish_or_retry(const proposal& open, const tally& held) {
  if (const ads_result found = held.result(open.at);
      found.status == ads_status::stands || found.status == ads_status::forgotten) {
    open.done(found);
    return;
  }
  if (open.ballots == max_ballots) {
    open.done({ads_status::no_quorum});
    return;
  }
  node_.clock.after(static_cast<millis>(random_() % (max_pause_ms * open.ballots)),
                    [this, open, above = held.highest_ballot] { promise(open, above); });
}

void ad_ballots::write(const proposal& open, session_control written,
                       std::function<void(const tally&)> next) {
  std::vector<shared_call>& calls = gathered_[{open.session.shard, open.match}];
  if (calls.empty() || calls.back().steps.size() == max_call_sessions) {
    calls.emplace_back();
  }
  pack(calls.back().records, session_key::of(open.session),
       record{.control = control_ref(std::move(written))});
  calls.back().steps.push_back({open, std::move(next), {}});
  if (!send_timer_.pending()) {
    send_timer_.once(gather_ms, [this] { send_gathered(); });
  }
}

void ad_ballots::send_gathered() {
  for (auto& [to, calls] : std::exchange(gathered_, {})) {
    for (shared_call& call : calls) {
      send(to.first, to.second, std::move(call));
    }
  }
}

void ad_ballots::send(shard_id shard, match_id match, shared_call call) {
  wire::batch batch;
  batch.set_match(match);
  batch.set_records(std::move(call.records));
  batch.set_query(wire::whole_records);
  batch.set_only_ads(true);
  // A server's answer is offered ahead of its break, but video may be waiting for an offer of the house ads.
  const bool urgent = std::ranges::any_of(
      call.steps, [](const step& each) { return each.open.ballots > 0 && each.open.offer.ads.empty(); });
  batch.set_flush(urgent ? wire::flush_now : wire::flush_soon);  // even a read: only what is on disk stands
  const auto steps = std::make_shared<std::vector<step>>(std::move(call.steps));
  const auto count = [steps](const wire::answer& answer) {
    absl::flat_hash_map<session_key, control_ref> found;
    found.reserve(steps->size());
    for (record_reader reader(answer.records()); reader.next();) {
      found[reader.key()] = reader.value().control;
    }
    for (step& each : *steps) {
      each.held.add(*found[session_key::of(each.open.session)]);  // empty if the replica has no record
    }
  };
  const auto go_on = [steps](bool stored) {
    for (const step& each : std::exchange(*steps, {})) {
      stored ? each.next(each.held) : each.open.done({ads_status::no_quorum});
    }
  };
  quorum_.call(shard, std::move(batch), {.on_answer = count, .on_stored = go_on, .can_wait = true});
}

}  // namespace touchline::sessions
