#include "rehearsal/coordinator/totals_poller.h"

#include <fmt/format.h>

namespace touchline::rehearsal {
namespace {

constexpr millis reading_period_ms = 330;
constexpr millis poll_timeout_ms = 32'000;
constexpr std::size_t sessions_at_once = 128;
constexpr millis reading_sessions_ms = 30'000;

}  // namespace

totals_poller::totals_poller(coordinator_context& context, millis clock_slack_ms)
    : context_(context),
      slack_ms_(clock_slack_ms),
      audit_(context.names, context.workers.facts(), context.results, clock_slack_ms),
      rng_(context.settings.seed),
      timer_(context.loop) {}

void totals_poller::begin() {
  timer_.every(reading_period_ms, [this] { read_totals(); });
}

void totals_poller::conclude(bool has_all_records, std::function<void(std::size_t)> done) {
  has_all_records_ = has_all_records;
  done_ = std::move(done);
  all_left_ms_ = context_.loop.wall_ms();
}

node_index totals_poller::any_healthy_node() {
  node_index node = 0;
  for (int tries = 0; tries < 100; ++tries) {
    const std::vector<node_index>& nodes =
        rng_.chance(0.25) ? context_.names.origins() : context_.names.edges();
    node = nodes[rng_.below(nodes.size())];
    if (context_.healthy(node)) {
      break;
    }
  }
  return node;
}

void totals_poller::read_totals() {
  const totals_reading* latest = audit_.latest();
  const bool complete = latest != nullptr && latest->complete_as_of_ms >= all_left_ms_ + slack_ms_;
  if (done_ && (complete || context_.loop.wall_ms() - all_left_ms_ > poll_timeout_ms)) {
    timer_.stop();
    concluded_ = true;
    audit_.conclude(has_all_records_);
    sessions_deadline_ms_ = context_.loop.now_ms() + reading_sessions_ms;
    check_sessions();
    return;
  }
  totals_reading reading{.node = any_healthy_node(), .sent_ms = context_.loop.wall_ms()};
  context_.operate("GET", reading.node, fmt::format("/v1/matches/{}/impressions", context_.match),
                   [this, reading](const http::client_response& response) mutable {
                     reading.received_ms = context_.loop.wall_ms();
                     if (concluded_) {
                       return;
                     }
                     if (response.status == 200 && rehearsal::read_totals(response.body, reading)) {
                       audit_.take(std::move(reading));
                     } else {
                       audit_.take_silence(reading.sent_ms);
                     }
                   });
}

void totals_poller::check_sessions() {
  const std::size_t sessions = context_.workers.sessions().size();
  for (; sessions_requested_ < sessions && sessions_open_ < sessions_at_once &&
         context_.loop.now_ms() < sessions_deadline_ms_;
       ++sessions_open_) {
    check_session(sessions_requested_++);
  }
  if (sessions_open_ == 0) {
    done_(sessions - audit_.sessions_checked());
  }
}

/// A node that is down, or cannot reach the replicas, says nothing about the session. Another is asked.
void totals_poller::check_session(std::size_t index) {
  context_.operate("GET", any_healthy_node(),
                   fmt::format("/v1/matches/{}/impressions/{}", context_.match,
                               context_.workers.sessions()[index].session()),
                   [this, index](const http::client_response& response) {
                     if (response.status != 0 && response.status != 503) {
                       audit_.check_session(context_.workers.sessions()[index], response.body);
                     } else if (context_.loop.now_ms() < sessions_deadline_ms_) {
                       context_.loop.after(200, [this, index] { check_session(index); });
                       return;
                     }
                     --sessions_open_;
                     check_sessions();
                   });
}

}  // namespace touchline::rehearsal
