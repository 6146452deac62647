// All of an edge that stands between the feed and the viewers: their slots, placement, the cache and the
// segment handler. It has no sockets, threads or clock of its own, so the simulator runs it whole.
#pragma once

#include "edge/cdn/cdn_overflow.h"
#include "edge/control_core.h"
#include "edge/delivery/segment_handler.h"
#include "edge/delivery/standby_handler.h"
#include "edge/load/door.h"
#include "model/session_loop.h"

namespace touchline::edge {

/// All but `control` belong to the viewer loop.
struct delivery_context {
  /// Only for constructors, which run before any loop does. They keep nothing of it but addresses.
  control_core& control;
  loop_index loop;
  util::scheduler& clock;
  util::mailbox& inbox;
  cluster::map_view& view;
  feed::follower& feed;
  feed::outage_monitor& outage;
  sessions::session_store& sessions;
  const cluster::cluster_clock& time;
  const auth::credentials& signer;
  viewer_link& link;
  /// Hears the wait of every request that was held until its segment came.
  std::function<void(millis)> on_wait = [](millis) {};
  std::vector<std::string> shared_urls;
  std::vector<cluster::cdn_settings> cdns;
  std::function<std::string()> cdn_secret;
};

class delivery_core final : placement::viewer_host {
 public:
  explicit delivery_core(const delivery_context& context);

  /// For the edge's other routes.
  [[nodiscard]] const edge_context& context() const { return edge_; }
  segment_handler& segments() { return segments_; }
  standby_handler& standbys() { return standbys_; }
  [[nodiscard]] const delivery_stats& stats() const { return stats_; }
  [[nodiscard]] const load_controller& load() const { return load_; }
  load_controller& load() { return load_; }

 private:
  // This machine as placement sees it.
  [[nodiscard]] std::uint32_t viewer_count() const override { return viewers_.count(); }
  [[nodiscard]] bool serving() const override { return !outage_.cut_off(); }
  [[nodiscard]] bool takes_viewers() const override { return takes_viewers_(); }
  [[nodiscard]] placement::painter_state painter() const override;
  [[nodiscard]] bool needs_painter(match_id match) const override {
    return painter_ != nullptr && painter_->needed_by(match);
  }
  [[nodiscard]] std::uint32_t limit() const override { return load_.limit(); }
  [[nodiscard]] std::uint32_t firm_limit() const override { return load_.firm_limit(); }
  [[nodiscard]] std::uint32_t fitting() const override { return load_.fitting(); }
  [[nodiscard]] double freed_share() const override { return load_.freed_share(); }
  [[nodiscard]] double link_mbit_s() const override { return load_.stated_mbit_s(); }
  void set_link_rates(const std::vector<double>& mbit_s) override { load_.set_link_rates(mbit_s); }
  [[nodiscard]] std::uint32_t limit_with_reserve() const override { return load_.limit_with_reserve(); }
  [[nodiscard]] std::uint32_t limit_with_slack() const override { return load_.firm_limit_with_slack(); }
  [[nodiscard]] std::uint32_t limit_beside_guests() const override { return load_.limit_beside(guests()); }
  /// Its viewers whose own machines are lost or out of service.
  [[nodiscard]] std::uint32_t guests() const;
  [[nodiscard]] bool on_time() const override { return load_.delay_ms() <= on_time_ms; }
  [[nodiscard]] bool network_is_full() const override {
    return load_.state() == load_state::full && load_.short_of() == shortage::network;
  }
  [[nodiscard]] std::int64_t link_room() const override { return load_.link_room(); }
  void set_others_link_room(std::int64_t viewers, std::uint32_t on_full_links) override {
    load_.set_others_link_room(viewers, on_full_links);
  }
  [[nodiscard]] bool joins_must_wait() const override { return load_.joins_must_wait(); }
  [[nodiscard]] millis join_patience_ms() const override { return load_.join_patience_ms(); }
  [[nodiscard]] bool accepts_promptly() const override { return load_.accepts_promptly(); }
  placement::pressure take_window() override;
  [[nodiscard]] std::optional<node_id> owner_of(match_id match, combination choice) const override {
    return cache_.owner_of(match, choice);
  }
  void for_each_slot(const std::function<bool(const placement::viewer_slot&)>& visit) const override {
    viewers_.for_each(visit);
  }
  void reserve(const placement::viewer_slot& viewer, bool just_joined) override;
  void move(const session_id& session, node_id to) override;
  void settle(const session_id& session) override;
  void review_avoidance(const session_id& session) override;
  bool release(const session_id& session) override;
  bool vacate(const session_id& session) override;

  util::scheduler& clock_;
  const feed::outage_monitor& outage_;
  std::function<bool()> takes_viewers_;
  const render::painter_check* painter_;
  const render::render_cache& cache_;  // for placement, which has yet to move to the control loop
  health_mirror health_;
  session_urls urls_;
  viewer_table viewers_;
  screen_limit screens_;
  rendition_cap renditions_;
  load_controller load_;
  door door_;
  cdn_overflow cdn_;
  delivery_stats stats_;
  util::condition_waiters feed_waiters_;
  std::unique_ptr<placement::placement_service> placement_;
  edge_context edge_;
  segment_handler segments_;
  standby_handler standbys_{edge_, load_};
  double busy_before_ms_ = 0;
  std::uint64_t objects_before_ = 0;
};

}  // namespace touchline::edge
