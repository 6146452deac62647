// This machine as placement sees it: its seats, and how it is coping.
#pragma once

#include <functional>

#include "edge/segment_handler.h"
#include "edge/viewer_table.h"
#include "feed/follower.h"
#include "model/types.h"
#include "placement/placement_service.h"

namespace touchline::edge {

class venue final : public placement::viewer_host {
 public:
  /// The desk needs the director, which needs this: so the desk may still be unbuilt, and is used only later.
  venue(util::scheduler& clock, const feed::follower& feed, viewer_table& seated,
        const placement::pressure& last_burst, segment_handler& desk)
      : clock_(clock), feed_(feed), seats_(seated), last_burst_(last_burst), desk_(desk) {}

  [[nodiscard]] std::uint32_t seated() const override { return seats_.count(); }
  [[nodiscard]] bool serving() const override { return feed_.current(); }
  [[nodiscard]] placement::pressure measured() const override { return last_burst_; }
  void for_each_seat(const std::function<bool(const placement::viewer_slot&)>& visit) const override {
    seats_.for_each(visit);
  }

  [[nodiscard]] std::optional<node_id> maker_of(match_id match, combination choice) const override {
    return desk_.assembler().maker_of(match, choice);
  }

  void reserve(const session_claims& session, combination choice, bool just_joined) override;
  void move(const session_id& session, node_id to) override;
  void settle(const session_id& session) override;
  void release(const session_id& session) override;
  bool vacate(const session_id& session) override;

 private:
  util::scheduler& clock_;
  const feed::follower& feed_;
  viewer_table& seats_;
  const placement::pressure& last_burst_;
  segment_handler& desk_;
};

}  // namespace touchline::edge
