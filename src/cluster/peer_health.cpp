#include "cluster/peer_health.h"

#include <algorithm>
#include <ranges>

#include "model/tunables.h"

namespace touchline::cluster {
namespace {

/// A peer's timeout is at least this many times the lateness of this machine's own timers.
constexpr double timeout_per_lag = 8;

constexpr int probes_per_tick = 2;
constexpr millis period_unit_ms = 10;

// The first byte of each message on the health channel. In a keepalive, a byte for its period follows, and
// then its cargo.
constexpr std::string_view keepalive = "k";
constexpr std::string_view keepalive_overloaded = "o";
constexpr std::string_view keepalives_end = "e";
constexpr std::string_view ping = "?";
constexpr std::string_view pong = "!";

millis alarm_for(millis usual_gap_ms) {
  return static_cast<millis>(static_cast<double>(std::max(tune::keepalive_every_ms(), usual_gap_ms)) *
                             tune::alarm_after_gaps());
}

}  // namespace

peer_health::peer_health(util::scheduler& clock, rpc::transport& peers, const map_view& view,
                         const gossip& site)
    : clock_(clock),
      peers_(peers),
      view_(view),
      site_(site),
      ticker_(clock),
      due_ms_(clock.now_ms() + tune::keepalive_every_ms()) {
  peers_.listen(rpc::channel::health, [this](node_id from, std::string_view bytes) { receive(from, bytes); });
  ticker_.once(tune::keepalive_every_ms(), [this] { tick(); });
}

void peer_health::heard(node_id peer) {
  suspects_.erase(peer);
  unanswered_.erase(peer);
}

void peer_health::missed(node_id peer) {
  suspects_.try_emplace(peer, suspect{.since_ms = clock_.running_ms()});
}

bool peer_health::probe(node_id peer) {
  const auto [place, added] = unanswered_.try_emplace(peer, suspect{.since_ms = clock_.running_ms()});
  if (added || clock_.now_ms() - place->second.probed_ms >= tune::probe_every_ms()) {
    place->second.probed_ms = clock_.now_ms();
    peers_.send(peer, rpc::channel::health, ping);
  }
  return !is_overdue(peer);
}

/// Keepalives that stop unannounced show silence sooner, until an answer shows that they have only ended.
bool peer_health::is_overdue(node_id peer) const {
  const millis running_ms = clock_.running_ms();
  const auto asked = unanswered_.find(peer);
  const auto run = keepalives_.find(peer);
  return (asked != unanswered_.end() && running_ms - asked->second.since_ms >= tune::max_peer_timeout_ms()) ||
         (run != keepalives_.end() && !run->second.ended &&
          running_ms - run->second.last_ms >= overdue_after_ms(peer));
}

std::set<node_id> peer_health::overdue_peers() const {
  std::set<node_id> found;
  const auto add_if_overdue = [&](node_id peer) {
    if (is_overdue(peer)) {
      found.insert(peer);
    }
  };
  std::ranges::for_each(unanswered_ | std::views::keys, add_if_overdue);
  std::ranges::for_each(keepalives_ | std::views::keys, add_if_overdue);
  return found;
}

bool peer_health::in_service(node_id peer) const {
  return view_.node(peer).state() == active && !peers_.unreachable(peer);
}

bool peer_health::responsive(node_id peer) const {
  return in_service(peer) && !suspects_.contains(peer) &&
         (view_.node(peer).site() != view_.own_site() || site_.alive(peer));
}

std::optional<millis> peer_health::suspected_ms(node_id peer) const {
  const auto found = suspects_.find(peer);
  return found == suspects_.end() ? std::nullopt
                                  : std::optional(clock_.running_ms() - found->second.since_ms);
}

std::optional<millis> peer_health::last_keepalive_ms(node_id peer) const {
  const auto found = keepalives_.find(peer);
  return found == keepalives_.end() ? std::nullopt : std::optional(found->second.last_ms);
}

void peer_health::for_each_last_keepalive(absl::FunctionRef<void(node_id, millis)> visit) const {
  for (const auto& [peer, run] : keepalives_) {
    visit(peer, run.last_ms);
  }
}

millis peer_health::stretch_ms(node_id peer) const {
  const auto found = keepalives_.find(peer);
  return found == keepalives_.end() ? 0 : found->second.stretch_ms;
}

millis peer_health::overdue_after_ms(node_id peer) const {
  const auto found = keepalives_.find(peer);
  return stretch_ms(peer) + alarm_for(found == keepalives_.end() ? 0 : found->second.gaps.usual_ms());
}

millis peer_health::alarm_after_ms(node_id peer) const {
  return std::max(overdue_after_ms(peer), stretch_ms(peer) + alarm_for(common_gap_now_ms()));
}

millis peer_health::takeover_after_ms(node_id peer) const {
  return stretch_ms(peer) + std::max(tune::takeover_after_ms(), alarm_for(common_gap_now_ms()));
}

bool peer_health::just_cut_off() const {
  std::set<site_id> stopped;
  for (const auto& [peer, run] : keepalives_) {
    const site_id site = view_.node(peer).site();
    const millis silent_ms = clock_.running_ms() - run.last_ms;
    if (site == view_.own_site() || run.ended || silent_ms > segment_period_ms / 2) {
      continue;
    }
    if (silent_ms < overdue_after_ms(peer)) {
      return false;
    }
    stopped.insert(site);
  }
  return stopped.size() >= 2;
}

millis peer_health::keepalives_unbroken_ms(node_id peer) const {
  const auto found = keepalives_.find(peer);
  const millis running_ms = clock_.running_ms();
  const bool unbroken = found != keepalives_.end() && in_service(peer) &&
                        !found->second.overloaded_since_ms &&
                        running_ms - found->second.last_ms <= tune::max_peer_timeout_ms() + stretch_ms(peer);
  return unbroken ? running_ms - found->second.first_ms : 0;
}

bool peer_health::overloaded(node_id peer) const {
  const auto found = keepalives_.find(peer);
  return found != keepalives_.end() && found->second.overloaded_since_ms &&
         clock_.running_ms() - *found->second.overloaded_since_ms >= segment_period_ms;
}

millis peer_health::timeout_ms() const {
  return std::max(tune::peer_timeout_ms(),
                  std::min(static_cast<millis>(own_lag_ms_ * timeout_per_lag), tune::max_peer_timeout_ms()));
}

/// A peer that has been silent for over a period is gone, and says nothing of the network's speed.
millis peer_health::common_gap_now_ms() const {
  const millis running_ms = clock_.running_ms();
  if (common_gap_.first != running_ms) {
    std::vector<peer_gap> heard;
    for (const auto& [peer, run] : keepalives_) {
      if (const millis silent_ms = running_ms - run.last_ms; !run.ended && silent_ms <= segment_period_ms) {
        heard.push_back(
            {std::max(silent_ms - run.stretch_ms, run.gaps.recent_ms()), view_.node(peer).site()});
      }
    }
    common_gap_ = {running_ms, common_gap_ms(std::move(heard), view_.map().sites_size())};
  }
  return common_gap_.second;
}

void peer_health::tick() {
  const millis now_ms = clock_.now_ms();
  const millis period_ms = std::max(tune::keepalive_every_ms(), std::ssize(fallbacks_) * message_spacing_ms);
  const millis lag_ms = std::min(now_ms - due_ms_, tune::peer_timeout_ms());
  const double fading = 1 - (static_cast<double>(period_ms) / static_cast<double>(tune::estimate_life_ms()));
  own_lag_ms_ = std::max(own_lag_ms_ * fading, static_cast<double>(lag_ms));
  due_ms_ = now_ms + clock_.next_tick_in_ms(period_ms);
  ticker_.once(due_ms_ - now_ms, [this] { tick(); });
  panic_.observe(common_gap_now_ms(), now_ms);
  if (cargo_ != nullptr) {
    cargo_->note_panic(panicking());
  }
  if (!stalled_()) {
    send_keepalives(period_ms);
  }
  probe_suspects();
  // A peer that comes back with no viewers sends no keepalives, and only an answer shows that it is there.
  for (const auto& [peer, run] : keepalives_) {
    if (!run.ended && clock_.running_ms() - run.last_ms > segment_period_ms && in_service(peer)) {
      probe(peer);
    }
  }
}

void peer_health::send_keepalives(millis period_ms) {
  std::vector<node_id> to_tell;
  std::ranges::copy_if(fallbacks_, std::back_inserter(to_tell),
                       [this](node_id each) { return in_service(each); });
  for (const node_id before : std::exchange(told_, std::move(to_tell))) {
    if (std::ranges::find(told_, before) == told_.end() && !peers_.unreachable(before)) {
      peers_.send(before, rpc::channel::health, keepalives_end);
    }
  }
  std::string head(overloaded_() ? keepalive_overloaded : keepalive);
  head += static_cast<char>(std::min<millis>(period_ms / period_unit_ms, UINT8_MAX));
  for (const node_id fallback : told_) {
    if (!peers_.congested(fallback, rpc::channel::health)) {
      peers_.send_parts(fallback, rpc::channel::health,
                        {head, cargo_ != nullptr ? cargo_->load(fallback, period_ms) : ""});
    }
  }
}

/// Those that have waited longest go first. One that the map calls dead is probed again once it is back.
void peer_health::probe_suspects() {
  std::erase_if(suspects_, [this](const auto& each) { return view_.node(each.first).state() == removed; });
  const millis now_ms = clock_.now_ms();
  const auto last_probed_ms = [&](const auto& each) {
    return view_.node(each.first).state() == dead ? now_ms : each.second.probed_ms;
  };
  for (int left = probes_per_tick; left > 0 && !suspects_.empty(); --left) {
    const auto next = std::ranges::min_element(suspects_, {}, last_probed_ms);
    if (now_ms - last_probed_ms(*next) >= tune::probe_every_ms()) {
      next->second.probed_ms = now_ms;
      peers_.send(next->first, rpc::channel::health, ping);
    }
  }
}

void peer_health::receive(node_id from, std::string_view message) {
  const std::string_view kind = message.substr(0, 1);
  const bool is_known = view_.knows(from);
  if (is_known) {
    heard(from);
  }
  if ((kind == keepalive || kind == keepalive_overloaded) && message.size() >= 2) {
    if (is_known) {
      take_keepalive(from, kind == keepalive_overloaded,
                     static_cast<std::uint8_t>(message[1]) * period_unit_ms);
    }
    if (const std::string_view cargo = message.substr(2); cargo_ != nullptr && !cargo.empty()) {
      cargo_->unload(from, cargo);
    }
  } else if (kind == ping && is_known) {
    peers_.send(from, rpc::channel::health, pong);
  } else if (const auto known = keepalives_.find(from); known != keepalives_.end()) {
    known->second.ended |=
        kind == keepalives_end ||
        (kind == pong && clock_.running_ms() - known->second.last_ms >= overdue_after_ms(from));
  }
}

void peer_health::take_keepalive(node_id from, bool overloaded, millis period_ms) {
  const millis running_ms = clock_.running_ms();
  const millis first_ms = running_ms - keepalives_unbroken_ms(from);
  keepalive_run& run = keepalives_[from];
  run.gaps.add(running_ms - std::exchange(run.last_ms, running_ms) - run.stretch_ms, running_ms);
  run.stretch_ms = std::max<millis>(period_ms - tune::keepalive_every_ms(), 0);
  run.first_ms = first_ms;
  run.ended = false;
  run.overloaded_since_ms =
      overloaded ? std::optional(run.overloaded_since_ms.value_or(running_ms)) : std::nullopt;
  if (on_keepalive_) {
    on_keepalive_();
  }
}

}  // namespace touchline::cluster
