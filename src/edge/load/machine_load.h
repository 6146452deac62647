// The whole machine as placement sees it, on the control loop. It adds up the viewer loops' reports, and
// turns placement's decisions into orders for the loop that has the viewer. Nothing here waits for a loop.
#pragma once

#include <deque>

#include "edge/load/place_roster.h"
#include "feed/relay/outage_monitor.h"
#include "model/tunables.h"
#include "placement/bounded_placement.h"
#include "placement/failover_reserve.h"
#include "render/painter_check.h"
#include "util/mailbox.h"

namespace touchline::render {
class render_cache;
}

namespace touchline::edge {

class loop_placement;

class machine_load final : placement::viewer_host {
 public:
  struct parts {
    util::scheduler& clock;
    util::mailbox& inbox;
    rpc::transport& peers;
    cluster::map_view& view;
    cluster::gossip& gossip;
    cluster::peer_health& health;
    const feed::outage_monitor& outage;
    placement::options placement;
    std::uint32_t loops = 1;
    std::function<bool()> takes_viewers;
    const render::painter_check* painter = nullptr;
    const render::render_cache* renderer = nullptr;
  };

  explicit machine_load(parts from);

  /// These two are for constructors, before any loop runs.
  util::address<machine_load> introduce(std::uint32_t loop, util::address<loop_placement> its_address);
  [[nodiscard]] std::shared_ptr<const machine_outlook> outlook();

  void take_report(const loop_report& report);
  /// As viewer_host::most_kept().
  void keep_at_most(std::optional<std::uint32_t> viewers) { most_kept_ = viewers; }

  [[nodiscard]] const placement::placement_service& placement() const { return placement_; }
  [[nodiscard]] std::uint32_t viewer_count() const override;
  /// Its viewers whose joins came to other sites, by that site.
  [[nodiscard]] std::map<site_id, std::uint32_t> from_other_sites() const;
  /// The worst loop's.
  [[nodiscard]] millis delay_ms() const { return total_.delay_ms; }
  [[nodiscard]] shortage short_of() const { return is_full() ? limits_.short_of : total_.slowed_by; }

 private:
  struct viewer_loop {
    std::optional<util::address<loop_placement>> address;
    loop_load load;
    placement::pressure period;
    place_roster places;
    loop_orders unsent;
    bool wants_outlook = false;
    millis outlook_sent_ms = 0;
    std::uint64_t ordered = 0;
    std::deque<std::uint64_t> unreported_places;                     // their orders' numbers
    std::deque<std::uint64_t> unreported_joins;                      // likewise
    std::deque<std::function<void(placement::released)>> releasing;  // as ordered

    /// Its last report allows no more newcomers than it has been sent since.
    [[nodiscard]] bool joins_must_wait() const { return unreported_joins.size() >= load.joins_allowed; }
  };

  [[nodiscard]] bool serving() const override { return !parts_.outage.cut_off(); }
  [[nodiscard]] bool takes_viewers() const override { return parts_.takes_viewers(); }
  [[nodiscard]] placement::painter_state painter() const override;
  [[nodiscard]] bool needs_painter(match_id match) const override {
    return parts_.painter != nullptr && parts_.painter->needed_by(match);
  }
  [[nodiscard]] std::uint32_t limit() const override { return limits_.joins; }
  [[nodiscard]] std::uint32_t firm_limit() const override { return limits_.firm; }
  [[nodiscard]] std::uint32_t fitting() const override { return limits_.fitting; }
  [[nodiscard]] std::optional<std::uint32_t> most_kept() const override { return most_kept_; }
  [[nodiscard]] double freed_share() const override { return reserve_.freed(); }
  [[nodiscard]] double link_mbit_s() const override { return total_.stated_mbit_s; }
  void set_link_rates(const std::vector<double>& mbit_s) override { link_rates_ = mbit_s; }
  [[nodiscard]] std::uint32_t limit_with_reserve() const override { return limits_.with_reserve; }
  [[nodiscard]] std::uint32_t limit_with_slack() const override { return limits_.firm_with_slack; }
  [[nodiscard]] std::uint32_t limit_beside_guests() const override;
  [[nodiscard]] bool on_time() const override { return total_.delay_ms <= on_time_ms; }
  [[nodiscard]] bool network_is_full() const override {
    return is_full() && limits_.short_of == shortage::network;
  }
  [[nodiscard]] std::int64_t link_room() const override { return total_.link_room; }
  void set_others_link_room(std::int64_t viewers, std::uint32_t on_full_links) override {
    terms_.others_link_room = viewers;
    terms_.on_full_links = on_full_links;
  }
  [[nodiscard]] bool joins_must_wait() const override;
  [[nodiscard]] millis join_patience_ms() const override { return total_.join_patience_ms; }
  [[nodiscard]] bool accepts_promptly() const override { return total_.accepts_promptly; }
  std::optional<placement::pressure> take_window() override { return std::exchange(window_, std::nullopt); }
  [[nodiscard]] std::optional<node_id> owner_of(match_id match, combination choice) const override;
  void for_each_slot(const std::function<bool(const placement::viewer_slot&)>& visit) const override;
  std::uint64_t draw_random(std::optional<std::uint32_t> loop) override;
  void reserve(const placement::viewer_slot& viewer, bool just_joined) override;
  void move(const session_id& session, node_id to) override;
  void settle(const session_id& session) override;
  void review_avoidance(const session_id& session) override;
  void release(const session_id& session, std::function<void(placement::released)> done) override;
  bool vacate(const session_id& session) override;

  /// Its viewers whose own machines are lost or out of service.
  [[nodiscard]] std::uint32_t guests() const;
  [[nodiscard]] bool is_full() const { return total_.has.viewers >= limits_.joins; }
  void add_up();
  void work_out_limits();
  void end_period();
  void work_out_shares();
  void place_join(std::uint32_t loop, const loop_report::join& asked);
  /// The loop that has a place for it, which is nearly always its owner. Null if none has.
  viewer_loop* holder_of(const session_id& session);
  /// Null if it has no place. Else its place is to be left as the order will leave it.
  reported_place* order(loop_orders::verb what, const session_id& session, node_id to = 0);
  void send_soon();
  void send();

  parts parts_;
  std::vector<viewer_loop> loops_;
  loop_load total_;  // with the places that have been granted since the loops reported
  limits limits_;
  placement::failover_reserve reserve_;
  std::vector<double> link_rates_;
  machine_terms terms_;
  std::optional<std::uint32_t> most_kept_;
  std::optional<placement::pressure> window_;
  double composited_before_ms_ = 0;
  std::uint64_t objects_before_ = 0;
  std::shared_ptr<const machine_outlook> outlook_;
  millis outlook_ms_ = 0;
  util::timer sender_;
  placement::bounded_placement placement_;
  util::addressee<machine_load> self_;
};

}  // namespace touchline::edge
