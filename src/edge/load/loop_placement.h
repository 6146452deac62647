// Placement as one viewer loop has it. Whatever needs a search or a message is posted to the control loop
// (machine_load.h), a turn's worth at a time. A redirect is decided here, from a copy of the hints, so no
// request for a segment waits for another loop.
//
// Its limits and its capacity are this loop's part of the machine's.
#pragma once

#include "edge/load/load_controller.h"
#include "edge/load/loop_report.h"
#include "placement/redirector.h"
#include "util/mailbox.h"

namespace touchline::edge {

class machine_load;

class loop_placement final : public placement::placement_service, placement::load_hints {
 public:
  struct parts {
    util::scheduler& clock;
    util::mailbox& inbox;
    std::uint32_t loop = 0;
    const cluster::map_view& view;
    cluster::peer_liveness& health;
    const feed::follower& feed;
    viewer_table& viewers;
    load_controller& load;
    /// Answers the request that a viewer who is being moved has waiting.
    std::function<void(viewer_slot&)> redirect_now;
  };

  /// Make it before any loop runs.
  loop_placement(parts from, machine_load& control);

  void take_orders(const loop_orders& told);

  void join(match_id match, combination choice,
            std::function<void(std::optional<placement::placed>)> done) override;
  [[nodiscard]] bool refused_with_room() const override { return answer_.refused_with_room; }
  int retry_after_s() override { return std::max(answer_.retry_after_s, 1); }
  [[nodiscard]] std::vector<node_id> route(const session_claims& session, node_id machine) const override;
  std::optional<node_id> redirect_unplaced(const session_claims& session, placement::site_left left,
                                           bool redirected, std::uint64_t resource) override;
  std::optional<node_id> alternative(const session_claims& session,
                                     const std::function<bool(node_id)>& doubts) override {
    return failover_.next_replica(session.session, doubts);
  }
  std::optional<node_id> relief(const session_claims& session) override {
    return outlook_->panicking ? std::nullopt : redirects_.relief(session.session);
  }
  void lost_place() override { to_report().lost_place = true; }
  void passed_on(const session_id& session) override { to_report().passed_on.push_back(session); }
  void leave(const session_id& session) override { to_report().left.push_back(session); }

  [[nodiscard]] bool should_be_avoided() const override { return outlook_->should_be_avoided; }
  [[nodiscard]] bool judged_slow() const override { return outlook_->judged_slow; }
  [[nodiscard]] bool has_time_in_hand() const override {
    return outlook_->has_time_in_hand && parts_.viewers.count() < bound();
  }
  [[nodiscard]] double free_share() const override { return outlook_->free_share; }
  [[nodiscard]] std::uint32_t capacity() const override { return part_of(outlook_->capacity); }
  [[nodiscard]] std::uint32_t bound() const override { return part_of(outlook_->bound); }
  [[nodiscard]] std::uint32_t limit() const override { return std::min(capacity(), parts_.load.limit()); }
  [[nodiscard]] std::uint32_t firm_limit() const override {
    return std::min(capacity(), parts_.load.limits().firm);
  }
  [[nodiscard]] std::uint32_t limit_with_reserve() const override {
    return std::min(capacity(), parts_.load.limits().with_reserve);
  }

 private:
  [[nodiscard]] placement::load of_peer(node_id peer) const override;
  [[nodiscard]] std::optional<placement::load> of_site(site_id site) const override {
    return site < hints_.sites.size() ? hints_.sites[site] : std::nullopt;
  }
  [[nodiscard]] bool hears_origins() const override { return hints_.hears_origins; }
  void expect_one(node_id peer) override;

  [[nodiscard]] std::uint32_t part_of(std::uint32_t viewers) const {
    return whole_viewers(std::ceil(viewers * parts_.load.part()));
  }
  void adopt(std::shared_ptr<const machine_outlook> outlook);
  void answer_first(std::deque<loop_orders::join_answer>& waiting);
  /// What is left of a join waits, as join_queue does, until the loop has nothing else to do.
  void answer_soon();
  void obey(const loop_orders::order& order);
  void hold_place(const placement::viewer_slot& viewer, bool just_joined);
  placement::released release_if_unused(viewer_slot* viewer);
  /// It leaves once the loop has read its input.
  loop_report& to_report();
  void report();

  parts parts_;
  util::addressee<loop_placement> self_;
  util::address<machine_load> control_;
  std::shared_ptr<const machine_outlook> outlook_;
  placement::hint_copy hints_;  // the outlook's, less the viewers who have been sent on since
  placement::failover_policy failover_;
  placement::redirector redirects_{parts_.view, failover_, *this};
  loop_report unsent_;
  std::uint32_t others_viewers_ = 0;
  std::uint64_t obeyed_ = 0;
  absl::flat_hash_map<std::uint64_t, std::function<void(std::optional<placement::placed>)>> joining_;
  std::uint64_t joins_ = 0;
  std::deque<loop_orders::join_answer> granted_;
  std::deque<loop_orders::join_answer> refused_;
  loop_orders::join_answer answer_;  // that is being given
  double composited_before_ms_ = 0;
  util::timer reporter_{parts_.clock};
  util::timer answerer_{parts_.clock, util::priority::upkeep};
  util::timer ticker_{parts_.clock};
  util::timer period_{parts_.clock};
};

}  // namespace touchline::edge
