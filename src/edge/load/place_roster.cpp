#include "edge/load/place_roster.h"

namespace touchline::edge {

place_roster::entry* place_roster::find(const session_id& session) {
  const auto found = index_.find(session);
  return found != index_.end() ? &all_[found->second] : nullptr;
}

void place_roster::put(const reported_place& place, std::uint64_t last_order) {
  const auto [found, added] = index_.try_emplace(place.slot.session.session, all_.size());
  entry& held = added ? all_.emplace_back() : all_[found->second];
  if (!added) {
    tally(held.place.slot.session, -1);
  }
  held = {place, last_order};
  tally(place.slot.session, 1);
}

void place_roster::erase(const session_id& session) {
  const auto found = index_.extract(session);
  if (found.empty()) {
    return;
  }
  entry& gap = all_[found.mapped()];
  tally(gap.place.slot.session, -1);
  if (&gap != &all_.back()) {
    gap = std::move(all_.back());
    index_.at(gap.place.slot.session.session) = found.mapped();
  }
  all_.pop_back();
}

void place_roster::apply(const loop_report::change& change, std::uint64_t obeyed) {
  if (const entry* held = find(change.session); held != nullptr && held->last_order > obeyed) {
    return;  // the loop reports it again when it obeys
  }
  if (change.place) {
    put(*change.place, obeyed);
  } else {
    erase(change.session);
  }
}

void place_roster::tally(const session_claims& session, int sign) {
  const auto add = [sign](auto& counts, auto key) {
    counts[key] += sign;
    if (counts[key] == 0) {
      counts.erase(key);
    }
  };
  add(by_nearest_site_, session.nearest_site);
  add(by_shard_, session.session.shard);
}

}  // namespace touchline::edge
