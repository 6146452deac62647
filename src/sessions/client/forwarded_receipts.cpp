#include "sessions/client/forwarded_receipts.h"

#include "sessions/client/batches.h"

namespace touchline::sessions {
namespace {

/// Beyond the wait for a round: the way to the home and back, its next keepalive, and the round's own trip
/// and flush.
constexpr millis confirm_within_ms = 550;

}  // namespace

run_list receipts_post::runs() const {
  run_list all;
  for (const impression& each : seen) {
    insert(all, each);
  }
  return all;
}

void forwarded_receipts::forward(const receipts_post& post, millis round_wait_ms, receipts_callback done) {
  const session_id& session = post.session.session;
  const cluster::shard_entry* entry = shards_.find(session.shard);
  // Only the other replicas have a link to the home.
  if (!entry || entry->home() == channel_.self() || !is_member(*entry, channel_.self()) ||
      !is_member(*entry, entry->home()) || channel_.peers().unreachable(entry->home())) {
    write_alone(post, false, std::move(done));
    return;
  }
  const std::uint64_t id = ++last_id_;
  posting& posted = open_.try_emplace(id, clock_).first->second;
  posted.post = post;
  posted.done = std::move(done);
  posted.home = entry->home();
  posted.reply_to.emplace(channel_, [this, id](node_id, const wire::reply& reply) {
    conclude(id, reply.sent_on(), reply.stored());
  });
  wire::request request;
  request.set_id(posted.reply_to->id());
  request.set_shard(session.shard);
  *request.mutable_posted() = batch_of(
      post.session.match, session, {.runs = post.runs(), .control = control_ref({.viewer = post.viewer})});
  request.set_pace(wire::routine);
  channel_.send(posted.home, request);
  const millis wait_ms = round_wait_ms + confirm_within_ms;
  posted.timeout.once(wait_ms, [this, id, wait_ms] { on_overdue(id, wait_ms); });
}

void forwarded_receipts::on_overdue(std::uint64_t id, millis waited_ms) {
  posting& posted = open_.at(id);
  // This machine is one of the replicas, so a home that had taken them would have sent it their round.
  if (!channel_.has_heard(posted.home, waited_ms)) {
    conclude(id, true, false);
  } else {
    posted.timeout.once(give_up_on_post_ms - waited_ms,
                        [this, id] { open_.extract(id).mapped().done({outcome::no_quorum}); });
  }
}

void forwarded_receipts::conclude(std::uint64_t id, bool was_sent, bool confirmed) {
  auto ended = open_.extract(id);
  posting& posted = ended.mapped();
  if (confirmed) {
    posted.done({outcome::confirmed, std::move(posted.post.seen)});
  } else {
    write_alone(std::move(posted.post), was_sent, std::move(posted.done));
  }
}

void forwarded_receipts::write_alone(receipts_post post, bool was_sent, receipts_callback done) {
  const shard_id shard = post.session.session.shard;
  budget_.when_allowed(shard, [this, was_sent, post = std::move(post), done = std::move(done)] {
    alone_.record(post.session, post.viewer, post.seen, was_sent, done);
  });
}

}  // namespace touchline::sessions
