// What a viewer loop knows of other machines' health: the control loop's last report (health_source.h).
//
// It never adds its own time to a silence. If the control loop freezes, no peer comes to look silent here.
#pragma once

#include <functional>
#include <memory>
#include <vector>

#include "edge/health/health_source.h"

namespace touchline::edge {

class health_mirror final : public cluster::peer_liveness {
 public:
  /// Make it on the control loop, before its own runs. The first three are the viewer loop's.
  health_mirror(const util::scheduler& clock, util::mailbox& inbox, const cluster::map_view& view,
                health_source& source);

  /// These two are as in cluster::peer_health.
  [[nodiscard]] bool panicking() const { return report_->panicking; }
  [[nodiscard]] bool just_cut_off() const { return report_->just_cut_off; }
  /// Null if no keepalive has ever come from it. It lasts until the next report.
  [[nodiscard]] const peer_report* of(node_id peer) const;
  [[nodiscard]] bool in_service(node_id peer) const override;
  bool probe(node_id peer) override;
  /// Another machine that is out of service, or has been silent for long enough to raise an alarm.
  [[nodiscard]] bool is_lost(node_id machine) const;
  /// How many viewer loops this machine has.
  [[nodiscard]] std::size_t loops() const { return report_->loops; }

  /// Runs after each report.
  void watch(std::function<void()> on_report) { watchers_.push_back(std::move(on_report)); }
  void answer_with(std::function<loop_health()> read) { read_ = std::move(read); }

  /// For the source.
  void apply(std::shared_ptr<const health_report> news, bool wants_answer);

 private:
  const cluster::map_view& view_;
  util::address<health_source> source_;
  std::shared_ptr<const health_report> report_ = std::make_shared<const health_report>();
  std::set<node_id> probed_;  // since the last report
  std::vector<std::function<void()>> watchers_;
  std::function<loop_health()> read_ = [] { return loop_health{}; };
  util::addressee<health_mirror> self_;
  std::size_t number_;
};

}  // namespace touchline::edge
