#include "edge/health/common_outage.h"

#include <algorithm>

#include "placement/failover_policy.h"
#include "util/log.h"

namespace touchline::edge {
namespace {

/// The others may recover first, and only turning viewers away again can show that.
constexpr millis verdict_life_ms = 3 * segment_period_ms;
/// From one site in a period. Viewers whose own lines break bring far fewer.
constexpr std::uint32_t viewers_per_stranger = 100;

}  // namespace

common_outage::common_outage(util::scheduler& clock, const cluster::map_view& view, feed::outage_monitor& own)
    : clock_(clock), view_(view), own_(own), verdict_(clock) {
  own.watch_feed([this] {
    if (!own_.cut_off()) {
      verdict_.stop();
      strangers_.clear();
    }
    notify();
  });
}

void common_outage::note_stranger(const session_id& session, std::uint32_t viewers) {
  const cluster::shard_entry* shard = cut_off() ? placement::shard_of(view_, session) : nullptr;
  if (shard == nullptr || view_.node(shard->home()).site() == view_.own_site()) {
    return;
  }
  if (clock_.now_ms() - counted_from_ms_ >= segment_period_ms) {
    counted_from_ms_ = clock_.now_ms();
    strangers_.clear();
  }
  ++strangers_[view_.node(shard->home()).site()];
  const auto is_turning_away = [viewers](const auto& site) {
    return site.second > viewers / viewers_per_stranger;
  };
  // With this one, that is two more than may be lost, or all of three.
  const std::ptrdiff_t sites_needed = view_.map().sites_size() >= 5 ? 3 : 2;
  if (std::ranges::count_if(strangers_, is_turning_away) >= sites_needed) {
    log::warn("other sites are turning their viewers away too, so this edge keeps its own");
    verdict_.once(verdict_life_ms, [this] { notify(); });
    notify();
  }
}

void common_outage::notify() const {
  for (const auto& watcher : watchers_) {
    watcher();
  }
}

}  // namespace touchline::edge
