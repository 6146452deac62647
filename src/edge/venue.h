// This machine as placement sees it: its seats, and how it is coping.
#pragma once

#include <functional>

#include "edge/seats.h"
#include "feed/follower.h"
#include "placement/director.h"

namespace touchline::edge {

class venue final : public placement::venue {
 public:
  venue(base::scheduler& clock, const feed::follower& feed, seats& seated,
        const placement::strain& last_burst, std::function<void(seat&)> hurry_move)
      : clock_(clock),
        feed_(feed),
        seats_(seated),
        last_burst_(last_burst),
        hurry_move_(std::move(hurry_move)) {}

  [[nodiscard]] std::uint32_t seated() const override { return seats_.count(); }
  [[nodiscard]] bool serving() const override { return feed_.current(); }
  [[nodiscard]] placement::strain measured() const override { return last_burst_; }
  void for_each_seat(const std::function<bool(const placement::seat&)>& visit) const override {
    seats_.for_each(visit);
  }

  void reserve(const ticket& session, combination choice, bool just_joined) override;
  void move(const session_id& session, node_id to) override;
  void settle(const session_id& session) override;
  void release(const session_id& session) override;

 private:
  base::scheduler& clock_;
  const feed::follower& feed_;
  seats& seats_;
  const placement::strain& last_burst_;
  std::function<void(seat&)> hurry_move_;
};

}  // namespace touchline::edge
