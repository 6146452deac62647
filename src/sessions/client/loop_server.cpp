#include "sessions/client/loop_server.h"

#include <utility>

#include "sessions/client/control_link.h"
#include "sessions/client/lease_table.h"
#include "sessions/replica/replica_server.h"

namespace touchline::sessions {
namespace {

/// A loop reads its mailbox between slices of other work, which are shorter than this.
constexpr millis max_gathering_ms = 10;
/// A call that leaves alone costs 8 messages or more, so there may be one a second, and 20 can be saved up.
constexpr millis haste_cost_ms = 1000;
constexpr millis saved_up_haste_ms = 20'000;

}  // namespace

loop_server::loop_server(const session_context& node, util::mailbox& inbox, rpc_channel& channel,
                         const shard_table& shards, quorum_client& quorum, replica_server& replicas)
    : clock_(node.clock),
      channel_(channel),
      quorum_(quorum),
      replicas_(replicas),
      relay_(node.clock, channel, shards, node.view),
      delegated_(node.clock, channel, shards, node.view),
      receipts_(node.clock, channel, shards, client_),
      beacons_(node.clock, channel, shards, node.view.self()),
      early_rounds_(node.clock, channel, shards),
      self_(node.clock, inbox, *this) {
  channel_.on_request(wire::request::kPosted, std::bind_front(&loop_server::take_posted, this));
  replicas_.send_presence_by(std::bind_front(&loop_server::add_last_fetch, this));
}

void loop_server::add_loop(util::address<control_link> link, util::address<lease_table> leases) {
  loops_.push_back({std::move(link), std::move(leases)});
}

void loop_server::tell_silences() {
  const auto news = std::make_shared<const silences>(clock_.now_ms(), channel_.unanswered_for(upkeep_ms));
  if (std::exchange(told_silences_, !news->unanswered_ms.empty()) || told_silences_) {
    for (const loop& each : loops_) {
      each.link.post([news](control_link& link) { link.take_silences(news); });
    }
  }
}

void loop_server::tell_totals(const monotonic_totals& totals) {
  const auto news = std::make_shared<const monotonic_totals>(totals);
  for (const loop& each : loops_) {
    each.link.post([news](control_link& link) { link.take_totals(news); });
  }
}

void loop_server::call(posted_call posted) {
  if (gathering_.pending() && posted.pace != wire::at_once) {
    gathered_.push_back(std::move(posted));
  } else {
    send(std::move(posted));
  }
}

bool loop_server::spend_on_haste() {
  const millis now_ms = clock_.now_ms();
  const millis until_ms = std::max(haste_spent_until_ms_, now_ms - saved_up_haste_ms) + haste_cost_ms;
  haste_spent_until_ms_ = until_ms <= now_ms ? until_ms : haste_spent_until_ms_;
  return until_ms <= now_ms;
}

void loop_server::send(posted_call posted) {
  call_handlers handlers{.timeout_ms = posted.ends_ms - clock_.now_ms(),
                         .all_answer_ms = posted.all_answer_ms,
                         .pace = posted.can_wait && !spend_on_haste() ? wire::routine : posted.pace};
  const auto& back = posted.from;
  const std::uint64_t id = posted.id;
  if (posted.wants_answers) {
    handlers.on_answer = [back, id](const wire::answer& answer) {
      back.post([id, answer](control_link& link) { link.take_answer(id, answer); });
    };
  }
  for (const call_step step : posted.steps) {
    handlers.*step = [back, id, step](bool success) {
      back.post([id, step, success](control_link& link) { link.take_step(id, step, success); });
    };
  }
  handlers.on_conflict = [back, id](const wire::conflict& conflict) {
    back.post([id, conflict](control_link& link) { link.take_conflict(id, conflict); });
  };
  if (posted.batch.has_drawn()) {
    posted.batch.mutable_drawn()->set_edge(channel_.self());
    posted.batch.mutable_drawn()->set_serial(++draw_reports_);
  }
  quorum_.call(posted.shard, std::move(posted.batch), std::move(handlers));
}

void loop_server::start_rounds(const due_rounds& due) {
  gather_rounds([due](lease_table& leases) { leases.send_rounds(due); });
}

void loop_server::start_early_round(shard_id shard) {
  early_round_due_ = true;
  early_rounds_.when_allowed(shard, [this] {
    if (std::exchange(early_round_due_, false)) {
      gather_rounds(&lease_table::send_early_rounds);
    }
  });
}

void loop_server::gather_rounds(const std::function<void(lease_table&)>& make) {
  if (!gathering_.pending()) {
    gathering_.once(max_gathering_ms, [this] { send_gathered(); });
  }
  loops_awaited_ += loops_.size();
  for (const loop& each : loops_) {
    each.leases.post([make, back = address()](lease_table& leases) {
      make(leases);
      back.post([](loop_server& self) {
        if (--self.loops_awaited_ == 0) {
          self.send_gathered();
        }
      });
    });
  }
}

void loop_server::send_gathered() {
  gathering_.stop();
  for (posted_call& each : std::exchange(gathered_, {})) {
    send(std::move(each));
  }
}

void loop_server::answer_on_loop(
    node_id from, const wire::batch& about, wire::reply reply,
    std::function<void(lease_table&, const record_reader&, wire::reply, std::function<void(wire::reply)>)>
        answer) {
  record_reader named(about.records());
  if (loops_.empty() || !named.next()) {
    channel_.send(from, std::move(reply));
    return;
  }
  const auto send_back = [back = address(), from](wire::reply whole) {
    back.post([from, whole = std::move(whole)](loop_server& self) { self.channel_.send(from, whole); });
  };
  loops_[loop_of({.random = named.key().low}, static_cast<std::uint32_t>(loops_.size()))].leases.post(
      [records = about.records(), reply = std::move(reply), answer = std::move(answer),
       send_back](lease_table& leases) {
        record_reader session(records);
        if (session.next()) {
          answer(leases, session, reply, send_back);
        }
      });
}

void loop_server::take_posted(node_id from, const wire::request& request) {
  answer_on_loop(from, request.posted(), reply_to(request),
                 [match = request.posted().match()](lease_table& leases, const record_reader& session,
                                                    const wire::reply& reply, const auto& send_back) {
                   const auto on_round = [reply, send_back](bool confirmed) {
                     wire::reply sent = reply;
                     sent.set_sent_on(true);
                     sent.set_stored(confirmed);
                     send_back(std::move(sent));
                   };
                   if (!leases.post(match, reply.shard(), session.key(), session.value().runs,
                                    session.value().control->viewer, on_round)) {
                     send_back(reply);
                   }
                 });
}

/// Most viewers are served by one of their replicas, which knows better than the rounds tell.
void loop_server::add_last_fetch(node_id from, const wire::batch& query, wire::reply reply) {
  answer_on_loop(from, query, std::move(reply),
                 [match = query.match()](lease_table& leases, const record_reader& session, wire::reply whole,
                                         const auto& send_back) {
                   if (const auto here = leases.last_fetch_of(match, whole.shard(), session.key())) {
                     add_presence(*here, *whole.mutable_answered());
                   }
                   send_back(std::move(whole));
                 });
}

}  // namespace touchline::sessions
