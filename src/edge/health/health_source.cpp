#include "edge/health/health_source.h"

#include <algorithm>

#include "cluster/peer_set.h"
#include "edge/health/health_mirror.h"
#include "model/tunables.h"

namespace touchline::edge {
namespace {

constexpr millis overdue_report_every_ms = 10;

/// A busy viewer loop allows a peer up to `max_peer_timeout_ms` more than the report does.
millis next_report_in_ms(const health_report& last) {
  millis next_ms = tune::keepalive_every_ms();
  for (const auto& [id, peer] : last.peers) {
    const auto [first_ms, last_ms] = std::minmax(peer.alarm_after_ms, peer.takeover_after_ms);
    if (!last.panicking && peer.silent_ms <= last_ms + tune::max_peer_timeout_ms()) {
      next_ms =
          std::min(next_ms, peer.silent_ms < first_ms ? first_ms - peer.silent_ms : overdue_report_every_ms);
    }
  }
  return next_ms;
}

}  // namespace

health_source::health_source(util::scheduler& clock, util::mailbox& inbox, rpc::transport& peers,
                             const cluster::map_view& view, const cluster::gossip& site,
                             feed::outage_monitor& outage, cluster::keepalive_cargo* cargo)
    : clock_(clock),
      transport_(peers),
      view_(view),
      outage_(outage),
      health_(clock, peers, view, site),
      publisher_(clock),
      targets_timer_(clock),
      self_(clock, inbox, *this) {
  health_.carry(cargo);
  health_.report_overload([this] {
    return std::ranges::any_of(loops_, [](const viewer_loop& each) { return each.said.overloaded; });
  });
  health_.withhold_keepalives_while([this] {
    return std::ranges::any_of(loops_, [this](const viewer_loop& each) { return is_stalled(each); });
  });
  // After the keepalives that are still waiting to be read, which would otherwise look overdue.
  health_.on_keepalive([this] { publisher_.once(0, [this] { publish(); }); });
  outage.watch_feed([this] { choose_keepalive_targets(); });
  targets_timer_.every(segment_period_ms / 4, [this] { choose_keepalive_targets(); });
  publisher_.once(0, [this] { publish(); });
}

std::size_t health_source::subscribe(util::address<health_mirror> to) {
  loops_.push_back({.mirror = std::move(to)});
  return loops_.size() - 1;
}

void health_source::take_answer(std::size_t loop, loop_health said) {
  loops_[loop].said = said;
  loops_[loop].has_answered = true;
}

/// A loop that has stalled is sent nothing more, which bounds its mailbox.
void health_source::publish() {
  const auto news = std::make_shared<const health_report>(report());
  const millis running_ms = clock_.running_ms();
  for (viewer_loop& loop : loops_) {
    if (is_stalled(loop)) {
      continue;
    }
    const bool asks = loop.has_answered && running_ms - loop.asked_ms >= tune::keepalive_every_ms();
    if (asks) {
      loop.asked_ms = running_ms;
      loop.has_answered = false;
    }
    loop.mirror.post([news, asks](health_mirror& mirror) { mirror.apply(news, asks); });
  }
  publisher_.once(next_report_in_ms(*news), [this] { publish(); });
}

health_report health_source::report() const {
  health_report news{.overdue = health_.overdue_peers(),
                     .panicking = health_.panicking(),
                     .just_cut_off = health_.just_cut_off(),
                     .loops = loops_.size()};
  const millis running_ms = clock_.running_ms();
  health_.for_each_last_keepalive([&](node_id peer, millis last_ms) {
    news.peers[peer] = {.last_keepalive_ms = last_ms,
                        .silent_ms = running_ms - last_ms,
                        .alarm_after_ms = health_.alarm_after_ms(peer),
                        .takeover_after_ms = health_.takeover_after_ms(peer),
                        .unbroken_ms = health_.keepalives_unbroken_ms(peer),
                        .overloaded = health_.overloaded(peer)};
  });
  for (node_id peer = 0; view_.knows(peer); ++peer) {
    if (transport_.unreachable(peer)) {
      news.unreachable.insert(peer);
    }
  }
  return news;
}

/// Without keepalives every loop's viewers leave, so a loop that is only waiting for a core is given time.
bool health_source::is_stalled(const viewer_loop& loop) const {
  return !loop.has_answered && clock_.running_ms() - loop.asked_ms >= tune::max_peer_timeout_ms();
}

/// A machine that has lost the feed sends none, so that its viewers' hedges are served. In a panic the others
/// are likely to have lost it too.
void health_source::choose_keepalive_targets() {
  const bool vouches =
      std::ranges::any_of(loops_, [](const viewer_loop& each) { return each.said.has_viewers; }) &&
      (!outage_.cut_off() || health_.panicking());
  health_.send_keepalives_to(vouches ? cluster::fallbacks_of(view_) : std::vector<node_id>());
}

}  // namespace touchline::edge
