// One worker's part of the audience: fills and empties its slots as the curve says, replaces those who leave,
// and has them do what the scenario's happenings say. Viewers are kept after they leave, since their
// receipts and their answers may still be pending.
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
  void act(const wire::audience_action& order);
  /// Makes that many more viewers leave. Says whether all have gone.
  bool remove(std::size_t most);
  /// Some who were displaced, and some of everyone.
  [[nodiscard]] std::vector<wire::session_record> sample_sessions() const;

 private:
  struct slot {
    std::uint64_t number = 0;
    site_id site = 0;
    std::uint32_t occupants = 0;
    virtual_viewer* occupant = nullptr;
  };

  /// By the owner of its first occupant's choice, which is where a join is placed while that has room.
  [[nodiscard]] bool owns(std::uint64_t slot_number, site_id site) const;
  void fill(slot& place);
  static void vacate(slot& place);
  void apply_to(slot& place, const wire::audience_action& order, const happening& what);
  void admit_crowd(const wire::audience_action& order, const happening& what);
  [[nodiscard]] rng rng_for(const wire::audience_action& order, const slot& place) const;

  viewer_context& context_;
  std::vector<wire::part> parts_;
  std::deque<slot> slots_;  // the curve's in order, and then the crowds'
  std::size_t curve_slots_ = 0;
  std::size_t taken_ = 0;
  std::map<std::uint32_t, std::vector<slot*>> crowds_;  // those that are here, by happening
  std::deque<virtual_viewer> viewers_;
  std::size_t removed_ = 0;
  bool closing_ = false;
};

}  // namespace touchline::rehearsal
