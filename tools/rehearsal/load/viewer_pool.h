// One worker's part of the audience: fills and empties its seats as the curve says, replaces those who leave,
// and has them do what the scenario's happenings say. Spectators are kept after they leave, since their
// receipts and their answers may still be in hand.
#pragma once

#include <deque>
#include <map>
#include <vector>

#include "rehearsal/load/virtual_viewer.h"

namespace touchline::rehearsal {

class viewer_pool {
 public:
  viewer_pool(viewer_context& shared, const wire::plan& plan);

  [[nodiscard]] bool plays_at(site_id site) const;
  /// Call it often.
  void follow_curve(double at_s);
  void act(const wire::cue& cue);
  /// Sends a few more people home. Says whether all have gone.
  bool empty_some();
  /// Some who were displaced, and some of everyone.
  [[nodiscard]] std::vector<wire::session_record> sample_sessions() const;

 private:
  struct seat {
    std::uint64_t number = 0;
    site_id site = 0;
    std::uint32_t occupants = 0;
    virtual_viewer* occupant = nullptr;
  };

  /// By the maker of its first occupant's choice, which is where a join is placed while that has room.
  [[nodiscard]] bool mine(std::uint64_t seat_number, site_id site) const;
  void fill(seat& place);
  static void vacate(seat& place);
  void stir(seat& place, const wire::cue& cue, const happening& what);
  void admit_crowd(const wire::cue& cue, const happening& what);
  [[nodiscard]] rng dice_for(const wire::cue& cue, const seat& place) const;

  viewer_context& ground_;
  std::vector<wire::part> parts_;
  std::deque<seat> seats_;  // the curve's in order, and then the crowds'
  std::size_t curve_seats_ = 0;
  std::size_t taken_ = 0;
  std::map<std::uint32_t, std::vector<seat*>> crowds_;  // those that are here, by happening
  std::deque<virtual_viewer> everyone_;
  std::size_t emptied_ = 0;
  bool closing_ = false;
};

}  // namespace touchline::rehearsal
