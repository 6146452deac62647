#include "sessions/replica/repair_fetch.h"

#include "util/metrics.h"

namespace touchline::sessions {
namespace {

constexpr std::uint32_t small_page_bytes = 16 << 10;
constexpr std::uint32_t large_page_bytes = 256 << 10;
constexpr millis poll_ms = 100;
constexpr millis small_page_timeout_ms = 400;
constexpr millis large_page_timeout_ms = 800;

void count_repair(const wire::page& page) {
  static auto& repaired =
      util::counter("touchline_ledger_repair_bytes_total", "Bytes of records fetched from other keepers.");
  for (const wire::difference& each : page.differences()) {
    repaired.Increment(static_cast<double>(each.records().size()));
  }
}

}  // namespace

repair_fetch::repair_fetch(const replica_context& parts, shard_id shard, const cluster::shard_entry& entry,
                           options chosen, page_handler on_page)
    : parts_(parts),
      on_page_(std::move(on_page)),
      reply_to_(parts.box,
                [this](node_id from, const wire::reply& reply) {
                  if (reply.has_compared()) {
                    take(from, reply.compared());
                  }
                }),
      timer_(parts.clock) {
  request_.set_id(reply_to_.id());
  request_.set_shard(shard);
  *request_.mutable_entry() = entry;
  request_.mutable_compare()->set_even_if_recovering(chosen.even_if_recovering);
  request_.mutable_compare()->set_reporting(chosen.reporting);
  for (const node_id member : members_of(entry)) {
    unfinished_[member] = {.ask_at_ms = parts.clock.now_ms()};
  }
  ask_due();
  timer_.every(poll_ms, [this] { ask_due(); });
}

void repair_fetch::ask_due() {
  const millis now_ms = parts_.clock.now_ms();
  if (sending_large_ && now_ms >= unfinished_[*sending_large_].ask_at_ms) {
    unfinished_[*std::exchange(sending_large_, std::nullopt)].has_more = false;  // silent: others go first
  }
  bool described = false;
  for (auto& [member, state] : unfinished_) {
    if (now_ms < state.ask_at_ms || (state.has_more && sending_large_)) {
      continue;
    }
    if (!std::exchange(described, true)) {
      describe_books();
    }
    if (state.has_more) {
      sending_large_ = member;
    }
    state.ask_at_ms = now_ms + (state.has_more ? large_page_timeout_ms : small_page_timeout_ms);
    request_.mutable_compare()->set_position(state.position);
    request_.mutable_compare()->set_budget_bytes(state.has_more ? large_page_bytes : small_page_bytes);
    parts_.box.send(member, request_);
  }
}

void repair_fetch::describe_books() {
  ++descriptions_;
  auto& listed = *request_.mutable_compare()->mutable_books();
  for (auto& [match, summary] : parts_.books.describe(request_.shard())) {
    summary.clear_by_sponsor();
    listed[match] = std::move(summary);
  }
}

void repair_fetch::take(node_id from, const wire::page& page) {
  const auto found = unfinished_.find(from);
  if (found == unfinished_.end() || page.position() != found->second.position) {
    return;
  }
  source& state = found->second;
  if (sending_large_ == from) {
    sending_large_.reset();
  }
  bool merged = true;
  for (const wire::difference& each : page.differences()) {
    merged &= parts_.books.merge({request_.shard(), each.match()}, each.records());
  }
  count_repair(page);
  differed_ |= !page.differences().empty();
  const millis now_ms = parts_.clock.now_ms();
  if (!merged || (page.has_next_position() && page.next_position() == page.position())) {
    state.ask_at_ms = now_ms + poll_ms / 2;  // one of the two is reading a book back
    return;
  }
  state = {page.next_position(), now_ms, true, state.counts && page.counts()};
  if (!page.has_next_position()) {
    include(finished_, from);
    if (state.counts) {
      include(counted_, from);
      unfinished_.erase(found);
    } else {
      state = {.ask_at_ms = now_ms + small_page_timeout_ms};
    }
  }
  on_page_(from, page);
  if (unfinished_.empty()) {
    timer_.stop();
  }
  ask_due();
}

}  // namespace touchline::sessions
