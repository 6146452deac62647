#include "edge/health/health_mirror.h"

namespace touchline::edge {

health_mirror::health_mirror(const util::scheduler& clock, util::mailbox& inbox,
                             const cluster::map_view& view, health_source& source)
    : view_(view),
      source_(source.address()),
      self_(clock, inbox, *this),
      number_(source.subscribe(self_.address())) {}

const peer_report* health_mirror::of(node_id peer) const {
  const auto found = report_->peers.find(peer);
  return found == report_->peers.end() ? nullptr : &found->second;
}

bool health_mirror::in_service(node_id peer) const {
  return view_.node(peer).state() == cluster::active && !report_->unreachable.contains(peer);
}

bool health_mirror::probe(node_id peer) {
  if (probed_.insert(peer).second) {
    source_.post([peer](health_source& source) { source.peers().probe(peer); });
  }
  return !report_->overdue.contains(peer);
}

bool health_mirror::is_lost(node_id machine) const {
  const peer_report* known = of(machine);
  return machine != view_.self() &&
         (!in_service(machine) || (known != nullptr && known->silent_ms >= known->alarm_after_ms));
}

void health_mirror::apply(std::shared_ptr<const health_report> news, bool wants_answer) {
  report_ = std::move(news);
  probed_.clear();
  if (wants_answer) {
    source_.post(
        [number = number_, said = read_()](health_source& source) { source.take_answer(number, said); });
  }
  for (const auto& watcher : watchers_) {
    watcher();
  }
}

}  // namespace touchline::edge
