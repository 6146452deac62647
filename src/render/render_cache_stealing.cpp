// Work stealing. A machine that has finished its share of a burst tells a few site peers, and each that is
// still busy requests the last of its own queue from it. Those jobs stay queued where they were, and are
// cancelled when their result comes, so a thief that fails costs nothing.
#include <ranges>

#include "render/render_cache.h"

namespace touchline::render {
namespace {

/// The most work that a peer hands over at once. A shorter burst makes no offers.
constexpr double steal_ms = 8;

}  // namespace

/// The offers ride in the burst's bundles.
void render_cache::offer_help() {
  if (!scheduler_.idle() || !has_time_to_spare() || scheduler_.burst_cpu_ms() < steal_ms ||
      health_.panicking() || !std::exchange(may_offer_help_, false)) {
    return;
  }
  const std::vector<node_id>& machines = view_.machines_of(view_.own_site());
  const auto place = static_cast<std::size_t>(std::ranges::find(machines, self_) - machines.begin());
  if (place == machines.size()) {
    return;
  }
  for (std::size_t step = 1; step <= tune::steal_from_peers() && step < machines.size(); ++step) {
    if (const node_id peer = machines[(place + step) % machines.size()]; health_.responsive(peer)) {
      channel_.send_idle(peer);
    }
  }
}

/// The thief lacks what has been rendered here of a segment's parts, and would do all of that again.
bool render_cache::worth_stealing(const source_key& key) const {
  const feed::match* match = feed_.find(key.match);
  const auto held = match != nullptr ? match->find(key.sequence) : nullptr;
  return held && held->sealed.parts().empty() && !spliced(key);
}

void render_cache::on_idle(node_id from) {
  health_.heard(from);
  struct source_terms {
    double cost_ms = 0;
    bool worth_stealing = false;
  };
  std::map<source_key, source_terms> terms;
  std::vector<std::pair<object_key, source_terms>> kept;  // the most urgent first
  double kept_ms = 0;
  scheduler_.for_each_live([&](const object_key& key) {
    if (const object* wanted = store_.find(key); wanted != nullptr && !wanted->upstream) {
      const auto [entry, is_new] = terms.try_emplace(key.source);
      if (is_new) {
        entry->second = {scheduler_.cost_ms(key.source), worth_stealing(key.source)};
      }
      kept_ms += kept.emplace_back(key, entry->second).second.cost_ms;
    }
  });
  // This machine and each of those that may offer get an equal share.
  double left_ms = std::min(steal_ms, kept_ms / (tune::steal_from_peers() + 1));
  std::vector<object_key> taken;
  for (const auto& [key, its] : kept | std::views::reverse) {
    if (!its.worth_stealing || its.cost_ms == 0 || its.cost_ms > left_ms) {
      break;
    }
    taken.push_back(key);
    left_ms -= its.cost_ms;
  }
  if (taken.empty() || !worth_asking(taken.front().source, taken.size(), 2)) {
    return;
  }
  for (const object_key& key : taken) {
    object& wanted = *store_.find(key);
    wanted.upstream = from;
    wanted.requested_ms = clock_.running_ms();
    channel_.request(from, key, wanted.viewers + wanted.peer_viewers,
                     std::max<millis>(wanted.due.at_ms - clock_.now_ms(), 1));
    stolen_.Increment();
  }
  channel_.flush();
}

}  // namespace touchline::render
