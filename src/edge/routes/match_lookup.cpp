#include "edge/routes/match_lookup.h"

#include "model/replay.h"
#include "sessions/model/receipt_window.h"
#include "util/json.h"

namespace touchline::edge {
namespace {

constexpr millis check_period_ms = 25;
/// An origin reads etcd every 250 ms, and its word takes up to two heartbeats to come.
constexpr millis max_lookup_wait_ms = 1200;

/// `settled` may end the wait early.
void await(util::scheduler& clock, const feed::follower& feed, millis asked_ms, std::function<bool()> settled,
           std::function<void(bool)> then) {
  const bool enough = feed.confirmed_ms() >= asked_ms || settled();
  if (enough || !feed.current() || clock.now_ms() - asked_ms >= max_lookup_wait_ms) {
    then(enough);
    return;
  }
  clock.after(check_period_ms, [&clock, &feed, asked_ms, settled = std::move(settled),
                                then = std::move(then)] { await(clock, feed, asked_ms, settled, then); });
}

/// Nothing if this node cannot tell.
std::optional<bool> has_closed(const edge_context& edge, const feed::match& match) {
  if (match.as_ended().ended_ms() == 0) {
    return false;
  }
  const auto is_closed_at = [&match](std::optional<millis> time_ms) {
    return time_ms && sessions::receipts_closed(match.as_ended(), *time_ms);
  };
  // While the time is held, only its totals can tell a match that had closed before.
  const std::optional<bool> is_final = edge.sessions.is_final(match.info.id());
  if (is_closed_at(edge.time.proven_ms()) || is_final.value_or(false)) {
    return true;
  }
  if (!edge.time.earliest_ms() || (is_closed_at(edge.time.earliest_ms()) && !is_final.has_value())) {
    return std::nullopt;
  }
  return false;
}

}  // namespace

void await_confirmation(util::scheduler& clock, const feed::follower& feed, std::function<void(bool)> then) {
  await(clock, feed, clock.now_ms(), [] { return false; }, std::move(then));
}

void with_match(util::scheduler& clock, const feed::follower& feed, std::string_view name, freshness needed,
                const http::response_handle& reply, std::function<void(const feed::match&)> found) {
  const auto will_do = [&clock, &feed, needed, name = std::string(name)] {
    const feed::match* match = feed.find(name);
    const std::optional<millis> confirmed_ms = feed.confirmed_ms();
    return match != nullptr && (confirmed_ms ? is_fresh_enough(needed, match->as_ended().ended_ms() != 0,
                                                               feed.current(), clock.now_ms() - *confirmed_ms)
                                             : needed == freshness::any);
  };
  await(clock, feed, clock.now_ms(), will_do,
        [&feed, name = std::string(name), reply, found = std::move(found)](bool fresh) {
          if (!fresh) {
            refuse_not_current(reply);
          } else if (const feed::match* match = feed.find(name)) {
            found(*match);
          } else {
            refuse_unknown_match(reply);
          }
        });
}

admin::match_finder match_finder_for(util::scheduler& clock, const feed::follower& feed) {
  return [&clock, &feed](std::string_view name, freshness needed, http::response_handle reply,
                         std::function<void(const model::match_info&)> found) {
    with_match(clock, feed, name, needed, reply,
               [found = std::move(found)](const feed::match& match) { found(match.info); });
  };
}

void refuse_unknown_match(const http::response_handle& reply) {
  reply.problem(404, "There is no such match. Check its name, or have the operator create it.");
}

void refuse_once_confirmed(const edge_context& edge, const http::response_handle& reply, int status,
                           std::string detail, std::function<bool()> still_holds) {
  await_confirmation(
      edge.clock, edge.feed,
      [reply, status, detail = std::move(detail), still_holds = std::move(still_holds)](bool confirmed) {
        confirmed&& still_holds() ? reply.problem(status, detail) : refuse_not_current(reply);
      });
}

bool answered_if_closed(const edge_context& edge, const feed::match& match,
                        const http::response_handle& reply) {
  const feed::match* watched = match.info.replay_of() == 0 ? &match : edge.feed.find(match.info.replay_of());
  if (match.info.deleted() || (watched != nullptr && watched->info.deleted())) {
    reply.problem(404, "The match has been deleted, and its sessions with it.");
    return true;
  }
  const std::optional<bool> closed = has_closed(edge, match);
  if (!closed.has_value()) {
    refuse_not_current(reply);
  } else if (*closed && model::has_archive(match.info)) {
    reply.problem_with(410, "This session's bill has closed. Join again to go on watching.",
                       {{"rejoin", true}});
  } else if (*closed) {
    reply.problem(410, "The match ended over an hour ago, and its sessions have closed.");
  }
  return closed.value_or(true);
}

const feed::match* match_to_join(const edge_context& edge, const feed::match& match,
                                 const http::response_handle& reply) {
  if (match.info.replay_of() != 0) {  // members' tokens and rights go by the name of the match
    refuse_unknown_match(reply);
    return nullptr;
  }
  if (!model::has_archive(match.info) || match.info.segment_count() == 0 || has_closed(edge, match) != true) {
    return answered_if_closed(edge, match, reply) ? nullptr : &match;
  }
  const feed::match* bill = edge.feed.find(model::newest_bill_alias(match.info.id()));
  if (bill == nullptr || bill->seals.empty() || has_closed(edge, *bill) != false) {
    refuse_not_current(reply);
    return nullptr;
  }
  return bill;
}

}  // namespace touchline::edge
