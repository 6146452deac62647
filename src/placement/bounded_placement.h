// Placement by bounded loads, as a machine's control loop runs it.
#pragma once

#include <random>

#include "placement/join_queue.h"
#include "placement/join_surge.h"
#include "placement/old_places.h"
#include "placement/rebalancer.h"
#include "placement/redirector.h"
#include "util/metrics.h"

namespace touchline::placement {

class bounded_placement final : public placement_service {
 public:
  using on_placed = std::function<void(std::optional<placed>)>;

  /// As make_placement_service().
  bounded_placement(util::scheduler& clock, rpc::transport& peers, cluster::map_view& map,
                    cluster::gossip& notes, cluster::peer_health& health, viewer_host& machine,
                    const options& chosen);

  void join(match_id match, combination choice, on_placed done) override {
    join_on(std::nullopt, match, choice, std::move(done));
  }
  /// The joiner's connection is on that viewer loop of this machine.
  void join_on(std::optional<std::uint32_t> loop, match_id match, combination choice, on_placed done) {
    queue({match, choice, loop, clock_.running_ms(), std::move(done)});
  }
  [[nodiscard]] bool refused_with_room() const override { return refused_with_room_; }
  int retry_after_s() override;
  [[nodiscard]] std::vector<node_id> route(const session_claims& session, node_id machine) const override {
    return player_routes(map_, session.session.shard, machine, site_neighbours(map_.map()))
        .of(session.session.random);
  }
  std::optional<node_id> redirect_unplaced(const session_claims& session, site_left left, bool redirected,
                                           std::uint64_t resource) override;
  std::optional<node_id> alternative(const session_claims& session,
                                     const std::function<bool(node_id)>& doubts) override {
    return failover_.next_replica(session.session, doubts);
  }
  std::optional<node_id> relief(const session_claims& session) override {
    return panicking() ? std::nullopt : redirects_.relief(session.session);
  }
  /// A viewer with no place is being served here. It may have said which machine it comes `from`.
  void displaced_arrived(const session_id& session, std::optional<node_id> from);
  /// Below the viewers whom the machine has. Those who must go should do so before the next burst.
  void limit_fell() { rebalancer_.displaced_arrived(); }
  void lost_place() override { rebalancer_.look_for_displaced(); }
  void passed_on(const session_id& session) override { old_places_.passed_on(session); }
  void leave(const session_id& session) override;

  [[nodiscard]] bool should_be_avoided() const override;
  [[nodiscard]] bool judged_slow() const override { return machine_.most_kept().has_value(); }
  [[nodiscard]] bool has_time_in_hand() const override;
  [[nodiscard]] std::uint32_t capacity() const override { return admission_.bounds().capacity(); }
  [[nodiscard]] std::uint32_t limit() const override { return admission_.limit(); }
  [[nodiscard]] std::uint32_t firm_limit() const override { return admission_.firm_limit(); }
  [[nodiscard]] std::uint32_t limit_with_reserve() const override {
    return std::min(machine_.limit_with_reserve(), capacity());
  }
  [[nodiscard]] double free_share() const override;
  [[nodiscard]] std::uint32_t bound() const override { return admission_.bound(); }

  [[nodiscard]] bool panicking() const { return search_.panicking(); }
  load_hints& hints() { return loads_; }

 private:
  struct pending_join {
    match_id match = 0;
    combination choice;
    std::optional<std::uint32_t> loop;
    millis since_ms = 0;
    on_placed done;
  };

  static prometheus::Counter& joins_counter(const char* outcome);
  void queue(pending_join join);
  [[nodiscard]] plan plan_for_join() const;
  void place(const pending_join& join);
  void count_join(const std::optional<placed>& found);
  void count_refusal();

  util::scheduler& clock_;
  const cluster::map_view& map_;
  viewer_host& machine_;
  admission_controller admission_;
  load_table loads_;
  courier post_;
  placement_search search_;
  failover_policy failover_;
  redirector redirects_{map_, failover_, loads_};
  old_places old_places_;
  rebalancer rebalancer_;
  join_queue joins_;
  join_surge surge_;
  std::mt19937_64 random_;

  bool refused_with_room_ = false;
  millis refusal_second_ = -1;
  int refusals_ = 0;
  int refusals_before_ = 0;

  prometheus::Counter& kept_ = joins_counter("own_site");
  prometheus::Counter& spilled_ = joins_counter("spilled");
  prometheus::Counter& refused_ = joins_counter("refused");
  prometheus::Counter& displaced_ =
      util::counter("touchline_displaced_total", "Viewers who turned up with no place and were served.");
};

}  // namespace touchline::placement
