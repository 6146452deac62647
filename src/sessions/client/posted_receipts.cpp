#include "sessions/client/posted_receipts.h"

#include "sessions/client/batches.h"

namespace touchline::sessions {
namespace {

/// Beyond the wait for a round: the way to the home and back, its next keepalive, and the round's own trip
/// and flush.
constexpr millis confirm_within_ms = 550;
/// Players have tried elsewhere by then.
constexpr millis give_up_after_ms = 2500;

}  // namespace

posted_receipts::posted_receipts(util::scheduler& clock, rpc_channel& channel, const shard_table& shards,
                                 const cluster::map_view& view, lease_table& leases, session_client& alone)
    : clock_(clock), channel_(channel), shards_(shards), view_(view), leases_(leases), alone_(alone) {
  channel_.on_request(wire::request::kPosted, std::bind_front(&posted_receipts::take_from_peer, this));
}

void posted_receipts::record(const session_claims& session, std::vector<impression> seen,
                             receipts_callback done) {
  run_list runs;
  for (const impression& each : seen) {
    insert(runs, each);
  }
  const std::uint64_t id = ++last_id_;
  posting& posted = open_.try_emplace(id, clock_).first->second;
  posted.session = session;
  if (session.member != 0) {
    posted.viewer = {session.member, session.country.known() ? session.country : session.located,
                     session.first_choice.language};
  }
  posted.seen = std::move(seen);
  posted.done = std::move(done);
  const bool riding =
      leases_.post(session.match, session.session.shard, session_key::of(session.session), runs,
                   posted.viewer, std::bind_front(&posted_receipts::conclude, this, id, true)) ||
      send_home(id, runs);
  if (riding) {
    const millis wait_ms = leases_.posted_wait_ms() + confirm_within_ms;
    posted.timeout.once(wait_ms, [this, id, wait_ms] { on_overdue(id, wait_ms); });
  } else {
    conclude(id, false, false);
  }
}

bool posted_receipts::send_home(std::uint64_t id, const run_list& runs) {
  posting& posted = open_.at(id);
  const session_id& session = posted.session.session;
  const cluster::shard_entry* entry = shards_.find(session.shard);
  // Only the other replicas have a link to the home.
  if (!entry || entry->home() == view_.self() || !is_member(*entry, view_.self()) ||
      !is_member(*entry, entry->home()) || channel_.peers().unreachable(entry->home())) {
    return false;
  }
  posted.reply_to.emplace(channel_, [this, id](node_id, const wire::reply& reply) {
    conclude(id, reply.sent_on(), reply.stored());
  });
  wire::request request;
  request.set_id(posted.reply_to->id());
  request.set_shard(session.shard);
  *request.mutable_posted() = batch_of(posted.session.match, session,
                                       {.runs = runs, .control = control_ref({.viewer = posted.viewer})});
  request.set_pace(wire::routine);
  posted.sent_to = entry->home();
  channel_.send(entry->home(), request);
  return true;
}

void posted_receipts::take_from_peer(node_id from, const wire::request& request) {
  const auto answer = [this, from, reply = reply_to(request)](bool confirmed) {
    wire::reply sent = reply;
    sent.set_sent_on(true);
    sent.set_stored(confirmed);
    channel_.send(from, std::move(sent));
  };
  record_reader reader(request.posted().records());
  if (!reader.next() || !leases_.post(request.posted().match(), request.shard(), reader.key(),
                                      reader.value().runs, reader.value().control->viewer, answer)) {
    channel_.send(from, reply_to(request));
  }
}

void posted_receipts::on_overdue(std::uint64_t id, millis waited_ms) {
  posting& posted = open_.at(id);
  // This machine is one of the replicas, so a home that had taken them would have sent it their round.
  if (posted.sent_to && !channel_.has_heard(*posted.sent_to, waited_ms)) {
    conclude(id, true, false);
  } else {
    posted.timeout.once(give_up_after_ms - waited_ms,
                        [this, id] { open_.extract(id).mapped().done({outcome::no_quorum}); });
  }
}

void posted_receipts::conclude(std::uint64_t id, bool was_sent, bool confirmed) {
  auto ended = open_.extract(id);
  if (!ended) {
    return;
  }
  posting& posted = ended.mapped();
  if (confirmed) {
    posted.done({outcome::confirmed, std::move(posted.seen)});
    return;
  }
  budget_.when_allowed(
      posted.session.session.shard,
      [this, was_sent, session = posted.session, viewer = posted.viewer, seen = std::move(posted.seen),
       done = std::move(posted.done)] { alone_.record(session, viewer, seen, was_sent, done); });
}

}  // namespace touchline::sessions
