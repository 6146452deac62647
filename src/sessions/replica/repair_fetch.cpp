#include "sessions/replica/repair_fetch.h"

#include "sessions/edge_metrics.h"
#include "sessions/replica/diff_page.h"

namespace touchline::sessions {
namespace {

constexpr std::uint32_t small_page_bytes = 16 << 10;
constexpr std::uint32_t large_page_bytes = 256 << 10;
constexpr millis poll_ms = 100;
constexpr millis small_page_timeout_ms = 400;
constexpr millis large_page_timeout_ms = 800;
/// A member says nothing while it reads its disk or recovers, so in the end silence is taken for a loss.
constexpr millis max_silence_ms = 3000;

void count_repair(const wire::page& page) {
  for (const wire::difference& each : page.differences()) {
    metrics().repair_bytes.Increment(static_cast<double>(each.records().size()));
  }
}

}  // namespace

repair_fetch::repair_fetch(const replica_context& context, shard_id shard, const cluster::shard_entry& entry,
                           options chosen, page_handler on_page)
    : context_(context),
      on_page_(std::move(on_page)),
      reply_to_(context.channel,
                [this](node_id from, const wire::reply& reply) {
                  if (reply.has_compared()) {
                    take(from, reply);
                  }
                }),
      timer_(context.clock) {
  request_.set_id(reply_to_.id());
  request_.set_shard(shard);
  request_.set_pace(chosen.pace);
  *request_.mutable_entry() = entry;
  request_.mutable_compare()->set_even_if_recovering(chosen.even_if_recovering);
  request_.mutable_compare()->set_reporting(chosen.reporting);
  for (const node_id member : members_of(entry)) {
    unfinished_[member] = {.request_at_ms = context.clock.now_ms()};
  }
  send_due_requests();
  timer_.every(poll_ms, [this] { send_due_requests(); });
}

void repair_fetch::send_due_requests() {
  const millis now_ms = context_.clock.now_ms();
  if (sending_large_ && now_ms >= unfinished_[*sending_large_].request_at_ms) {
    unfinished_[*std::exchange(sending_large_, std::nullopt)].has_more = false;  // silent: others go first
  }
  bool described = false;
  for (auto& [member, state] : unfinished_) {
    if (now_ms < state.request_at_ms || (state.has_more && sending_large_) || !may_send(member, state)) {
      continue;
    }
    if (!std::exchange(described, true)) {
      describe_partitions();
    }
    if (state.has_more) {
      sending_large_ = member;
    }
    state.sent_ms = now_ms;
    state.request_at_ms = now_ms + (state.has_more ? large_page_timeout_ms : small_page_timeout_ms);
    request_.mutable_compare()->set_position(state.position);
    request_.mutable_compare()->set_budget_bytes(state.has_more ? large_page_bytes : small_page_bytes);
    wire::request sent = request_;
    if (state.position == 0 && !state.wants_list) {
      make_brief(*sent.mutable_compare());
    } else {
      sent.clear_pace();
    }
    context_.channel.send(member, sent);
  }
}

bool repair_fetch::may_send(node_id member, const source& state) {
  const auto [open, is_first] =
      unanswered_.try_emplace(member, context_.channel.peers(), member, rpc::channel::sessions);
  return is_first ||
         (context_.clock.now_ms() - state.sent_ms < max_silence_ms ? open->second.retry_if_lost()
                                                                   : open->second.retry_unanswered());
}

void repair_fetch::describe_partitions() {
  ++descriptions_;
  auto& listed = *request_.mutable_compare()->mutable_partitions();
  for (auto& [match, summary] : context_.partitions.describe(request_.shard())) {
    summary.clear_by_sponsor();
    listed[match] = std::move(summary);
  }
}

void repair_fetch::take(node_id from, const wire::reply& reply) {
  const wire::page& page = reply.compared();
  const auto found = unfinished_.find(from);
  if (found != unfinished_.end() && page.position() == brief_position && found->second.position == 0 &&
      !std::exchange(found->second.wants_list, true)) {
    unanswered_.erase(from);
    found->second.request_at_ms = context_.clock.now_ms();
    send_due_requests();
    return;
  }
  if (found == unfinished_.end() || page.position() != found->second.position) {
    return;
  }
  source& state = found->second;
  unanswered_.erase(from);
  if (sending_large_ == from) {
    sending_large_.reset();
  }
  bool merged = true;
  for (const wire::difference& each : page.differences()) {
    merged &= context_.partitions.merge({request_.shard(), each.match()}, each.records());
  }
  count_repair(page);
  differed_ |= !page.differences().empty();
  const millis now_ms = context_.clock.now_ms();
  if (!merged || (page.has_next_position() && page.next_position() == page.position())) {
    state.request_at_ms = now_ms + poll_ms / 2;  // one of the two is reading a partition back
    return;
  }
  state = {page.next_position(), now_ms, true, state.counts && page.counts(),
           state.intact && !page.emptied()};
  if (!page.has_next_position()) {
    include(finished_, from);
    if (state.intact) {
      include(intact_, from);
    }
    if (state.counts) {
      include(counted_, from);
      unfinished_.erase(found);
    } else {
      state = {.request_at_ms = now_ms + small_page_timeout_ms};
    }
  }
  on_page_(from, reply);
  if (unfinished_.empty()) {
    timer_.stop();
  }
  send_due_requests();
}

}  // namespace touchline::sessions
