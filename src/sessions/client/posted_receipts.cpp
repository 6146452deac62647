#include "sessions/client/posted_receipts.h"

#include "sessions/client/batches.h"

namespace touchline::sessions {
namespace {

/// Beyond the wait for a round: the way to the home and back, and the round's own trip and flush.
constexpr millis confirm_within_ms = 350;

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
    posted.timeout.once(leases_.posted_wait_ms() + confirm_within_ms,
                        [this, id] { conclude(id, true, false); });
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

void posted_receipts::conclude(std::uint64_t id, bool was_sent, bool confirmed) {
  if (auto ended = open_.extract(id); ended && confirmed) {
    ended.mapped().done({outcome::confirmed, std::move(ended.mapped().seen)});
  } else if (ended) {
    alone_.record(ended.mapped().session, ended.mapped().viewer, ended.mapped().seen, was_sent,
                  std::move(ended.mapped().done));
  }
}

}  // namespace touchline::sessions
