#include "rehearsal/coordinator/totals_poller.h"

#include <fmt/format.h>

namespace touchline::rehearsal {
namespace {

constexpr millis reading_period_ms = 330;
constexpr millis patience_ms = 32'000;
constexpr std::size_t sessions_at_once = 128;
constexpr int attempts_a_session = 4;

}  // namespace

totals_poller::totals_poller(coordinator_context& show, millis clock_slack_ms)
    : show_(show),
      slack_ms_(clock_slack_ms),
      audit_(show.names, show.workers.facts(), show.results, clock_slack_ms),
      dice_(show.play.seed),
      timer_(show.loop) {}

void totals_poller::begin() {
  timer_.every(reading_period_ms, [this] { read_totals(); });
}

void totals_poller::conclude(std::function<void()> done) {
  done_ = std::move(done);
  all_left_ms_ = show_.loop.wall_ms();
}

node_index totals_poller::any_healthy_node() {
  node_index node = 0;
  for (int tries = 0; tries < 100; ++tries) {
    const std::vector<node_index>& nodes = dice_.chance(0.25) ? show_.names.origins() : show_.names.edges();
    node = nodes[dice_.below(nodes.size())];
    if (show_.healthy(node)) {
      break;
    }
  }
  return node;
}

void totals_poller::read_totals() {
  const totals_reading* latest = audit_.latest();
  const bool complete = latest != nullptr && latest->complete_as_of_ms >= all_left_ms_ + slack_ms_;
  if (done_ && (complete || show_.loop.wall_ms() - all_left_ms_ > patience_ms)) {
    timer_.stop();
    concluded_ = true;
    audit_.conclude();
    check_sessions();
    return;
  }
  totals_reading reading{.node = any_healthy_node(), .sent_ms = show_.loop.wall_ms()};
  show_.operate("GET", reading.node, fmt::format("/v1/matches/{}/impressions", show_.match),
                [this, reading](const http::client_response& answer) mutable {
                  reading.received_ms = show_.loop.wall_ms();
                  if (concluded_) {
                    return;
                  }
                  if (answer.status == 200 && rehearsal::read_totals(answer.body, reading)) {
                    audit_.take(std::move(reading));
                  } else {
                    audit_.take_silence(reading.sent_ms);
                  }
                });
}

void totals_poller::check_sessions() {
  const std::size_t sessions = show_.workers.sessions().size();
  while (sessions_asked_ < std::min(sessions, audit_.sessions_checked() + sessions_at_once)) {
    check_session(sessions_asked_++, 1);
  }
  if (audit_.sessions_checked() == sessions) {
    done_();
  }
}

void totals_poller::check_session(std::size_t index, int attempt) {
  const wire::session_record& session = show_.workers.sessions()[index];
  show_.operate("GET", any_healthy_node(),
                fmt::format("/v1/matches/{}/impressions/{}", show_.match, session.session()),
                [this, &session, index, attempt](const http::client_response& answer) {
                  if (answer.status != 200 && attempt < attempts_a_session) {
                    show_.loop.after(200, [this, index, attempt] { check_session(index, attempt + 1); });
                    return;
                  }
                  audit_.check_session(session, answer.body);
                  check_sessions();
                });
}

}  // namespace touchline::rehearsal
