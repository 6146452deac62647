// An edge machine as placement sees it, with a cost model in place of video: it writes to its viewers one
// after another, and each write takes the same time.
#pragma once

#include <map>

#include <memory>
#include <optional>

#include "model/tunables.h"
#include "placement/placement_service.h"

namespace touchline::testing {

class simulated_machine final : public placement::viewer_host {
 public:
  struct place {
    placement::viewer_slot slot;
    millis requested_ms = 0;  // 0 for a reservation
    std::optional<node_id> moved_to;
    std::size_t viewer = 0;  // the audience's number for it
  };

  simulated_machine(util::scheduler& clock, node_id self, const cluster::cluster_map& map)
      : view(self, map), clock_(clock) {}

  [[nodiscard]] std::uint32_t viewer_count() const override { return places.size(); }
  [[nodiscard]] bool serving() const override { return has_feed; }
  [[nodiscard]] placement::painter_state painter() const override { return painter_is; }
  [[nodiscard]] bool needs_painter(match_id /*match*/) const override { return match_has_bands; }
  [[nodiscard]] std::uint32_t limit() const override {
    if (link_guess) {
      return *link_guess;
    }
    return link_full ? viewer_count()
                     : static_cast<std::uint32_t>(static_cast<double>(segment_period_ms) / 2 /
                                                  std::max(ms_per_write, 1e-3));
  }
  [[nodiscard]] std::uint32_t firm_limit() const override { return link_guess ? UINT32_MAX : limit(); }
  [[nodiscard]] std::uint32_t limit_with_slack() const override { return firm_limit(); }
  [[nodiscard]] millis join_patience_ms() const override { return 500; }
  [[nodiscard]] bool network_is_full() const override { return link_full; }
  [[nodiscard]] std::int64_t link_room() const override { return own_link_room; }
  void set_others_link_room(std::int64_t viewers, std::uint32_t /*on_full_links*/) override {
    others_link_room = viewers;
  }
  std::optional<placement::pressure> take_window() override { return std::exchange(last_burst_, {}); }
  [[nodiscard]] std::optional<node_id> owner_of(match_id /*match*/, combination choice) const override {
    const std::vector<node_id>& site_peers = view.machines_of(view.own_site());
    return site_peers[choice.language % site_peers.size()];
  }
  void for_each_slot(const std::function<bool(const placement::viewer_slot&)>& visit) const override {
    for (const auto& [session, held] : places) {
      if (!held.moved_to && !visit(held.slot)) {
        return;
      }
    }
  }
  void reserve(const placement::viewer_slot& viewer, bool /*just_joined*/) override {
    place& held = places[viewer.session.session] = {.slot = viewer};
    held.slot.since_ms = clock_.now_ms();
  }
  void move(const session_id& session, node_id to) override {
    if (place* held = find(session)) {
      held->moved_to = to;
      if (held->slot.displaced && redirect_now) {
        redirect_now(held->viewer, to);
      }
    }
  }
  void settle(const session_id& session) override {
    if (place* held = find(session)) {
      held->slot.displaced = false;
    }
  }
  void release(const session_id& session, std::function<void(placement::released)> done) override {
    using enum placement::released;
    const place* held = find(session);
    placement::released outcome = held != nullptr ? kept : had_none;
    if (held != nullptr && clock_.now_ms() - held->requested_ms > segment_period_ms) {
      places.erase(session);
      outcome = freed;
    }
    if (done) {
      done(outcome);
    }
  }

  bool vacate(const session_id& session) override { return places.erase(session) > 0; }

  place* find(const session_id& session) {
    const auto found = places.find(session);
    return found == places.end() ? nullptr : &found->second;
  }

  /// Queues one answer, and says how long it is until that has been written.
  double write_ms() {
    const auto now_ms = static_cast<double>(clock_.now_ms());
    busy_until_ms_ = std::max(busy_until_ms_, now_ms) + ms_per_write;
    return busy_until_ms_ - now_ms;
  }

  [[nodiscard]] millis idle_at_ms() const { return static_cast<millis>(busy_until_ms_); }

  /// Once every viewer at the live edge has been queued.
  void end_burst() {
    const millis spent_ms = std::max<millis>(0, static_cast<millis>(busy_until_ms_) - clock_.now_ms());
    last_burst_ = placement::pressure{.combinations = 1, .write_ms = spent_ms, .late_ms = spent_ms};
    std::erase_if(places, [this](const auto& entry) {
      return clock_.now_ms() - std::max(entry.second.requested_ms, entry.second.slot.since_ms) >= 30'000;
    });
  }

  cluster::map_view view;
  std::map<session_id, place> places;
  std::optional<cluster::peer_health> health;
  std::unique_ptr<placement::placement_service> service;
  std::function<void(std::size_t viewer, node_id to)> redirect_now;
  bool has_feed = true;
  placement::painter_state painter_is = placement::painter_state::untried;
  bool match_has_bands = false;
  bool link_full = false;
  std::optional<std::uint32_t> link_guess;  // a limit that rests on an estimate
  std::int64_t own_link_room = 0;
  std::int64_t others_link_room = 0;
  bool silent_when_behind = true;  // false for one that is slow at compositing, and still answers 204
  double ms_per_write = 0;

 private:
  util::scheduler& clock_;
  double busy_until_ms_ = 0;
  std::optional<placement::pressure> last_burst_;
};

}  // namespace touchline::testing
