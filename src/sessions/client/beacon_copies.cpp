#include "sessions/client/beacon_copies.h"

#include <algorithm>

namespace touchline::sessions {
namespace {

/// 32 Mbit/s.
constexpr double bytes_per_ms = 4000;
constexpr millis step_ms = 10;
constexpr std::size_t max_in_flight = 16;
constexpr millis answer_within_ms = 2000;

wire::request request_for(const session_claims& session, beacons_id id) {
  wire::request request;
  request.set_shard(session.session.shard);
  wire::ad_beacons& named = *request.mutable_beacons();
  named.set_match(session.match);
  named.set_break_number(id.break_number);
  named.set_session(session.session.random);
  named.set_hash(id.hash);
  return request;
}

}  // namespace

void beacon_copies::store(const session_claims& session, beacons_id id, std::string beacons,
                          std::function<void()> sent) {
  to_store_.push_back({request_for(session, id), std::move(sent)});
  to_store_.back().request.mutable_beacons()->set_contents(std::move(beacons));
  send_soon();
}

void beacon_copies::fetch(const session_claims& session, beacons_id id, beacons_callback done) {
  fetching& added = to_fetch_.emplace_back(clock_);
  added.request = request_for(session, id);
  added.done = std::move(done);
  send_soon();
}

node_set beacon_copies::replicas_of(const wire::request& request) const {
  const cluster::shard_entry* entry = shards_.find(request.shard());
  return entry != nullptr ? members_of(*entry) : node_set();
}

void beacon_copies::spend(std::size_t bytes) {
  spent_until_ms_ = std::max(spent_until_ms_, static_cast<double>(clock_.now_ms() - step_ms)) +
                    (static_cast<double>(bytes) / bytes_per_ms);
}

void beacon_copies::send_soon() {
  if (!timer_.pending()) {
    timer_.every(step_ms, [this] { send_within_budget(); });
  }
}

void beacon_copies::send_within_budget() {
  const auto has_room = [this] { return spent_until_ms_ <= static_cast<double>(clock_.now_ms()); };
  while (!to_fetch_.empty() && in_flight_.size() < max_in_flight && has_room()) {
    const auto open = to_fetch_.begin();
    in_flight_.splice(in_flight_.end(), to_fetch_, open);
    open->reply_to.emplace(channel_, [this, open](node_id from, const wire::reply& reply) {
      if (!reply.beacons().empty()) {
        spend(from == self_ ? 0 : reply.beacons().size());
        finish(open, reply.beacons());
      } else if (from == open->asked.back()) {
        ask_next(open);
      }
    });
    open->request.set_id(open->reply_to->id());
    ask_next(open);
  }
  for (; !to_store_.empty() && has_room(); to_store_.pop_front()) {
    const storing& next = to_store_.front();
    for (const node_id replica : replicas_of(next.request)) {
      if (!channel_.peers().congested(channel_.first_hop(replica), rpc::channel::sessions_bulk)) {
        spend(replica == self_ ? 0 : next.request.beacons().contents().size());
        channel_.send_bulk(replica, next.request);
      }
    }
    next.sent();
  }
  if (to_fetch_.empty() && to_store_.empty()) {
    timer_.stop();
  }
}

/// Its own disk comes first, and a replica that has gone silent comes last.
void beacon_copies::ask_next(fetch_ref open) {
  const node_set replicas = replicas_of(open->request);
  const auto* next = std::ranges::min_element(replicas, {}, [&](node_id each) {
    return std::tuple(holds(open->asked, each), each != self_, channel_.unanswered_ms(each));
  });
  if (next == replicas.end() || holds(open->asked, *next)) {
    finish(open, {});
    return;
  }
  open->asked.push_back(*next);
  channel_.send(*next, open->request);
  open->timeout.once(answer_within_ms, [this, open] { ask_next(open); });
}

void beacon_copies::finish(fetch_ref open, const std::string& beacons) {
  const beacons_callback done = std::move(open->done);
  in_flight_.erase(open);
  done(beacons);
}

}  // namespace touchline::sessions
